# Without client IDs all clients move at once. Migration makes that fit at 65%
# utilization if a load is short beside a mean stream.
format_version: 1
extends: base/fleet.yaml
model: {load_delay: 3500ms}
traffic: {client_ids: {fraction: 0}}
timeline:
  - {name: upgrade, expect: {deadline: 10s}}
