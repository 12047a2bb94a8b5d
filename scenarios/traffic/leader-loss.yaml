# The control leader dies silently at each step of a rollout.
format_version: 1
extends: base/rollout.yaml
timeline:
  - {name: outage, targets: [leader], fault: {kind: silent_crash}}
windows:
  - {name: cutover, max_first_token_delay: 1500ms}
  - {name: availability, max_failed_attempts: 0}
matrix:
  - - {name: staging, timeline: [{name: outage, at: upgrade.staged(50%)}]}
    - {name: releasing, timeline: [{name: outage, at: upgrade.releasing}]}
    - {name: released, timeline: [{name: outage, at: upgrade.releasing + 250ms}]}
