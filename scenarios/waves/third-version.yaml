# Workers hold two versions, and v3 follows v2 at once, while 90 s streams of v1 are
# open on every worker. They hold 1,620 slots, and the other streams 2,280.
format_version: 1
extends: base/fleet.yaml
model:
  resident_version_limit: 2
  versions: [{name: v1}, {name: v2}, {name: v3}]
traffic:
  rate: 234
  mix:
    - {weight: 216, prompt_tokens: {mean: 1155, cv: 1, max: 16000}, output_tokens: {mean: 211, cv: 0.8, max: 1800}}
    - {weight: 18, prompt_tokens: {mean: 1155, cv: 1, max: 16000}, output_tokens: {mean: 1800}}
  drain_timeout: 100s
timeline:
  - {name: upgrade, at: 60s}
  - {name: third, at: upgrade.end, rollout: {version: v3}, expect: {deadline: 35s}}
cooldown: 5s
