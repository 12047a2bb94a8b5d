# A site of the region eu loses all of its workers for 15 s. Its regional streams must resume at the region's other site, or
# fail explicitly if there is none. Requests without a region are not affected.
format_version: 1
extends: base/fleet.yaml
topology:
  sites: [{name: site1, region: us}, {name: site2, region: eu}, {name: site3, region: eu}, {name: site4, region: us}, {name: site5}]
traffic:
  regional_fraction: 0.7
  groups: [{name: unrestricted, rate: 10, site: site3}]
timeline:
  - {name: fault, at: 5s, for: 15s, targets: [site3], role: worker, fault: {kind: crash}}
  - {name: upgrade, at: fault.end + 5s}
windows:
  - {name: unrestricted, group: unrestricted, max_failed: 0}
matrix:
  - - name: one-site
    - name: whole-region
      timeline: [{name: fault, targets: [site2, site3]}]
      windows: [{name: availability, excluded_sites: [site2, site3]}]
    - name: no-direct-link
      timeline: [{name: cut, at: 3s, until: fault.end, targets: [site3], fault: {kind: partition, peers: [site2]}}]
      windows: [{name: availability, excluded_sites: [site3]}]
