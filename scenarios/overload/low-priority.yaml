# Three sites at 50% utilization. A stream holds its slot for 50 ms + 100 x 50 ms, so the 768 slots
# complete 152 requests/s. A low-priority key then offers five times that, at every site or at
# one. It must complete 61 a second, which makes 90% of the slots busy.
format_version: 1
topology:
  site_count: 3
  workers: 4
  slots: 64
  controls: 3
  settings: {worker: {engine: {fake: {first_token_delay: 50ms, token_interval: 50ms}}}}
model: {size: 1MB, versions: [{name: v1}]}
traffic:
  rate: 76
  drain_timeout: 5s
  mix: [{prompt_tokens: {mean: 1155, cv: 1, max: 16000}, output_tokens: {mean: 101, cv: 0.8, max: 900}}]
timeline: [{name: flood, at: 20s, for: 35s}]
windows:
  - {name: steady, from: 5s, to: flood.start}
  - {name: normal, from: flood.start, to: flood.end, max_failed_attempts: 0, baseline: steady, max_p99_increase: 100ms}
  - {name: low, group: batch, from: flood.start + 10s, to: flood.end, min_completed_rate: 61}
matrix:
  - - {name: all-sites, traffic: {groups: [{name: batch, key: {priority: low}, rate: 760, start: 20s}]}}
    - {name: one-site, traffic: {groups: [{name: batch, key: {priority: low}, rate: 760, start: 20s, site: site1}]}}
