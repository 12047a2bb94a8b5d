# A bad release with `--canary 1% --bake 2m`, at 65% utilization with one resident
# version. Each one passes the worker's probe, and must be rolled back by the bake.
format_version: 1
extends: ../waves/base/fleet.yaml
traffic:
  system_prompt: true
  # A client of a hung engine gives up. Its request counts toward the version's reach.
  clients: {first_token_timeout: 25s}
timeline:
  - name: upgrade
    rollout: {canary: 1%, bake: 2m}
    expect: {outcome: rolled_back, max_client_share: 0.02, max_exposure: 30s}
windows:
  - {name: all, max_failed: null}
  - {name: steady, to: upgrade.proposed, max_failed: 0}
  - {name: recovered, from: upgrade.end, max_failed: 0}
cooldown: 20s
matrix:
  - - {name: rejects-system-prompt, model: {versions: [{name: v1}, {name: v2, defect: reject_system_prompt}]}}
    - {name: error, model: {versions: [{name: v1}, {name: v2, defect: error}]}}
    - {name: crash, model: {versions: [{name: v1}, {name: v2, defect: crash}]}}
    - {name: hang, model: {versions: [{name: v1}, {name: v2, defect: hang}]}}
    - {name: slow, model: {versions: [{name: v1}, {name: v2, defect: slow}]}}
    - name: error-and-leader-loss
      model: {versions: [{name: v1}, {name: v2, defect: error}]}
      timeline: [{name: leader-loss, at: upgrade.baking + 2s, targets: [leader], fault: {kind: silent_crash}}]
