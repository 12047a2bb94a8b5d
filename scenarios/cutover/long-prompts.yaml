# Prompts of 12,035 tokens, as in Mooncake's conversation trace. With warm prefix caches,
# which hold 38% of their tokens, prefill keeps an engine 30% busy. A swap empties its cache.
format_version: 1
extends: base/fleets.yaml
topology: {settings: {worker: {engine: {fake: {prefix_cache_tokens: 1000000}}}}}
traffic:
  mix: [{prompt_tokens: {mean: 12035, cv: 1, max: 120000}, output_tokens: {mean: 211, cv: 0.8, max: 1800}}]
timeline:
  - {name: upgrade, at: 90s, expect: {cutover_deadline: 10s}}
  - {name: undo, at: upgrade.active + 90s, expect: {deadline: 10s}}
windows:
  - {name: steady, from: 60s}
  - {name: rollout, baseline: steady, max_p99_increase: 3s}
  - {name: rollback, baseline: steady, max_p99_increase: 3s}
matrix:
  - - name: 6-sites
      topology: {site_count: 6, slots: 32, settings: {worker: {engine: {fake: {prefill_rate: 48500}}}}}
      traffic: {rate: 118.3}
    - name: 12-sites
      topology: {site_count: 12, slots: 50, settings: {worker: {engine: {fake: {prefill_rate: 75000}}}}}
      traffic: {rate: 369.7}
