# All clients move at once.
format_version: 1
extends: base/65-percent.yaml
timeline:
  - {name: upgrade, expect: {cutover_deadline: 7s}}
  - {name: undo, expect: {deadline: 7s}}
windows: [{name: all, max_first_token: 5s}]
