# Long prompts need about 1.3 times one site's prefill and fill its KV memory, with most of its slots free, while the other site is idle.
# A router that counts only streams spills none of them.
format_version: 1
topology:
  site_count: 2
  workers: 4
  slots: 256
  routers: 2
  controls: 1
  settings: {worker: {engine: {fake: {timing: batched}}}}
model: {size: 1MB, versions: [{name: v1}]}
traffic:
  rate: 0.1
  probes: 0
  drain_timeout: 180s
  groups:
    - name: long
      site: site1
      rate: 4.4
      mix: [{prompt_tokens: {mean: 20000, cv: 1.3, max: 100000}, output_tokens: {mean: 500, cv: 0.6, max: 1000}}]
timeline: [{name: saturated, at: 45s, for: 75s}]
windows:
  - {name: all, max_failed: 0}
  - {name: long, group: long, max_failed: 0}
  - {name: saturated, group: long, from: saturated.start, to: saturated.end, max_first_token_p99: 15s}
