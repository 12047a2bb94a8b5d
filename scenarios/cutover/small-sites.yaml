# The fleet of main-job.yaml without its transfer. Seven of the sites drain two of their five workers at once.
format_version: 1
extends: base/fleets.yaml
topology: {site_count: 12, workers: 5, slots: 100, routers: 1, settings: {worker: {engine: {fake: {prefill_rate: 23600}}}}}
traffic: {rate: 369.7}
timeline:
  - {name: upgrade, expect: {cutover_deadline: 7s}}
  - {name: undo, expect: {deadline: 7s}}
windows: [{name: all, max_first_token: 5s}]
