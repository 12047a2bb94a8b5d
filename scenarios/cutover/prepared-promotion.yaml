# `--stage-only` prepares a release that needs new engines, and `rollout promote` then takes a sleep and a wake.
# Starts of 30 s only shorten the preparation.
format_version: 1
extends: ../new-engine-release.yaml
model: {size: 2MB, chunk_size: 1MB, load_delay: 30s}
timeline:
  - {name: release, rollout: {stage_only: true}, expect: {deadline: 300s, promotion_deadline: 12s}}
  - {name: promote, at: release.promotable + 20s, command: [rollout, promote, --detach]}
  - {name: undo, at: release.end + 40s}
windows:
  - {name: promotion, from: promote.start, to: release.end + 20s}
