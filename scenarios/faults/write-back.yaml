# A whole site loses power after the commit, while its workers have the new version only in
# memory. The commit must not wait for their disks, and they must fetch the version again.
format_version: 1
extends: base/fleet.yaml
timeline:
  # The write-back of 8 MB would take 160 s, and the rollout's deadline is 60 s.
  - {name: slow-disks, until: outage.end, targets: [site3], role: worker, fault: {kind: slow_disk, bandwidth: 50KB/s}}
  - {name: outage, at: upgrade.end + 1s, for: 3s, targets: [site3], fault: {kind: silent_crash}}
  - {name: recovery, at: outage.end, catch_up: {deadline: 45s}}
  - {name: rollback, at: recovery.end + 2s, rollback: {}, expect: {deadline: 20s}}
windows:
  - {name: availability, excluded_sites: [outage]}
  - {name: recovered, from: rollback.start, max_failed: 0}
