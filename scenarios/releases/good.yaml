# Fifty good rollouts, five in each case, none of which may be rolled back. During
# each bake a site is lost and returns, and the traffic has bursts. One client sends
# 50 invalid requests a second.
format_version: 1
topology:
  site_count: 6
  workers: 4
  slots: 40
  routers: 1
  settings:
    control: {canary: 1%, bake: 2m}
    worker: {engine: {fake: {token_interval: 50ms, prefill_rate: 5000}}}
model:
  size: 1MB
  load_delay: 2s
  versions: [{name: v1}, {name: v2}, {name: v3}, {name: v4}, {name: v5}, {name: v6}]
traffic:
  rate: 200
  invalid_rate: 50
  system_prompt: true
  client_ids: {fraction: 1}
  mix:
    - {weight: 9, prompt_tokens: {mean: 1155, cv: 1, max: 16000}, output_tokens: {mean: 50, cv: 0.8, max: 400}}
    - {prompt_tokens: {mean: 2048, cv: 1, max: 16000}, output_tokens: {mean: 28, cv: 0.8, max: 400}, unstreamed: true}
  clients: {cancel_fraction: 0.02, retries: 1, retry_only_unreachable: true}
timeline:
  - {name: first, at: 10s, rollout: {version: v2}, expect: &other-sites {excluded_sites: [site6]}}
  - {name: second, at: first.end + 3s, rollout: {version: v3}, expect: *other-sites}
  - {name: third, at: second.end + 3s, rollout: {version: v4}, expect: *other-sites}
  - {name: fourth, at: third.end + 3s, rollout: {version: v5}, expect: *other-sites}
  - {name: fifth, at: fourth.end + 3s, rollout: {version: v6}, expect: *other-sites}
  - {name: site-loss, at: 20s, until: fifth.end, every: 59s, for: 20s, targets: [site6], fault: {kind: crash}}
  - {name: bursts, at: 15s, until: fifth.end, every: 23s, for: 3s, surge: {factor: 3}}
  - {name: site-bursts, until: fifth.end, every: 37s, for: 10s, role: router, count: 1, surge: {factor: 3}}
timeout: 20m
matrix:
  - - {name: small-canary}
    # The invalid client is in half of these canaries, and in every bake of the next entry.
    - {name: large-canary, topology: {settings: {control: {canary: 50%}}}}
    - {name: no-canary, topology: {settings: {control: {canary: 0%}}}}
    - {name: mixed-keys, traffic: {client_ids: {fraction: 0.8}}}
    - {name: no-ids, traffic: {rate: 130, client_ids: {fraction: 0}}}
  - - {name: two-resident, model: {resident_version_limit: 2}}
    # The bursts fill all of these slots while a site is lost. Under a higher load no wave fits, and so no bake starts.
    - {name: one-resident, model: {resident_version_limit: 1}, topology: {slots: 70}}
