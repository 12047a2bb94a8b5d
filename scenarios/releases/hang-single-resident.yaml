# A release whose requests hang, without client IDs, on workers that hold one version. Its
# clients keep waiting, so the rollback must take its workers from hung requests.
format_version: 1
extends: ../waves/base/fleet.yaml
topology: {site_count: 3, workers: 4}
model: {load_delay: 2s, versions: [{name: v1}, {name: v2, defect: hang}]}
traffic: {rate: 20, system_prompt: true, client_ids: {fraction: 0}, clients: {first_token_timeout: 30s}}
timeline:
  - name: upgrade
    at: 15s
    rollout: {canary: 1%, bake: 2m}
    expect: {outcome: rolled_back, max_exposure: 45s}
windows:
  - {name: all, max_failed: null}
  - {name: steady, from: 5s, to: upgrade.proposed, max_failed: 0}
  - {name: recovered, from: upgrade.end + 5s, max_failed: 0}
cooldown: 20s
timeout: 3m
