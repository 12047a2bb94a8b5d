# One fault at each instant of a cutover, on unequal sites at 60% utilization. The largest has 30% of the
# slots. Only clients that cannot reach their router retry. Engines start in 20 s, which shortens the set-up.
format_version: 1
topology:
  routers: 2
  slots: 24
  sites: [{name: site1, workers: 3}, {name: site2, workers: 4}, {name: site3, workers: 3}, {name: site4, workers: 4}, {name: site5, workers: 6}]
  network: {min_round_trip: 80ms, max_round_trip: 250ms}
  settings:
    worker: {engine: {fake: {token_interval: 50ms, load_after_staging: true, prefill_rate: 5200, prefill_concurrency: 1}}}
model: {size: 2MB, chunk_size: 1MB, load_delay: 20s, resident_version_limit: 1}
traffic:
  rate: 27
  probes: 2
  drain_timeout: 5s
  clients: {retries: 2, retry_only_unreachable: true}
timeline:
  - {name: upgrade, at: 30s, rollout: {version: v2}, expect: {deadline: 400s}}
  - {name: fault}
  - {name: settled, at: fault.start + 45s}
windows: [{name: other-sites, max_failed: 0}]
cooldown: 25s
matrix:
  - - {name: one-step, model: {swap_delay: 4s}}
    # Without reference engines, fresh starts confirm the swap.
    - {name: confirmed, model: {swap_delay: 4s}, timeline: [{name: reference-loss, at: 1s, targets: [reference_workers], fault: {kind: crash}}]}
    - {name: waves, traffic: {client_ids: {fraction: 1}}}
    - name: confirmed-waves
      model: {swap_delay: 4s}
      traffic: {client_ids: {fraction: 1}}
      timeline: [{name: upgrade, rollout: {max_delay: 0s}}]
  - - {name: leader, timeline: [{name: fault, targets: [leader], fault: {kind: silent_crash}}]}
    - name: router
      timeline: [{name: fault, targets: [site5-router1], fault: {kind: crash}}]
      windows: [{name: other-sites, excluded_sites: [site5]}]
    - {name: workers, timeline: [{name: fault, targets: [site2-worker4, site5-worker1], fault: {kind: crash}}]}
    - name: largest-site
      timeline:
        - {name: upgrade, expect: {excluded_sites: [site5]}}
        - {name: fault, targets: [site5], fault: {kind: crash}}
      windows: [{name: other-sites, excluded_sites: [site5]}]
    - {name: burst, timeline: [{name: fault, for: 30s, surge: {factor: 1.4}}]}
  - - {name: drain, timeline: [{name: fault, at: upgrade.replicated + 500ms}]}
    - {name: load, timeline: [{name: fault, at: upgrade.replicated + 3s}]}
    - {name: commit, timeline: [{name: fault, at: upgrade.proposed}]}
    - {name: packing, timeline: [{name: fault, at: upgrade.proposed + 2s}]}
    - {name: reload, timeline: [{name: fault, at: upgrade.proposed + 12s}]}
