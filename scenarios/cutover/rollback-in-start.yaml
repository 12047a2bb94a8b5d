# A rollback reaches workers whose engines are half started. Each finishes its start and then swaps, which takes 30 s + 4 s. Another start would take 60 s.
format_version: 1
topology: {site_count: 2, workers: 4, routers: 1, slots: 16}
model: {size: 4MB, load_delay: 60s, swap_delay: 4s, resident_version_limit: 1, versions: [{name: v1}, {name: v2, from: v1, changed: 1}]}
traffic: {rate: 10}
timeline:
  - {name: release, at: 2s, rollout: {version: v2}}
  - {name: settled, at: release.end, role: worker, catch_up: {deadline: 90s}}
  - {name: restart, at: settled.end, until: restart.start + 1s, targets: [site1-worker1, site2-worker1], fault: {kind: crash}}
  - {name: undo, at: restart.end + 30s, rollback: {}}
  - {name: return, at: undo.end, targets: [restart], catch_up: {deadline: 40s}}
windows: [{name: rollback, from: undo.start, max_failed: 0}]
timeout: 10m
