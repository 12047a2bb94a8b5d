# Another key's uploads beside ordinary traffic, none of which may fail. The processes'
# peak memory is in metrics/, as process_resident_memory_bytes at the end, or in /proc.
format_version: 1
extends: base/router.yaml
traffic: {rate: 100, mix: [{prompt_tokens: {mean: 200}, output_tokens: {mean: 16}}], clients: {retries: 0}}
windows:
  - {name: spike, max_failed: 0}
  - {name: monitor, group: uploads, max_failed: null, max_token_gap: null}
matrix:
  - - name: stalled
      traffic: {groups: [{name: uploads, key: {}, rate: 200, start: 8s, duration: 1s, behavior: stall_upload}]}
    - name: gzip
      traffic:
        groups:
          - {name: uploads, key: {}, rate: 200, start: 8s, duration: 1s,
             mix: [{prompt_tokens: {mean: 20}, output_tokens: {mean: 400}, padding: 31MiB, gzip: true, distinct: 1}]}
    - name: plain
      traffic:
        groups:
          - {name: uploads, key: {}, rate: 200, start: 8s, duration: 1s,
             mix: [{prompt_tokens: {mean: 20}, output_tokens: {mean: 400}, padding: 31MiB, distinct: 1}]}
