# One router on a core of its own, before workers that are never full. Clients keep their
# connections, give up after 5 s, and retry twice, as the OpenAI SDKs do. The monitor group's
# streams open before the spike and outlast it. Run one case at a time.
format_version: 1
topology:
  site_count: 1
  routers: 1
  router_cores: 1
  controls: 1
  workers: 4
  slots: 4096
  settings:
    worker: {engine: {fake: {first_token_delay: 20ms, token_interval: 20ms}}}
model: {size: 1MB, versions: [{name: v1}]}
traffic:
  arrival_cv: 1
  probes: 0
  max_open_requests: 18000
  drain_timeout: 10s
  clients: {first_token_timeout: 5s, retries: 2, retry_delay: 500ms}
  groups:
    - name: monitor
      rate: 10
      start: 2s
      duration: 2s
      mix: [{prompt_tokens: {mean: 20}, output_tokens: {mean: 1200}}]
timeline:
  - {name: spike, at: 8s, for: 10s}
windows:
  - {name: before, from: 3s, to: spike.start, max_failed_attempts: 0}
  - {name: spike, from: spike.start + 1s, to: spike.end, max_cut: 0}
  - {name: recovered, from: spike.end + 3s, max_failed: 0}
  - {name: monitor, group: monitor, max_failed: 0, max_token_gap: 1s}
cooldown: 10s
