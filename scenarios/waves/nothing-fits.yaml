# Workers hold one version, and no request has a client ID, so at 80% utilization
# the queue cannot cover a 40 s load. The rollout stalls, says why, and fails no request. With accept_shedding
# it commits: new requests may be refused, but no stream is cut.
format_version: 1
topology: {site_count: 4, workers: 6, slots: 64}
model: {size: 8MB, chunk_size: 1MB, load_delay: 40s, resident_version_limit: 1}
traffic:
  rate: 232
timeline:
  - {name: planned, at: 20s, rollout: {version: v2}, expect: {outcome: aborted}}
  - {name: abort, at: planned.stalled, abort: planned}
  - {name: forced, at: abort.end + 15s, rollout: {version: v2, accept_shedding: true}, expect: {deadline: 120s}}
cooldown: 90s
windows:
  - {name: stalled, to: forced.start, max_failed: 0}
  - {name: shedding, from: forced.start, max_cut: 0}
  - {name: recovered, from: forced.end + 80s, max_failed: 0}
