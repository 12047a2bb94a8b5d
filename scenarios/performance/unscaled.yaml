# 12 GB over an unscaled link of 10 Gb/s and 250 ms. The floor is 9.6 s, and the
# deadline allows 3 s to reach the rate, 95% of it from then on, and 2 s to commit.
# A run needs 60 GB of disk that writes 4 GB/s, such as a tmpfs, and 16 cores.
format_version: 1
extends: base/rollout.yaml
topology:
  sites: [{name: site1, workers: 1}, {name: site2, workers: 2}]
  routers: 1
  controls: 1
  origin_sites: [site1]
  network: {site_bandwidth: 10Gbit, min_round_trip: 250ms}
model: {size: 12GB, chunk_size: 64MB}
traffic: {rate: 20}
timeline:
  - {name: upgrade, expect: {deadline: 15100ms}}
