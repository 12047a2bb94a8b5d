# The run file of `lab check`, with the planned times. Replace each time and wave count with the
# observed one.
rollouts:
  - {version: v2, epoch: 2, outcome: active, waves: 13, start: 2027-01-08T10:00:00Z, replicated_at: 2027-01-08T10:00:56Z,
     new_bytes: 2GB, minimum_cut: 142.8Mbit, load_time: 30s, expect: {deadline: 195s, min_waves: 2}}
  - {version: v3, epoch: 3, outcome: active, waves: 13, start: 2027-01-08T10:04:00Z,
     expect: {excluded_sites: [site7], baseline: v2, max_baseline_ratio: 1.25, min_waves: 2}}
  - {version: v4, epoch: 4, outcome: rolled_back, start: 2027-01-08T10:10:00Z,
     committed_at: 2027-01-08T10:11:25Z, rolled_back_at: 2027-01-08T10:11:30Z,
     expect: {outcome: rolled_back, max_client_share: 0.02, max_exposure: 30s}}
  - {version: v5, epoch: 6, outcome: active, waves: 13, start: 2027-01-08T10:12:00Z,
     expect: {excluded_sites: [site7], min_waves: 2}}
windows:
  - {name: healthy, from: 2027-01-08T09:59:45Z, to: 2027-01-08T10:04:00Z, max_failed: 0}
  - {name: faulty, from: 2027-01-08T10:04:00Z, to: 2027-01-08T10:08:00Z, max_unserved_fraction: 0.001}
  - {name: isolated-site, from: 2027-01-08T10:13:31Z, to: 2027-01-08T10:14:29Z, sites: [site7], max_served: 0}
outages: [{site: site7, from: 2027-01-08T10:04:10Z, to: 2027-01-08T10:09:40Z}]
isolations: [{site: site7, from: 2027-01-08T10:13:20Z, to: 2027-01-08T10:14:30Z}]
lease_ttl: 10s
final_epochs: {1: v1, 2: v2, 3: v3, 4: v4, 5: v3, 6: v5}  # from `rollout history`
commits: []  # one for each "commit proposed" line of the control nodes' logs
