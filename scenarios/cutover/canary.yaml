# A canary that passes its bake of 30 s. The other clients then move at once.
format_version: 1
extends: base/65-percent.yaml
traffic: {client_ids: {fraction: 1}}
timeline:
  - {name: upgrade, rollout: {canary: 5%, bake: 30s}, expect: {cutover_deadline: 45s, min_waves: 2}}
  - {name: undo, expect: {deadline: 15s}}
