# Fleets with at most one spare worker. A mean stream holds its slot for 10.7 s, and prefill keeps an engine 30% busy.
format_version: 1
topology:
  routers: 2
  workers: 3
  slots: 32
  network: {min_round_trip: 80ms, max_round_trip: 250ms}
  settings:
    worker: {engine: {fake: {token_interval: 50ms, load_after_staging: true, prefill_concurrency: 1}}}
model: {size: 2MB, chunk_size: 1MB, load_delay: 20s, swap_delay: 4s, resident_version_limit: 1}
traffic: {probes: 2, drain_timeout: 25s}
timeline:
  - {name: upgrade, at: 60s, rollout: {version: v2}, expect: {deadline: 60s}}
windows: [{name: all, max_failed: 0}]
# The last old worker reloads after its longest stream.
cooldown: 100s
matrix:
  - - name: 3-workers-at-70
      topology: {site_count: 1, settings: {worker: {engine: {fake: {prefill_rate: 8100}}}}}
      traffic: {rate: 6.3}
    - name: 2-sites-of-3-at-80
      topology: {site_count: 2, settings: {worker: {engine: {fake: {prefill_rate: 9300}}}}}
      traffic: {rate: 14.4}
    - name: waves-at-90
      topology: {site_count: 3, workers: 4, settings: {worker: {engine: {fake: {prefill_rate: 10400}}}}}
      model: {swap_delay: 15s}
      traffic: {rate: 32.3, client_ids: {fraction: 1}}
      timeline: [{name: upgrade, expect: {deadline: 400s}}]
    # The rising load needs the reference's worker back, whose engine only has to wake.
    - name: waves-at-90-with-sleep
      topology: {site_count: 3, workers: 4, settings: {worker: {engine: {fake: {prefill_rate: 10400}}}}}
      model: {swap_delay: 15s, sleep_delay: 4s, wake_delay: 4s}
      traffic: {rate: 32.3, client_ids: {fraction: 1}}
      timeline: [{name: upgrade, expect: {deadline: 400s}}]
