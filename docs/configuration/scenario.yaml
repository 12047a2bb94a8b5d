# The keys of a scenario, which `lab run` executes. `lab up --config` takes those under topology.
# Values outside timeline and windows are defaults, and a key that is commented out has none.
#
# A topology has at most 64 sites, 9 control nodes and 8,192 nodes. A file has at most 1,000 cases,
# steps, windows and versions, and extends nests 8 deep.
format_version: 1
# An example. The default is the file's name.
name: drill
# Starts from another scenario. Mappings merge key by key, steps and windows merge by name,
# other lists are replaced, and null removes an until or a limit.
# extends: drill.yaml
# A list of dimensions, each a list of named partial scenarios that merge in the same way. The file has one case for each
# combination, including the dimensions of the files that it extends. A case's name is like FILE/commit/pause.
# matrix:
#   - - {name: staging, timeline: [{name: outage, at: upgrade.staged(30%)}]}
#     - {name: commit, timeline: [{name: outage, at: upgrade.proposed}]}
#   - - {name: crash}
#     - {name: pause, timeline: [{name: outage, fault: {kind: pause}}]}
# The time between the end of the last step and the end of the arrivals.
cooldown: 2s
# Limits the setup and, separately, the timeline.
timeout: 10m

# Sites are named site1, site2 and so on, and nodes control1, origin1, SITE-router1 and SITE-worker1.
topology:
  site_count: 3
  # For each site, and slots for each worker.
  workers: 4
  routers: 2
  slots: 256
  # Replaces site_count. Only name is required.
  # sites:
  #   - {name: oslo, region: eu, workers: 2, routers: 1, slots: 128, bandwidth: 80Mbit, machine_bandwidth: 50Mbit}
  #   - {name: lima, worker_slots: [256, 128, 64]}
  # Control nodes, assigned to the sites in order. control_sites replaces it.
  controls: 5
  # control_sites: [oslo, oslo, lima]
  # By default the first site, twice.
  # origin_sites: [oslo, lima]
  # The site whose links the operator's commands and pushes use. Without it they cross no link.
  # operator_site: oslo
  # Gives the routers an RSA-2048 certificate, client-tls.crt in the lab's directory.
  client_tls: false
  # Cores that each router has to itself, on Linux. Run such cases one at a time.
  router_cores: 0
  # lease_ttl: 10s
  # Any keys of each role's section.
  # settings: {worker: {engine: {fake: {token_interval: 50ms}}}}
  network:
    # Sites lie on a ring. These are the round trips between adjacent sites, and between opposite ones.
    min_round_trip: 80ms
    max_round_trip: 250ms
    # round_trips: {oslo: {lima: 210ms}}
    # The largest random addition to a round trip.
    jitter: 0s
    # Each cap applies to each direction. This one is on all of a site's wide-area traffic.
    # site_bandwidth: 100Mbit
    # On each directed pair of sites, and on single pairs.
    # link_bandwidth: 25MB/s
    # link_bandwidths: {oslo: {lima: 10Mbit}}
    # On each node's traffic with other nodes, also inside its site, and the same for two roles.
    # machine_bandwidth: 1Gbit
    # router_bandwidth: 1Gbit
    # origin_bandwidth: 1Gbit

model:
  size: 16MB
  chunk_size: 64MB
  # block_size: 32KiB
  # Safetensors with realistic weights, instead of random bytes.
  bf16: false
  # All are pushed, and the first is activated. Every run generates new bytes. A version may have its own size, or derive from another:
  #   {name: v3, from: v2, changed: 0.1}
  #   {name: v3, from: v2, drift: 1.6e-5, checkpoint: true, reshard: false}  (with bf16, as in `model generate`)
  #   {name: v3, from: v2, chat_template: "the content of chat_template.jinja"}
  #   {name: v3, defect: crash}
  # Outside a scenario, write the defect into a file named gulmora-fake-defect. These pass the worker's probe, and need a bake:
  #   reject_system_prompt  400 for a chat with a system message
  #   error                 500 for every request
  #   crash                 The engine ends at its first request.
  #   hang                  No response
  #   slow                  Prefill and decoding take 5 times as long.
  # Workers find these by themselves:
  #   reject_chat           400 for every chat, as with a broken template
  #   fixed_template        The engine cannot swap its chat template.
  #   start_failure         Every start fails at its end.
  #   stale_swap            Wrong tokens after a swap, with a right digest of the parameters
  #   corrupt_wake          The same after a wake
  #   sleep_frees_nothing   A sleep succeeds, but keeps the device's memory.
  #   wake_out_of_memory    Every wake fails.
  versions: [{name: v1}, {name: v2}]
  # These set the workers' keys of the same names. With swap_delay, the timeline starts once the reference engines are ready.
  load_delay: 0s
  # swap_delay: 4s
  # sleep_delay: 4s
  # wake_delay: 4s
  # disk_quota: 100MB
  # retained_versions: 3
  # resident_version_limit: 1

