# A worker with two intact versions restarts. One read of a version takes 10 s, and so
# does an engine load. It must serve within 1.2 times that.
format_version: 1
topology: {site_count: 1, workers: 2, routers: 1, controls: 1}
model: {size: 500MB, load_delay: 10s}
traffic:
  rate: 10
  mix: [{prompt_tokens: {mean: 50}, output_tokens: {mean: 20}}]
timeline:
  - {name: upgrade, at: 1s, rollout: {version: v2}}
  - {name: disk, at: upgrade.end, targets: [site1-worker1], fault: {kind: slow_disk, bandwidth: 50MB/s}}
  - {name: restart, at: upgrade.end + 2s, for: 3s, targets: [site1-worker1], fault: {kind: crash}}
  - {name: recovery, at: restart.end, targets: [site1-worker1], catch_up: {deadline: 12s}}
