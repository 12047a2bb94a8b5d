# A version that never answers, in a canary of a few clients. A fifth of the responses are slow and unstreamed.
format_version: 1
topology: {site_count: 3, workers: 2, slots: 128, routers: 1}
model:
  size: 1MB
  versions: [{name: v1}, {name: v2, defect: hang}]
traffic:
  rate: 50
  drain_timeout: 15s
  client_ids: {fraction: 1}
  # As in bad.yaml, a client of a hung engine gives up.
  clients: {first_token_timeout: 25s}
  mix:
    - {weight: 4, prompt_tokens: {mean: 300}, output_tokens: {mean: 50, cv: 0.8, max: 400}}
    - {prompt_tokens: {mean: 300}, output_tokens: {mean: 400, cv: 0.2, max: 600}, unstreamed: true}
timeline:
  - {name: upgrade, at: 20s, rollout: {version: v2, canary: 1%, bake: 2m}, expect: {outcome: rolled_back}}
cooldown: 10s
