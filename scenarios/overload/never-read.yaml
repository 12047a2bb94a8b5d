# Clients that never read take every slot for a response of 55 minutes. They must lose
# them within write_timeout of the moment at which their own buffers are full.
format_version: 1
topology:
  {site_count: 1, routers: 1, router_cores: 1, controls: 1, workers: 4, slots: 250,
   settings: {worker: {engine: {fake: {token_interval: 25ms}}}}}
model: {size: 1MB, versions: [{name: v1}]}
traffic:
  rate: 20
  probes: 0
  drain_timeout: 2s
  mix: [{prompt_tokens: {mean: 200}, output_tokens: {mean: 16}}]
  groups:
    - {name: stalled, key: {}, rate: 400, duration: 3s, behavior: never_read, mix: [{prompt_tokens: {mean: 20}, output_tokens: {mean: 131072}}]}
timeline: [{name: freed, at: 55s, for: 5s}]
windows: [{name: freed, from: freed.start, max_failed: 0}]
matrix:
  - - {name: 1000-slots}
    # These streams fill the router's core. Their buffers then fill later, so the case can miss its limit on a slow core.
    - name: 3000-slots
      topology: {slots: 750}
      traffic:
        groups:
          - {name: stalled, key: {}, rate: 1000, duration: 3500ms, behavior: never_read, mix: [{prompt_tokens: {mean: 20}, output_tokens: {mean: 131072}}]}
