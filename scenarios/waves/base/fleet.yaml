# Twelve sites of ten workers that hold one version, at 65% utilization. The traffic
# has the Azure conversation lengths, with streams of up to 90 s, and Zipf-distributed
# client IDs. Clients do not retry. The model is small, so engine loads set the time.
#
# A mean stream holds its slot for 50 ms + 210 x 50 ms = 10.55 s, so the 6,000 slots
# complete 568.7 requests/s.
format_version: 1
topology:
  site_count: 12
  workers: 10
  slots: 50
  routers: 2
  network: {min_round_trip: 80ms, max_round_trip: 250ms}
  settings:
    worker: {engine: {fake: {first_token_delay: 50ms, token_interval: 50ms, load_after_staging: true}}}
model:
  size: 2MB
  chunk_size: 1MB
  load_delay: 30s
  resident_version_limit: 1
traffic:
  rate: 369.7
  client_ids: {fraction: 1}
  probes: 6
  drain_timeout: 10s
  clients: {hop_fraction: 0.02}
timeline:
  # The number of open streams has reached 98% of its mean after 40 s.
  - {name: upgrade, at: 40s, rollout: {version: v2}}
windows:
  - {name: all, max_failed: 0}
  - {name: steady, from: 15s, to: upgrade.start}
  - {name: rollout, from: upgrade.start, to: upgrade.end}
# The workers that the last wave frees load during the cooldown.
cooldown: 45s
timeout: 15m
