# A canary of 10% starts on an almost idle fleet, whose load rises to 40% during the bake. The old version must have kept half of the workers.
format_version: 1
topology:
  site_count: 2
  workers: 4
  slots: 16
  routers: 1
  settings:
    worker: {engine: {fake: {token_interval: 10ms, load_after_staging: true}}}
model: {size: 2MB, chunk_size: 1MB, load_delay: 15s, resident_version_limit: 1}
# A mean stream holds one of the 128 slots for 2.1 s.
traffic: {rate: 1, client_ids: {fraction: 1}, probes: 1, drain_timeout: 10s}
timeline:
  - {name: upgrade, at: 20s, rollout: {version: v2, canary: 10%, bake: 60s}}
  - {name: peak, at: upgrade.baking + 25s, for: 25s, surge: {factor: 24}}
windows: [{name: all, max_failed: 0, max_first_token: 1s}]
