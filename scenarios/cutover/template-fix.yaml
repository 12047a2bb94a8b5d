# A release changes only the chat template, at 65% load. Engines start in 180 s, so it must swap, and a reference engine must confirm it.
format_version: 1
extends: base/fleets.yaml
topology: {site_count: 6, slots: 32, settings: {worker: {engine: {fake: {prefill_rate: 7560}}}}}
model:
  load_delay: 180s
  versions: [{name: v1, chat_template: "{{ messages }}"}, {name: v2, from: v1, chat_template: "{{ bos_token }}{{ messages }}"}]
traffic: {rate: 118.3}
timeline:
  - {name: upgrade, expect: {deadline: 30s}}
  - {name: undo, expect: {deadline: 15s}}
