# A spike of TLS clients. One EPYC core completes 2,500 of these requests a second; scale
# the rate and the limits for another. The limits are 80% of that, and 50% at 10x.
format_version: 1
extends: base/router.yaml
topology: {client_tls: true}
traffic: {rate: 800, mix: [{prompt_tokens: {mean: 200}, output_tokens: {mean: 16}}]}
matrix:
  - - {name: http1}
    - {name: http2, traffic: {clients: {http2: true}}}
  - - {name: 1x, timeline: [{name: spike, surge: {factor: 3.125}}]}
    - {name: 2x, timeline: [{name: spike, surge: {factor: 6.25}}], windows: [{name: spike, min_completed_rate: 2000}]}
    - {name: 5x, timeline: [{name: spike, surge: {factor: 15.625}}], windows: [{name: spike, min_completed_rate: 2000}]}
    - {name: 10x, timeline: [{name: spike, surge: {factor: 31.25}}], windows: [{name: spike, min_completed_rate: 1250}]}
