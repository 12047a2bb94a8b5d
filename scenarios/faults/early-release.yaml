# The leader fails during an early activation. Every router stays responsive, so the next
# leader must end the cutover long before the fence, which is 10 s after the commit.
# The step is a rollback, whose time consists of the commit and the cutover alone.
format_version: 1
extends: base/fleet.yaml
timeline:
  - {name: rollback, at: upgrade.end + 3s, rollback: {}, expect: {deadline: 7s}}
  - {name: fault, until: rollback.end, targets: [leader]}
  - {name: recovery, at: fault.end, catch_up: {deadline: 45s}}
windows:
  - {name: steady, to: upgrade.proposed}
  - {name: cutover, from: rollback.start, to: rollback.end, baseline: steady, max_first_token_delay: 1500ms}
matrix:
  - - {name: proposed, timeline: [{name: fault, at: rollback.proposed}]}
    - {name: replicated, timeline: [{name: fault, at: rollback.proposed + 120ms}]}
    - {name: releasing, timeline: [{name: fault, at: rollback.proposed + 250ms}]}
    - {name: released, timeline: [{name: fault, at: rollback.proposed + 400ms}]}
  - - {name: crash, timeline: [{name: fault, fault: {kind: crash}}]}
    - {name: silent-crash, timeline: [{name: fault, fault: {kind: silent_crash}}]}
