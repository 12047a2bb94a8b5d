# Runs the step `fault` during staging, at the commit, during the cutover and in a wave.
# The fault outlasts both the lease TTL and the rollout. Then every node must catch
# up, and a rollback must reach every site without a failed request.
format_version: 1
extends: fleet.yaml
timeline:
  - {name: fault, until: hold.end}
  - {name: hold, at: fault.start + 14s, until: upgrade.end}
  - {name: repaired, at: hold.end, until: fault.end}
  - {name: recovery, at: repaired.end, catch_up: {deadline: 45s}}
  - {name: rollback, at: recovery.end + 2s, rollback: {}, expect: {deadline: 20s}}
windows:
  - {name: recovered, from: rollback.start, max_failed: 0}
matrix:
  - - {name: staging, timeline: [{name: fault, at: upgrade.staged(50%)}]}
    - {name: commit, timeline: [{name: fault, at: upgrade.proposed}]}
    - {name: cutover, timeline: [{name: fault, at: upgrade.committed + 50ms}]}
    # One resident version at 60% utilization, with a load of two mean streams, needs waves to delay no request.
    - name: wave
      topology: {slots: 16}
      model: {size: 2MB, load_delay: 3s, resident_version_limit: 1}
      traffic: {rate: 125, client_ids: {fraction: 0.95, plain_key_fraction: 0.3}}
      timeline:
        - {name: upgrade, at: 5s, rollout: {max_delay: 0s}, expect: {min_waves: 2, deadline: 120s}}
        - {name: fault, at: upgrade.wave(2)}
        - {name: rollback, expect: {deadline: 60s}}
