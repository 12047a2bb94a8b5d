# Cutovers in which no request may leave its region, and none may fail. Every site is at 65%, or only those of eu and ap are.
format_version: 1
extends: base/fleets.yaml
topology:
  sites: [{name: paris, region: eu}, {name: berlin, region: eu}, {name: ohio, region: us}, {name: tokyo, region: ap}]
  workers: 5
  slots: 32
  settings: {worker: {engine: {fake: {prefill_rate: 7560}}}}
traffic: {rate: 38.9, regional_fraction: 1}
timeline:
  - {name: undo, at: upgrade.active + 60s}
matrix:
  - - name: even
    - name: uneven
      traffic: {rate: 1.9, site_rates: {paris: 9.7, berlin: 9.7, tokyo: 9.7}}
  - - name: one-step
    - name: waves
      model: {swap_delay: null, load_delay: 30s}
      traffic: {client_ids: {fraction: 1}}
    - name: prepared
      model: {swap_delay: null, load_delay: 30s, sleep_delay: 2s, wake_delay: 2s}
