# Kinds of release under site caps, as synthetic BF16 weights. The model is 1/1000 of
# 140 GB and the cap 1/1000 of 10 Gb/s, for a floor of 112 s. A case needs up to 21 GB of disk.
format_version: 1
extends: base/release.yaml
matrix:
  - - name: no-base
      model: {versions: [{name: v1, size: 100KB}, {name: v2}]}
      timeline: [{name: upgrade, expect: {max_wire_ratio: 0.68, max_floor_ratio: 0.73}}]
    - name: fine-tune
      timeline: [{name: upgrade, expect: {max_wire_ratio: 0.41, max_floor_ratio: 0.46}}]
    - name: urgent-fix
      model: {versions: [{name: v1}, {name: v2, from: v1, drift: 1.6e-5, checkpoint: true}]}
      timeline: [{name: upgrade, expect: {max_wire_ratio: 0.09, max_floor_ratio: 0.13}}]
    - name: resharded
      model: {versions: [{name: v1}, {name: v2, from: v1, reshard: true}]}
      timeline: [{name: upgrade, expect: {max_wire_ratio: 0.005, max_floor_ratio: 0.04}}]
    - name: random
      model: {bf16: false, versions: [{name: v1, size: 100KB}, {name: v2}]}
      timeline: [{name: upgrade, expect: {max_wire_ratio: 1.001, max_floor_ratio: 1.10}}]
