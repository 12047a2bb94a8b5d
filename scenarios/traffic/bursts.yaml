# The Azure code trace with its interarrival CV of 13, which steady.yaml scales down.
# A stream takes 1.4 s, so 3,566 requests/s occupy 65% of the 7,680 slots. The limits are
# those of the steady state. Smaller sites miss them: see journal/peak-load-scenarios.md.
format_version: 1
extends: base/peak.yaml
topology: {site_count: 3, workers: 10, slots: 256, network: {site_bandwidth: 480Mbit}}
traffic:
  rate: 3566
  arrival_cv: 13
  mix: [{prompt_tokens: {mean: 2048, cv: 1, max: 16000}, output_tokens: {mean: 28, cv: 0.8}}]
timeline:
  - {name: warm, at: 5s}
  - {name: peak, at: 65s}
windows:
  - {name: steady, min_local_fraction: 0.95}
cooldown: 0s
