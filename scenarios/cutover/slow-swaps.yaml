# Swaps of 15 s, with client IDs.
format_version: 1
extends: base/65-percent.yaml
model: {swap_delay: 15s}
traffic: {client_ids: {fraction: 1}}
timeline:
  - {name: upgrade, expect: {cutover_deadline: 60s}}
  - {name: undo, expect: {deadline: 60s}}
cooldown: 45s