# traffic.yaml has the keys.
traffic: {}

# Steps run concurrently. Each has a name, starts at a trigger (0s by default), and has at most one action.
#
# A trigger is a time (5s), an event of a step (upgrade.committed), or an event plus a delay (outage.end + 2s).
# Every step has the events start and end. A rollout or a rollback also has:
#   staged(40%)  The workers together hold that share of the version's bytes, reused ones included.
#   replicated   Every worker without an active fault has verified the version.
#   stalled      The rollout first reports a stall.
#   promotable   A stage_only rollout first waits for `rollout promote`.
#   proposed     The leader proposes the first commit.
#   committed    That commit has applied, and the cutover begins.
#   releasing    The leader proposes early activation.
#   wave(2)      The leader proposes that wave, counted from 1.
#   moved(40%)   That share of the traffic is admitted at the new epoch.
#   baking       The first wave is active, and its bake has started.
#   active       Every client has moved, and the bake has passed.
#   aborted      The rollout is aborted or rolled back.
#
# targets lists nodes, sites, earlier fault steps (for the same nodes) and these keywords, and defaults to all nodes.
# role keeps the nodes of one role, and count or fraction draws from the rest at random.
#   leader, followers, leader_site  The control leader, the other control nodes, and the leader's site
#   busiest_sender                  The node of role that has sent the most wide-area bytes since the latest rollout started
#   busiest_site                    The same for the sites without an origin
#   reference_workers               The workers that run a reference engine
# In any list of sites, the name of a fault step stands for the sites of its targets.
#
# A fault has a kind, with the parameters in parentheses:
#   crash (disk)                SIGKILL. The node starts again when the step ends. `disk: erased` empties its data
#                               directory, and `disk: restored` puts back its last snapshot.
#   silent_crash (disk)         The same, but peers see no reset until the node returns.
#   shutdown (disk)             SIGTERM. The step also waits for the node to exit.
#   pause                       SIGSTOP, and then SIGCONT
#   partition (peers, direction)  Silently stops traffic between the targets' sites and peers, by default all other
#                               sites. direction is outbound or inbound, and by default both.
#   slow_link (bandwidth, delay, peers, direction)  Caps each of those links, or adds a one-way delay.
#   disconnect                  Silently stops a node's traffic with all other nodes.
#   slow_machine (factor, bandwidth)  Runs the process for one time slice in factor, or caps its traffic.
#   slow_engine (factor)        Slows a worker's tokens. Its health probes still pass.
#   clock_step (offset)         Steps the wall clock, and steps it back at the end.
#   clock_drift (rate)          0.001 gains 1 ms a second, which is the most that the promises assume.
# These act on the version stores of workers and origins, and the first two also on control nodes:
#   slow_disk (bandwidth, delay)  Caps reads and writes, or delays each fsync.
#   full_disk                   Writes fail with ENOSPC. A control node exits, and starts again when the fault ends.
#   failing_sync                fsync fails with EIO.
#   slow_write_back (bandwidth)  Charges written bytes at their fsync, as a page cache does.
#   cold_cache (bandwidth)      Charges the first read of bytes that were not written since the fault began.
#   full_memory                 Allocations for a version's copy in memory fail.
#   corrupt_writes              Each write silently stores a wrong byte, so the node relays wrong blocks over valid TLS.
# These are single events, and take no `for`:
#   reset_connections           Resets a node's connections with other nodes.
#   corrupt_packets             Inverts a byte in the next segment that a node sends.
#   corrupt_files (version)     Changes 8 stored blocks, on the disk and in memory.
#   snapshot_disk               Copies the data directory, for `disk: restored`.
# Where only 127.0.0.1 exists, as on macOS, machine caps and faults act only on the connections that a node accepts.
timeline:
  # `rollout start`. The step ends when each required site has served the epoch, at an abort, or after its automatic rollback.
  # Further keys: {canary: 1%, bake: 2m, max_delay: 3s, urgent: true, force: true, stage_only: true,
  # accept_shedding: true, withdraw_sites: true, bandwidth: 10Mbit, abort_after: 1m}
  - name: upgrade
    at: 5s
    rollout: {version: v2}
    # A rollout's time runs from its command until each required site has returned a token at the new epoch from its
    # own worker, and the last request that got a lower epoch was sent. Its floor is the new bytes over the minimum cut
    # from all origins to a worker of a required site, plus load_delay. Only a fault of an origin raises the floor.
    expect:
      # active, aborted, stalled, rolled_back, or either for active or aborted.
      outcome: active
      # The sites that must serve the epoch, by default all.
      excluded_sites: [outage]
      # required_sites: [site1]
      # Limits on the time, and on its part after every healthy worker has the version.
      deadline: 60s
      # max_floor_ratio: 1.25
      # cutover_deadline: 10s
      # The limit on its part after the command `rollout promote`.
      # promotion_deadline: 12s
      # A version that the run rolled out earlier, and the limit on the ratio of the two times.
      # baseline: v1
      # max_baseline_ratio: 1.25
      # The coded bytes that the median site took in, over the new bytes.
      # max_wire_ratio: 0.45
      # min_waves: 2
      # For rolled_back: the time from the first commit until the rollback is active, and the share of the client IDs
      # with a request in that time that got the epoch, had a failed attempt, or waited 5 s for a first token.
      # max_exposure: 30s
      # max_client_share: 0.02
      # For a rollback: the time until its epoch has as large a share of the requests as the slots that still had the
      # version can carry with 15% slack. The share is sampled over 1 s, within two standard errors.
      # return_deadline: 5s
  # A fault or a surge lasts `for` a duration, `until` a trigger, or to the end of the run.
  - {name: outage, at: upgrade.staged(40%), until: upgrade.end, targets: [site3], fault: {kind: crash}}
  - {name: failover, at: outage.start, for: 10s, targets: [site1], surge: {factor: 3}}
  # With every, it repeats, and chooses its targets again each time.
  - {name: restarts, every: 5s, for: 2s, until: upgrade.end, role: worker, fraction: 0.01, fault: {kind: crash}}
  # Waits until the targets are ready, their workers have the current version, and their sites have served it.
  - {name: recovery, at: outage.end, catch_up: {deadline: 60s}}
  # `rollout undo`, with the keys of rollout. version is optional.
  - {name: undo, at: recovery.end, rollback: {}}
  # Any gulmora command, which must succeed.
  - {name: drain, at: undo.end, command: [site, drain, site3]}
  # A step without an action names an instant. This one ends when both steps have.
  - {name: both, at: failover.end, until: drain.end}
  # `rollout abort`. It may lose against the commit, but its reply must match the rollout's outcome.
  # - {name: race, at: upgrade.proposed, abort: upgrade}

