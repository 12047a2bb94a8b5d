# A rollback begins while one of four workers starts its engine. It must not wait for that worker.
format_version: 1
topology:
  site_count: 1
  workers: 4
  slots: 16
  routers: 1
  settings:
    worker: {engine: {fake: {token_interval: 10ms, load_after_staging: true}}}
model:
  size: 2MB
  chunk_size: 1MB
  load_delay: 60s
  swap_delay: 1s
  resident_version_limit: 1
# A mean stream holds one of the 64 slots for 2.1 s.
traffic: {rate: 8, probes: 1, drain_timeout: 10s}
timeline:
  - {name: first, at: 20s, rollout: {version: v2}}
  - {name: restart, at: first.active + 15s, for: 1s, targets: [site1-worker1], fault: {kind: crash}}
  # The load rises to 55%, so that the other three have no spare worker.
  - {name: peak, at: first.active + 30s, surge: {factor: 2.1}}
  - {name: undo, at: first.active + 50s, rollback: {}, expect: {deadline: 10s}}
windows: [{name: all, max_failed: 0}]
cooldown: 20s
