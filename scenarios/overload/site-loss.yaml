# Site 3 is lost during a cutover, and all of its clients open TLS connections to site 1. Each
# site has one router at about 60% of one core. No client retries. Run one case at a time.
format_version: 1
topology:
  site_count: 3
  routers: 1
  router_cores: 1
  client_tls: true
  controls: 3
  workers: 2
  slots: 4096
  settings: {worker: {engine: {fake: {first_token_delay: 20ms, token_interval: 20ms}}}}
model: {size: 1MB}
traffic:
  probes: 0
  max_open_requests: 18000
  drain_timeout: 5s
  clients: {first_token_timeout: 5s, health_check_interval: 1s, failover: {site3: site1}}
timeline:
  - {name: upgrade, at: 12s, rollout: {version: v2}, expect: {excluded_sites: [outage]}}
  - {name: outage, at: upgrade.committed, targets: [site3], fault: {kind: crash}}
windows:
  - {name: own, sites: [site1], from: outage.start, max_failed_fraction: 0.001}
  - {name: moved, sites: [site3], from: outage.start + 2s}
  - {name: both, sites: [site1, site3], from: outage.start + 2s}
cooldown: 10s
matrix:
  - - {name: conversations, traffic: {site_rates: {site1: 190, site2: 10, site3: 190}}}
    - {name: short, traffic: {site_rates: {site1: 1500, site2: 10, site3: 1500}, mix: [{prompt_tokens: {mean: 200}, output_tokens: {mean: 16}}]}}
  # All clients share one address, as behind a proxy, or those of site 3 have their own.
  - - {name: one-address}
    - {name: own-address, traffic: {clients: {source_ips: {site3: 127.0.0.3}}}}
