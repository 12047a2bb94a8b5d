# Waves on other fleets and loads. Each case has 2,400 slots.
format_version: 1
extends: base/fleet.yaml
topology: {site_count: 6, workers: 8}
model: {load_delay: 10s}
traffic: {rate: 147.9}
timeline:
  - {name: upgrade, rollout: {max_delay: 0s}, expect: {min_waves: 2}}
cooldown: 20s
matrix:
  - - {name: two-workers-a-site, topology: {site_count: 3, workers: 2, slots: 400}}
    - {name: three-workers-a-site, topology: {site_count: 4, workers: 3, slots: 200}}
    # Every site has the same number of clients.
    - name: uneven-sites
      topology:
        site_count: null
        sites: [{name: site1, workers: 1}, {name: site2, worker_slots: [50, 100, 200]}, {name: site3, workers: 10}, {name: site4, workers: 30}]
    # The busiest client sends 26% of the requests.
    - {name: busy-client, traffic: {client_ids: {zipf_exponent: 1.3}}}
    - {name: bursts, traffic: {arrival_cv: 4}}
