# A sender, an owner and a contact restart together with their backups. Machines
# carry only 1.6 times the floor's rate, and the restarted ones need about 20 s to
# rehash. The floor is 60 s.
format_version: 1
extends: base/rollout.yaml
topology:
  site_count: 3
  workers: 8
  routers: 1
  controls: 3
  network: {link_bandwidth: 3200kbit, machine_bandwidth: 10240kbit}
model: {size: 48MB, block_size: 32KiB, versions: [{name: v1}, {name: v2}]}
traffic: {rate: 12}
timeline:
  - {name: upgrade, expect: {max_floor_ratio: 1.25}}
  - name: slow-disks
    # Ranks 0 and 4 of site1 and site2, and ranks 2 and 6 of site3.
    targets: [site1-worker8, site1-worker2, site2-worker8, site2-worker6, site3-worker5, site3-worker7]
    fault: {kind: slow_disk, bandwidth: 4MB/s}
matrix:
  - - {name: none}
    - name: before
      timeline: [{name: restart, at: 1s, for: 2s, targets: [slow-disks], fault: {kind: crash}}]
    - name: during
      timeline: [{name: restart, at: upgrade.start + 10s, for: 2s, targets: [slow-disks], fault: {kind: crash}}]
    - name: erased
      timeline: [{name: restart, at: upgrade.start + 10s, for: 2s, targets: [slow-disks], fault: {kind: crash, disk: erased}}]
