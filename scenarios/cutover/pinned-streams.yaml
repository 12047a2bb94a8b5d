# 30% of the streams cannot migrate, and requests have client IDs.
format_version: 1
extends: base/65-percent.yaml
topology: {settings: {worker: {engine: {fake: {resumable_fraction: 0.7}}}}}
traffic: {client_ids: {fraction: 1}}
timeline:
  - {name: upgrade, expect: {cutover_deadline: 45s}}
  - {name: undo, at: upgrade.active + 100s, expect: {deadline: 45s}}
cooldown: 45s
