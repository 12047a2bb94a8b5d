# Faults of two workers at once: one beside the origins, which has the version at
# once and seeds it, and one that receives and relays it. No request may fail.
format_version: 1
extends: base/phases.yaml
timeline:
  - {name: fault, targets: [site1-worker1, site3-worker1]}
matrix:
  - - name: crash
      timeline: [{name: fault, fault: {kind: crash}}]
    - name: silent-crash
      timeline: [{name: fault, fault: {kind: silent_crash}}]
    - name: busiest-sender
      timeline: [{name: fault, targets: [busiest_sender], role: worker, fault: {kind: silent_crash}}]
    - name: shutdown
      timeline: [{name: fault, fault: {kind: shutdown}}]
    - name: erased-disk
      timeline: [{name: fault, until: null, for: 1s, fault: {kind: crash, disk: erased}}]
    - name: restored-disk
      timeline:
        - {name: snapshot, role: worker, fault: {kind: snapshot_disk}}
        - {name: fault, until: null, for: 1s, fault: {kind: crash, disk: restored}}
    - name: pause
      timeline: [{name: fault, fault: {kind: pause}}]
    - name: disconnect
      timeline: [{name: fault, fault: {kind: disconnect}}]
    - name: reset
      timeline: [{name: fault, every: 1s, fault: {kind: reset_connections}}]
    - name: slow-machine
      timeline: [{name: fault, fault: {kind: slow_machine, factor: 10, bandwidth: 1Mbit}}]
    - name: slow-disk
      timeline: [{name: fault, fault: {kind: slow_disk, bandwidth: 100KB/s, delay: 2s}}]
    - name: slow-engine
      timeline: [{name: fault, fault: {kind: slow_engine, factor: 5}}]
    - name: full-disk
      timeline: [{name: fault, fault: {kind: full_disk}}]
    - name: slow-write-back
      timeline: [{name: fault, fault: {kind: slow_write_back, bandwidth: 1MB/s}}]
    - name: cold-cache
      timeline: [{name: fault, fault: {kind: cold_cache, bandwidth: 1MB/s}}]
    - name: full-memory
      timeline: [{name: fault, fault: {kind: full_memory}}]
    - name: failing-sync
      timeline: [{name: fault, fault: {kind: failing_sync}}]
    - name: corrupt-writes
      timeline: [{name: fault, fault: {kind: corrupt_writes}}]
    - name: corrupt-files
      timeline: [{name: fault, until: null, fault: {kind: corrupt_files, version: v2}}]
    - name: corrupt-packets
      timeline: [{name: fault, every: 500ms, fault: {kind: corrupt_packets}}]
