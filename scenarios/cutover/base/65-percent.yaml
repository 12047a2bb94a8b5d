format_version: 1
extends: fleets.yaml
matrix:
  - - name: 6-sites
      topology: {site_count: 6, slots: 32, settings: {worker: {engine: {fake: {prefill_rate: 7560}}}}}
      traffic: {rate: 118.3}
    - name: 12-sites
      topology: {site_count: 12, slots: 50, settings: {worker: {engine: {fake: {prefill_rate: 11800}}}}}
      traffic: {rate: 369.7}