# Limits on the requests between two triggers, which may subtract time, and default to the whole run.
#
# A request is unserved if no attempt returned a token, and cut if it failed after one. Unserved requests and first
# tokens belong to the window of the arrival, and the rest to that in which they happened. Probes count as attempts, but
# not as requests. A limit without attempts or samples is missed. Edges are rounded to 100 ms, or 1 s with summaries,
# and percentiles are at most 2% above the exact value.
windows:
  - {name: steady, to: upgrade.start}
  - name: cutover
    from: upgrade.committed - 5s
    to: upgrade.committed + 5s
    # Selects requests by the site that the client chose, and attempts by the site that received them.
    excluded_sites: [outage]
    # sites: [site1]
    # One of the traffic's groups. Without it, a window has only the main traffic.
    # group: batch
    # Unserved plus cut requests, and each of those alone.
    max_failed_fraction: 0.01
    # max_failed: 0
    # max_unserved_fraction: 0.001
    # max_cut: 0
    # Failed attempts, and admitted ones.
    # max_failed_attempts: 0
    # max_served: 0
    # max_first_token_p99: 2s
    # max_first_token: 10s
    # The longest time from a token to the next one, or to the end of its stream.
    # max_token_gap: 300ms
    # The time from sending to a 429 or 503.
    # max_refusal_p99: 1s
    # The share that the receiving site served, and completed requests a second.
    # min_local_fraction: 0.9
    # min_completed_rate: 100
    # The window to which the next three keys are relative.
    baseline: steady
    # The p99 first token, of all or of spilled requests, minus the baseline's.
    max_p99_increase: 5s
    # max_spilled_p99_increase: 100ms
    # The slowest first token minus the baseline's median.
    # max_first_token_delay: 5s
