# All clients move at once at 80% utilization, with prefill still at 30%.
format_version: 1
extends: base/fleets.yaml
timeline:
  - {name: upgrade, expect: {cutover_deadline: 7s}}
  - {name: undo, expect: {deadline: 7s}}
windows: [{name: all, max_first_token: 12s}]
matrix:
  - - name: 6-sites
      topology: {site_count: 6, slots: 32, settings: {worker: {engine: {fake: {prefill_rate: 9300}}}}}
      traffic: {rate: 145.6}
    - name: 12-sites
      topology: {site_count: 12, slots: 50, settings: {worker: {engine: {fake: {prefill_rate: 14500}}}}}
      traffic: {rate: 455}
