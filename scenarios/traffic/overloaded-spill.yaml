# A site loses its workers, and the prompts of its open streams need minutes to cross its
# links. Most streams must fail, but each with an explicit error: the checker counts stalls.
format_version: 1
topology:
  site_count: 3
  workers: 2
  slots: 1000
  routers: 1
  network: {min_round_trip: 80ms, max_round_trip: 250ms, link_bandwidth: 1Mbit}
  settings:
    worker: {engine: {fake: {first_token_delay: 50ms, token_interval: 50ms}}}
model:
  size: 100KB
  versions: [{name: v1}]
traffic:
  rate: 3
  site_rates: {site3: 60}
  mix:
    - prompt_tokens: {mean: 8000, cv: 0.5, max: 16000}
      output_tokens: {mean: 300, cv: 0.2, max: 400}
  drain_timeout: 60s
  clients: {hop_fraction: 0}
timeline:
  - {name: fault, at: 15s, targets: [site3], role: worker, count: 2, fault: {kind: crash}}
cooldown: 10s
