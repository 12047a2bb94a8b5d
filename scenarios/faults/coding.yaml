# Faults of a fine-tune that travels coded against the serving version. Each may cost
# only time: no request fails, and the median site still takes in under half the raw size.
format_version: 1
extends: base/fleet.yaml
model:
  size: 24MB
  bf16: true
  versions: [{name: v1}, {name: v2, from: v1, drift: 1e-3}]
timeline:
  - {name: upgrade, expect: {max_wire_ratio: 0.5}}
  - {name: fault, at: upgrade.staged(40%), targets: [site1-worker1, site3-worker1]}
  - {name: recovery, at: upgrade.end + 3s, catch_up: {deadline: 60s}}
  - {name: rollback, at: recovery.end + 2s, rollback: {}, expect: {deadline: 30s}}
matrix:
  - - name: corrupt-base
      timeline: [{name: fault, at: 1s, fault: {kind: corrupt_files, version: v1}}]
    - name: corrupt-origin-base
      # Without the coded blocks of the push, the origin encodes against its corrupt copy.
      topology: {settings: {origin: {relay: {coded_cache_size: 0}}}}
      timeline: [{name: fault, at: 1s, targets: [site1], role: origin, count: 1, fault: {kind: corrupt_files, version: v1}}]
    - name: corrupt-coded-blocks
      timeline: [{name: fault, for: 3s, fault: {kind: corrupt_writes}}]
    - name: empty-worker
      timeline: [{name: fault, for: 1s, fault: {kind: crash, disk: erased}}]
    # The workers lose the writes of their last seconds.
    - name: power-loss
      timeline:
        - {name: snapshot, at: upgrade.staged(15%), targets: [site1-worker1, site3-worker1], fault: {kind: snapshot_disk}}
        - {name: fault, at: snapshot.end + 2s, for: 1s, fault: {kind: silent_crash, disk: restored}}
    - name: full-disk
      timeline: [{name: fault, for: 3s, fault: {kind: full_disk}}]
    - name: lost-origins
      topology: {settings: {origin: {relay: {coded_cache_size: 0}}}, network: {origin_bandwidth: 5Mbit}}
      timeline: [{name: fault, for: 4s, targets: [site1], role: origin, fault: {kind: crash}}]
