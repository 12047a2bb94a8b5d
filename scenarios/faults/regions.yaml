# Faults that take capacity from the region eu, while the other sites have enough. The checker fails
# if a worker outside a request's region has received it, and no request may fail where the region can serve it.
format_version: 1
extends: base/phases.yaml
topology:
  sites: [{name: site1, region: us}, {name: site2, region: eu}, {name: site3, region: eu}, {name: site4, region: us}, {name: site5}]
traffic: {regional_fraction: 0.3}
timeline:
  - {name: fault, targets: [site3]}
  - {name: upgrade, expect: {excluded_sites: [site3]}}
matrix:
  - - name: site-crash
      timeline: [{name: fault, fault: {kind: crash}}]
      windows: [{name: availability, excluded_sites: [site3]}]
    - name: worker-crash
      timeline:
        - {name: upgrade, expect: {excluded_sites: []}}
        - {name: fault, targets: [site2-worker1, site3-worker1], fault: {kind: silent_crash}}
    - name: worker-shutdown
      timeline:
        - {name: upgrade, expect: {excluded_sites: []}}
        - {name: fault, targets: [site2-worker4, site3-worker4], fault: {kind: shutdown}}
    # The region's two sites reach each other only through other regions.
    - name: link-cut
      timeline:
        - {name: upgrade, expect: {excluded_sites: []}}
        - {name: fault, fault: {kind: partition, peers: [site2]}}
