# The main job, sized for 2 cores: workers hold one version, and swap it in a running engine. The traffic fills about 60% of the
# slots that remain after the site failure.
format_version: 1
name: demo
topology:
  sites: [{name: virginia}, {name: frankfurt}, {name: mumbai}, {name: tokyo}, {name: oregon}]
  workers: 3
  routers: 1
  slots: 11
  network: {site_bandwidth: 10Mbit}
model:
  bf16: true
  size: 14MB
  chunk_size: 2MB
  load_delay: 4s
  swap_delay: 1s
  resident_version_limit: 1
  versions:
    - {name: v1}
    - {name: v2, from: v1, drift: 1e-3}
    - {name: v3, from: v1, drift: 1e-5, defect: reject_system_prompt}
traffic:
  rate: 60
  system_prompt: true
  client_ids: {fraction: 1, zipf_exponent: 0.7}
  mix:
    - prompt_tokens: {mean: 200, cv: 1, max: 2000}
      output_tokens: {mean: 50, cv: 0.8, max: 160}
  clients: {retries: 2, retry_only_unreachable: true, hop_fraction: 0.1}
timeline:
  - {name: upgrade, at: 2s, rollout: {version: v2}, expect: {excluded_sites: [tokyo]}}
  - {name: outage, at: upgrade.staged(40%), until: upgrade.end, targets: [tokyo], fault: {kind: crash}}
  - {name: recovery, at: outage.end, targets: [tokyo], catch_up: {deadline: 60s}}
  - {name: late-rollback, at: recovery.end + 3s, rollback: {}}
  - {name: bad-release, at: late-rollback.end + 5s, rollout: {version: v3, canary: 10%, bake: 1m}, expect: {outcome: rolled_back}}
cooldown: 1s
timeout: 5m
