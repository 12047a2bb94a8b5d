# A spike of gzipped 500 kB prompts. One EPYC core completes 200 a second; scale the rate and
# the limits for another. The traffic around the spike is 70% of that, and none may be refused.
format_version: 1
extends: base/router.yaml
traffic: {rate: 140, mix: [{prompt_tokens: {mean: 125000}, output_tokens: {mean: 16}, gzip: true, distinct: 32}]}
matrix:
  - - {name: http1}
    - {name: http2, traffic: {clients: {http2: true}}}
  - - {name: 1x, timeline: [{name: spike, surge: {factor: 1.43}}]}
    - {name: 2x, timeline: [{name: spike, surge: {factor: 2.86}}], windows: [{name: spike, min_completed_rate: 160}]}
    - {name: 5x, timeline: [{name: spike, surge: {factor: 7.14}}], windows: [{name: spike, min_completed_rate: 160}]}
    - {name: 10x, timeline: [{name: spike, surge: {factor: 14.3}}], windows: [{name: spike, min_completed_rate: 100}]}
