# 1% of the workers are restarting: one every 27 s, which takes 3 s and a load. A site is
# lost as the second wave starts, and then the leader. Only that site's clients retry.
format_version: 1
extends: base/fleet.yaml
traffic:
  clients: {retries: 1, retry_only_unreachable: true}
timeline:
  - {name: upgrade, expect: {excluded_sites: [site8]}}
  - name: restarts
    at: 10s
    until: upgrade.end
    every: 27s
    for: 3s
    targets: [site1, site2, site3, site4, site5, site6, site7, site9, site10, site11, site12]
    role: worker
    count: 1
    fault: {kind: crash}
  - {name: site-loss, at: upgrade.wave(2), targets: [site8], fault: {kind: crash}}
  - {name: leader-loss, at: upgrade.wave(2) + 300ms, targets: [leader], fault: {kind: crash}}
windows:
  # The lost site's open streams are cut, so its limit is on new requests.
  - {name: all, max_failed: null, max_unserved_fraction: 0.001}
  - {name: rollout, max_unserved_fraction: 0.001}
  - {name: other-sites, excluded_sites: [site8], max_failed_fraction: 0.001}
