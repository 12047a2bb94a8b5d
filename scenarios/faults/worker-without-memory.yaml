# The disk faults of worker.yaml, on workers whose versions do not fit in memory.
format_version: 1
extends: base/phases.yaml
topology: {settings: {worker: {host_memory_limit: 0}}}
timeline:
  - {name: fault, targets: [site1-worker1, site3-worker1]}
matrix:
  - - name: slow-disk
      timeline: [{name: fault, fault: {kind: slow_disk, bandwidth: 100KB/s, delay: 2s}}]
    - name: full-disk
      timeline: [{name: fault, fault: {kind: full_disk}}]
    - name: failing-sync
      timeline: [{name: fault, fault: {kind: failing_sync}}]
    - name: corrupt-files
      timeline: [{name: fault, until: null, fault: {kind: corrupt_files, version: v2}}]
    - name: corrupt-writes
      timeline: [{name: fault, fault: {kind: corrupt_writes}}]
