# Long prompts and answers fill one site's KV memory at about a third of its slots, while the other site is idle.
# A router that counts only streams spills none of them.
format_version: 1
topology:
  site_count: 2
  workers: 8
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
      rate: 6.4
      mix: [{prompt_tokens: {mean: 14500, cv: 1.3, max: 100000}, output_tokens: {mean: 2000, cv: 0.6, max: 4000}}]
timeline: [{name: saturated, at: 120s, for: 120s}]
windows:
  - {name: all, max_failed: 0}
  - {name: saturated, group: long, from: saturated.start, to: saturated.end, max_first_token_p99: 10s}
