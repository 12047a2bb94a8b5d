# All clients get a version that is 5 times slower. Its fix follows the rollback at once,
# while its streams, of up to 450 s, hold half of the slots. Workers hold one version.
format_version: 1
topology:
  site_count: 3
  workers: 2
  slots: 64
  settings: {worker: {engine: {fake: {token_interval: 50ms}}}}
model:
  size: 1MB
  load_delay: 3s
  resident_version_limit: 1
  versions: [{name: v1}, {name: v2, defect: slow}, {name: v3}]
traffic: {rate: 8, drain_timeout: 1s}
timeline:
  - {name: slow, at: 15s, rollout: {version: v2}}
  - {name: undo, at: slow.end + 30s, rollback: {}}
  - {name: fix, at: undo.end, rollout: {version: v3}}
windows: [{name: all, max_failed: 0}]
cooldown: 5s
matrix:
  - - {name: no-ids}
    - {name: client-ids, traffic: {client_ids: {fraction: 1}}}
