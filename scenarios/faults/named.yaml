# Cases with a timeline of their own.
format_version: 1
extends: base/fleet.yaml
matrix:
  - # Blocks that have not left the origins' site are unavailable, so the rollout
    # must stall visibly, and finish once the site returns.
    - name: origin-site-lost
      timeline:
        - {name: outage, at: upgrade.staged(40%), until: upgrade.stalled + 1s, targets: [site1], fault: {kind: silent_crash}}
        - {name: recovery, at: upgrade.end, catch_up: {deadline: 45s}}
      windows: [{name: availability, excluded_sites: [site1]}]

    # Once a whole copy has left the origins' site, workers are the only source needed.
    - name: origin-site-lost-after-one-copy
      timeline:
        - {name: upgrade, expect: {excluded_sites: [site1, site4]}}
        - {name: absence, until: outage.start, targets: [site4], fault: {kind: crash}}
        - {name: outage, at: upgrade.end + 1s, targets: [site1], fault: {kind: silent_crash}}
        - {name: recovery, at: absence.end, targets: [site4], catch_up: {deadline: 45s}}
      windows: [{name: availability, excluded_sites: [site1, site4]}]

    # The only intact copy is down, so the rollout must stall until it returns.
    - name: one-origin-corrupt
      timeline:
        - {name: corruption, targets: [origin1], fault: {kind: corrupt_files, version: v2}}
        - {name: outage, until: upgrade.stalled, targets: [origin2], fault: {kind: crash}}

    - name: both-origins-corrupt
      timeline:
        - {name: corruption, role: origin, fault: {kind: corrupt_files, version: v2}}
        - {name: upgrade, rollout: {abort_after: 35s}, expect: {outcome: aborted}}
        - {name: stall, at: upgrade.stalled}

    # Every worker of a site restarts on files that changed after they were verified.
    - name: corrupt-after-staging
      timeline:
        - {name: corruption, at: upgrade.end + 2s, targets: [site3], role: worker, fault: {kind: corrupt_files, version: v2}}
        - {name: restart, at: corruption.end + 1s, for: 3s, targets: [corruption], fault: {kind: crash}}
        - {name: recovery, at: restart.end, catch_up: {deadline: 45s}}

    - name: gate-69-percent
      topology:
        sites: [{name: site1}, {name: site2}, {name: site3, worker_slots: [69, 31]}]
      timeline:
        - {name: outage, until: upgrade.stalled + 2s, targets: [site3-worker2], fault: {kind: crash}}

    - name: gate-70-percent
      topology:
        sites: [{name: site1}, {name: site2}, {name: site3, worker_slots: [70, 30]}]
      timeline:
        - {name: outage, targets: [site3-worker2], fault: {kind: crash}}

    - name: site-disks-full
      timeline:
        - {name: full, until: upgrade.stalled + 1s, targets: [site3], role: worker, fault: {kind: full_disk}}

    # No report reaches the gate within its lifetime, so the rollout must stall visibly.
    - name: control-disks-slow
      timeline:
        - {name: slow, at: upgrade.staged(50%), until: upgrade.stalled + 1s, role: control, fault: {kind: slow_disk, delay: 700ms}}

    - name: leader-site-partitioned
      timeline:
        - {name: upgrade, expect: {excluded_sites: [outage]}}
        - {name: outage, at: upgrade.committed, until: upgrade.end + 3s, targets: [leader_site], fault: {kind: partition}}
        - {name: recovery, at: outage.end, catch_up: {deadline: 45s}}
      windows: [{name: availability, excluded_sites: [outage]}]

    # The two clocks err by the assumed bound, in opposite directions, and a silent
    # router makes the cutover wait for the fence.
    - name: opposite-clock-drift
      timeline:
        - {name: fast, role: control, fault: {kind: clock_drift, rate: 0.001}}
        - {name: slow, targets: [site2, site3], role: router, fault: {kind: clock_drift, rate: -0.001}}
        - {name: silence, at: upgrade.proposed, until: upgrade.end, targets: [site5-router1], fault: {kind: crash}}
      windows: [{name: availability, excluded_sites: [site5]}]

    - name: rollback-under-90s-streams
      traffic: &long-streams
        mix:
          - {weight: 19, prompt_tokens: {mean: 100}, output_tokens: {mean: 60, cv: 0.8, max: 200}}
          - {weight: 1, prompt_tokens: {mean: 100}, output_tokens: {mean: 3500}}
      timeline:
        - {name: rollback, at: upgrade.active, rollback: {}, expect: {deadline: 20s}}

    # Workers hold two versions, so v3 has to wait for the streams of v1.
    - name: fix-and-rollback-under-90s-streams
      model:
        versions: [{name: v1, size: 1MB}, {name: v2}, {name: v3, from: v2, changed: 0.25}]
      traffic: *long-streams
      timeline:
        - {name: fix, at: upgrade.active, rollout: {version: v3}, expect: {deadline: 120s}}
        - {name: rollback, at: fix.active, rollback: {}, expect: {deadline: 20s}}

    # The rollout must stall with site3 in service, until the operator lets it withdraw that site.
    - name: withdrawal-after-a-stall
      timeline:
        - {name: upgrade, expect: {excluded_sites: [site3]}}
        - {name: outage, targets: [site3-worker1, site3-worker2], fault: {kind: crash}}
        - {name: promotion, at: upgrade.stalled + 1s, command: [rollout, promote, --withdraw-sites]}
        - {name: recovery, at: upgrade.end, targets: [site3-router1, site3-router2], catch_up: {deadline: 10s}}
        - {name: settled, at: recovery.end + 2s}
      windows:
        - {name: availability, excluded_sites: [site3]}
        - {name: stall, to: promotion.start, max_failed: 0}
        - {name: recovered, from: recovery.end, max_failed: 0}

    # Each site keeps a router, so the witnesses must keep their majority.
    - name: two-routers-lost
      topology: {site_count: 3}
      timeline:
        # Routers name their voters one TTL after the workers' start, and can be blocked one TTL later.
        - {name: fault, at: upgrade.end + 22s, until: rollback.end + 2s, targets: [site1-router1, site2-router1], fault: {kind: silent_crash}}
        - {name: rollback, at: fault.start + 1s, rollback: {urgent: true}, expect: {deadline: 7s}}
      windows: [{name: availability, excluded_sites: [site1, site2]}]
