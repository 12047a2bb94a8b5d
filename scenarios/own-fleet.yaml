# A starting point for a drill on your own fleet. docs/configuration/scenario.yaml describes every key.
format_version: 1
topology:
  sites:
    - {name: virginia, workers: 6, bandwidth: 80Mbit}
    - {name: frankfurt, worker_slots: [256, 256, 128, 64]}
    - {name: tokyo, workers: 2, routers: 1, slots: 128, machine_bandwidth: 50Mbit}
  control_sites: [virginia, virginia, frankfurt, frankfurt, tokyo]
  origin_sites: [virginia, frankfurt]
  lease_ttl: 12s
  network:
    round_trips:
      virginia: {frankfurt: 90ms, tokyo: 150ms}
      frankfurt: {tokyo: 230ms}
    jitter: 5ms
    site_bandwidth: 40Mbit
    link_bandwidths: {frankfurt: {tokyo: 5Mbit}, virginia: {tokyo: 15Mbit}}
    origin_bandwidth: 100Mbit
    router_bandwidth: 100Mbit
  settings:
    worker: {engine: {fake: {token_interval: 45ms}}}
model:
  size: 24MB
  chunk_size: 1MB
  versions: [{name: june}, {name: july, from: june, changed: 0.5}]
  load_delay: 3s
  disk_quota: 100MB
  retained_versions: 3
  resident_version_limit: 2
traffic:
  rate: 0
  site_rates: {virginia: 30, frankfurt: 15, tokyo: 5}
  modulation: {amplitude: 0.3, period: 30s}
  mix:
    - {weight: 3, prompt_tokens: {mean: 1155, cv: 1}, output_tokens: {mean: 100, cv: 0.8, max: 300}}
    - {weight: 1, prompt_tokens: {mean: 2048, cv: 1}, output_tokens: {mean: 28, cv: 1, max: 300}}
  clients: {hop_fraction: 0.1, cancel_fraction: 0.02, first_token_timeout: 5s, retries: 2}
timeline:
  - {name: upgrade, at: 5s, rollout: {version: july, stage_only: true}, expect: {excluded_sites: [tokyo], deadline: 60s}}
  - {name: isolation, at: upgrade.replicated, until: upgrade.end + 2s, targets: [tokyo], fault: {kind: partition}}
  - {name: failover, at: isolation.start, until: isolation.end, targets: [virginia], surge: {factor: 2}}
  - {name: promotion, at: isolation.start + 1s, command: [rollout, promote]}
  - {name: recovery, at: isolation.end, catch_up: {deadline: 30s}}
windows:
  - {name: steady, to: upgrade.start, max_failed: 0}
  - {name: isolated, from: isolation.start, to: isolation.end, max_failed_fraction: 0.01}
