# Loss of the control majority for longer than the lease TTL. The witnesses extend every lease, so no request may fail.
format_version: 1
extends: base/phases.yaml
timeline:
  - {name: fault, until: null, for: 25s}
  - {name: upgrade, expect: {deadline: 150s}}
matrix:
  - - name: majority-crash
      timeline: [{name: fault, targets: [leader, control1, control2, control3], fault: {kind: crash}}]
    - name: followers-pause
      timeline: [{name: fault, targets: [followers], count: 3, fault: {kind: pause}}]
    - name: all-silent
      timeline: [{name: fault, role: control, fault: {kind: silent_crash}}]
