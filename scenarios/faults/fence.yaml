# Faults half a second before the scheduled fence, which is 10 s after the commit.
# Early activation is off, because it would end the cutover long before.
format_version: 1
extends: base/fleet.yaml
topology:
  settings: {control: {early_release: false}}
timeline:
  - {name: fault, at: upgrade.proposed + 9500ms, for: 5s}
  - {name: recovery, at: fault.end, catch_up: {deadline: 45s}}
matrix:
  - - name: leader-crash
      timeline: [{name: fault, targets: [leader], fault: {kind: crash}}]
    - name: leader-pause
      timeline: [{name: fault, targets: [leader], fault: {kind: pause}}]
    - name: leader-clock-step
      timeline: [{name: fault, targets: [leader], fault: {kind: clock_step, offset: 1h}}]
    - name: router-pause
      timeline: [{name: fault, targets: [site3-router1], fault: {kind: pause}}]
      windows: &other-sites [{name: availability, excluded_sites: [fault]}]
    - name: router-clock-step
      timeline: [{name: fault, targets: [site3-router1], fault: {kind: clock_step, offset: -1h}}]
      windows: *other-sites
    - name: site-partition
      timeline: [{name: fault, targets: [site3], fault: {kind: partition}}]
      windows: *other-sites
    - name: leader-site-partition
      timeline: [{name: fault, targets: [leader_site], fault: {kind: partition}}]
      windows: *other-sites
