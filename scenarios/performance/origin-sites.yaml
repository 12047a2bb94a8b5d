# Origins in several sites, whose uploads must add up. Every healthy case has a
# floor of 60 s. After the loss of the faster origin it is 105 s.
format_version: 1
extends: base/rollout.yaml
topology:
  site_count: 5
  workers: 4
  origin_sites: [site1, site3]
  network: {site_bandwidth: 80Mbit, origin_bandwidth: 12Mbit}
model: {size: 120MB}
traffic: {rate: 20}
timeline:
  - {name: upgrade, expect: {max_floor_ratio: 1.15}}
matrix:
  - - name: equal
      topology: {network: {origin_bandwidth: 8Mbit}}
    - name: unequal
      timeline: [&slow {name: slow-origin, targets: [origin2], fault: {kind: slow_machine, bandwidth: 4Mbit}}]
    - name: three-sites
      topology: {origin_sites: [site1, site3, site4], network: {origin_bandwidth: 80Mbit}}
      timeline: [*slow, {name: other-origins, targets: [origin1, origin3], fault: {kind: slow_machine, bandwidth: 6Mbit}}]
    - name: origin-loss
      timeline:
        - *slow
        - {name: upgrade, expect: {max_floor_ratio: 1.2}}
        - {name: loss, at: upgrade.start + 45s, targets: [origin1], fault: {kind: crash}}
