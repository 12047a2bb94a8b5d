# The hit rate of the prefix index, in one site at about half its slots. Each worker's prefix
# cache holds about 200 prompts, and prefill takes 0.1 ms for each uncached token.
# The hit rate is gulmora_worker_cached_prompt_tokens_total over
# gulmora_worker_prompt_tokens_total, in the output's metrics directory.
format_version: 1
topology:
  site_count: 1
  controls: 1
  workers: 16
  slots: 16
  routers: 2
  settings:
    worker:
      engine:
        fake: {first_token_delay: 10ms, prefill_rate: 10000, token_interval: 25ms, prefix_cache_tokens: 250000}
model:
  size: 1MB
  versions: [{name: v1}]
traffic:
  rate: 200
  conversations: {count: 10000, zipf_exponent: 1}
  mix: [{prompt_tokens: {mean: 1155, cv: 1, max: 16000}, output_tokens: {mean: 28, cv: 0.8}}]
timeline:
  - {name: warm, at: 30s}
  - {name: last, at: 60s}
windows:
  - {name: steady, from: warm.start, to: last.start, max_failed_attempts: 0}
cooldown: 0s
