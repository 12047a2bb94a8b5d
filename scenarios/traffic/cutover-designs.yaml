# One rollback under each cutover design and each fault. The fleet is small and
# lightly loaded, so that only the cutover delays or fails a request. Control nodes
# are spread around the ring of sites: a commit takes 148 ms or more.
# See journal/lease-fencing.md.
format_version: 1
topology:
  site_count: 12
  workers: 1
  routers: 2
  control_sites: [site1, site3, site6, site8, site10]
model: {size: 1MB, chunk_size: 1MB}
traffic:
  rate: 200
  mix: [{prompt_tokens: {mean: 20, cv: 0, max: 20}, output_tokens: {mean: 2, cv: 0, max: 2}}]
  probes: 6
  drain_timeout: 3s
timeline:
  - {name: upgrade, at: 3s, rollout: {version: v2}}
  - {name: rollback, at: upgrade.end + 3s, rollback: {}}
windows:
  - {name: steady, from: 1s, to: upgrade.start}
  - {name: cutover, from: rollback.start, baseline: steady, max_failed: 0}
cooldown: 3s
matrix:
  - - {name: scheduled, topology: {settings: {control: {early_release: false}}}}
    - {name: early-release, topology: {settings: {control: {early_release: true}}}}
  - - name: healthy
    # The site has passed the gate, and dies before it learns of the commit.
    - name: site-loss
      timeline:
        - {name: outage, at: rollback.proposed, targets: [site7], fault: {kind: silent_crash}}
        - {name: rollback, expect: {excluded_sites: [outage]}}
      windows: [{name: cutover, excluded_sites: [outage]}]
    # The leader dies after routers have learned of the commit.
    - name: leader-loss
      timeline:
        - {name: outage, at: rollback.proposed + 300ms, targets: [leader], fault: {kind: silent_crash}}
    - name: leader-site-loss
      timeline:
        - {name: outage, at: rollback.proposed + 300ms, targets: [leader_site], fault: {kind: silent_crash}}
        - {name: rollback, expect: {excluded_sites: [outage]}}
      windows: [{name: cutover, excluded_sites: [outage]}]
    # The leader's site dies before any router has learned the fence.
    - name: leader-site-loss-at-commit
      timeline:
        - {name: outage, at: rollback.proposed + 100ms, targets: [leader_site], fault: {kind: silent_crash}}
        - {name: rollback, expect: {excluded_sites: [outage]}}
      windows: [{name: cutover, excluded_sites: [outage], max_first_token_delay: 1500ms}]
