# The `control` section, with its defaults. Give every control node the same values.
#
# Every lease renewal is a Raft write with two fsyncs on a majority of the control nodes, so do not let that majority
# share a disk. A leader with two consecutive writes of 300 ms transfers its leadership, and a node exits if a write
# fails. Rollouts stall while a majority's writes take 1 s, and leases survive writes of up to 2.4 s.

# How long a router serves after it last reached the leader, from 500ms to 10m. It is also the longest time for which
# an unreachable site delays a cutover. Without witnesses it must exceed a failover plus two renewals; with them, 5s
# works. Routers renew every second, or four times in a TTL under 4 s. A lower value applies at once, and a higher one
# once every registered router and worker has stored it.
lease_ttl: 10s
# How long witnesses extend leases after they last reached the leader. No revocation can take effect meanwhile.
# 0s disables witnesses.
extension_limit: 6h
# The bound on the rate error of the nodes' clocks. The promises depend on it.
max_clock_rate_error: 0.001
# Early activation, which ends a cutover as soon as every router has acknowledged it.
# With false, every cutover takes one TTL, but a leader's crash never queues requests.
early_release: true
# How long routers have to acknowledge. Set it to at least twice the longest round trip from a router to a control node.
early_release_timeout: 1s
# The time without progress after which a rollout is stalled. Workers that drain or load get 15 minutes more.
stall_timeout: 15s
# The default of `rollout start --deadline`. A rollout then aborts, unless its first wave has committed or it is a
# rollback. Starting or promoting it again restarts the time, and so can a restart of the leader.
rollout_deadline: 2h
# The share by which each version's loaded slots should exceed its open streams during a rollout.
capacity_slack: 0.15
# The default of `rollout start --max-delay`: the longest predicted wait for which all clients move in one step.
max_delay: 3s
# Where workers hold two versions, a first wave waits for those that still load, to avoid spill.
# It stops waiting once no worker has become ready for this long.
capacity_growth_timeout: 5s
# The defaults of `rollout start --canary` and `--bake`.
canary: 0%
bake: 0s
# The lifetime of a joined worker's or router's certificate, and so how long it can stay off without needing
# a token again. At least 10s.
worker_certificate_lifetime: 2160h

raft:
  heartbeat_interval: 150ms
  # At least 4 heartbeats, and longer than any round trip. Recovery from a restored disk is safe only if all
  # control nodes have the same value.
  election_timeout: 1.5s
  # Applied entries between snapshots.
  snapshot_entry_count: 4096

# A site or a worker beyond one of these limits has a health problem. They affect neither routing nor rollouts.
# A problem needs at least 3 failed requests, or 5 latency samples.
health:
  # Requests with a 5xx status or an error event.
  error_share: 1%
  # Requests with a 4xx status.
  rejection_share: 10%
  first_token_p95: 3s
  # A response's mean time between tokens.
  inter_token_p95: 100ms
  # The share of comparable workers' token rate below which a worker is slow. 0% disables the comparison.
  worker_speed: 70%
