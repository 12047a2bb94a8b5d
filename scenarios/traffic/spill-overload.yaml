# A site loses its workers, and its prompts are twice what its links carry. Many requests
# must be refused, but none may stall.
format_version: 1
topology:
  site_count: 6
  workers: 1
  slots: 3000
  routers: 1
  network: {min_round_trip: 80ms, max_round_trip: 250ms, link_bandwidth: 1.5Mbit}
  settings:
    worker: {engine: {fake: {token_interval: 50ms}}}
model: {size: 1MB, versions: [{name: v1}]}
traffic:
  rate: 5
  site_rates: {site6: 40}
  mix: [{prompt_tokens: {mean: 12000, cv: 1, max: 64000}, output_tokens: {mean: 100, cv: 0.8, max: 600}}]
  drain_timeout: 35s
timeline:
  - {name: fault, at: 15s, for: 75s, targets: [site6-worker1], fault: {kind: crash}}
windows:
  - {name: recovered, from: fault.end + 25s, max_failed: 0}
cooldown: 30s
