# A rollout and its rollback with normal traffic in 60% of the slots, alone and beside
# low-priority traffic in 30% more. Compare the two cases' times and first tokens.
format_version: 1
extends: ../cutover/base/fleets.yaml
topology: {site_count: 6, slots: 32, settings: {worker: {engine: {fake: {prefill_rate: 7560}}}}}
# Only the first version is loaded by a start.
model: {load_delay: 30s}
traffic: {rate: 108}
timeline: [{name: undo, at: upgrade.active + 30s}]
cooldown: 21s
matrix:
  - - {name: alone}
    - {name: with-low, traffic: {groups: [{name: batch, key: {priority: low}, rate: 54}]}, windows: [{name: low, group: batch}]}
