# The keys of `lab check --run FILE`, which gives the checker what `lab run` knows by itself. Every key is optional, and
# every value here is an example. Without the file, promises 3 and 4 and the refusals of isolated sites are not verified.
#
# A history is JSON Lines: a header with format_version 3, and then one record for each attempt, with times in Unix
# nanoseconds. A record has the prompt's seeds and an XXH64 hash of the received text, and internal/lab/history defines
# its fields. A line is limited to 64 KiB, and a prompt or an output to 1,048,576 tokens. Version 1 also opens.

# scenario.yaml explains expect, and the limits of a window.
rollouts:
  - {version: v2, epoch: 2, outcome: active, start: 2027-01-08T10:00:00.250Z,
     new_bytes: 2GB, minimum_cut: 143Mbit, load_time: 0s, push_time: 12s, replicated_at: 2027-01-08T10:02:05Z,
     expect: {excluded_sites: [west], max_floor_ratio: 1.25}}
  - {version: v1, epoch: 3, outcome: active, rollback: true, start: 2027-01-08T10:03:00Z, loaded_slots: 90000, waves: 5}
  - {version: v3, epoch: 4, outcome: rolled_back, start: 2027-01-08T10:06:00Z, promoted_at: 2027-01-08T10:06:50Z,
     committed_at: 2027-01-08T10:07:00Z, rolled_back_at: 2027-01-08T10:07:09Z, expect: {outcome: rolled_back}}
windows:
  - {name: rollout, from: 2027-01-08T10:00:00Z, to: 2027-01-08T10:02:10Z, max_unserved_fraction: 0.001}
# Marked on the plots.
events:
  - {time: 2027-01-08T10:01:00Z, label: west loses power}
# A router was paused or died silently, so its streams may stall.
outages:
  - {site: west, from: 2027-01-08T10:01:00Z, to: 2027-01-08T10:02:30Z}
# The site was cut off from the majorities of the control nodes and of the witnesses, so it must refuse after lease_ttl.
isolations:
  - {site: east, from: 2027-01-08T10:04:00Z, to: 2027-01-08T10:04:40Z}
lease_ttl: 10s
# The final `rollout history`, which must have every epoch that was committed or served.
final_epochs: {1: v1, 2: v2, 3: v1, 4: v3, 5: v1}

# Requires --worker-logs DIR, with NAME.log for each worker. The checker reads the lines with "msg":"gate record", which a
# worker logs before it reports a change. Each has incarnation, slots, usually digest, and one of these as its event:
#   started              A new process, which counts for nothing yet
#   verified             Every block of the version is verified.
#   ready, unready       The worker's slots start or stop counting toward the version's gate.
#   reference, returned  The worker starts or stops running a reference engine.
commits:
  - {epoch: 2, wave_index: 0, version: v2, live_sites: [east],
     digest: 7cf971f3e7200000000000000000000000000000000000000000000000000000,
     earliest: 2027-01-08T10:01:58Z, latest: 2027-01-08T10:01:59Z}
