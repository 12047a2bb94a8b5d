# Another key's uploads beside ordinary traffic, none of which may fail.
format_version: 1
extends: base/router.yaml
traffic: {rate: 100, mix: [{prompt_tokens: {mean: 200}, output_tokens: {mean: 16}}], clients: {retries: 0}}
windows: [{name: spike, max_failed: 0}]
matrix:
  - - name: stalled
      traffic:
        groups:
          - &monitor {name: monitor, rate: 10, start: 2s, duration: 2s, mix: [{prompt_tokens: {mean: 20}, output_tokens: {mean: 1200}}]}
          - {name: uploads, key: {}, rate: 200, start: 8s, duration: 1s, behavior: stall_upload}
    - name: gzip
      traffic:
        groups:
          - *monitor
          - {name: uploads, key: {}, rate: 200, start: 8s, duration: 1s,
             mix: [{prompt_tokens: {mean: 20}, output_tokens: {mean: 400}, padding: 31MiB, gzip: true, distinct: 1}]}
      windows: [{name: uploads, group: uploads, max_cut: 0}]
    - name: plain
      traffic:
        groups: &plain-groups
          - *monitor
          - {name: uploads, key: {}, rate: 200, start: 8s, duration: 1s,
             mix: [{prompt_tokens: {mean: 20}, output_tokens: {mean: 400}, padding: 31MiB, distinct: 1}]}
      windows: [{name: uploads, group: uploads, max_cut: 0}]
    # Most uploads take longer than the other cases' clients wait.
    - name: plain-long-timeout
      traffic: {clients: {first_token_timeout: 20s}, groups: *plain-groups}
      windows: [{name: uploads, group: uploads, max_cut: 0}]
