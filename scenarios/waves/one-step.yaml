# One resident version at 37% utilization. It has only keys that v0.2.0 also reads.
format_version: 1
topology: {site_count: 3, workers: 8, routers: 1, slots: 50, controls: 3, settings: {worker: {engine: {fake: {token_interval: 50ms}}}}}
model: {size: 2MB, chunk_size: 1MB, load_delay: 30s, resident_version_limit: 1}
traffic: {rate: 42, drain_timeout: 1s}
timeline:
  - {name: upgrade, at: 40s, rollout: {version: v2}}
windows: [{name: all, max_failed: 0}]
cooldown: 10s
