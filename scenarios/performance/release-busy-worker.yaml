# busy-worker.yaml with a coded fine-tune, which the worker decodes at 128 MB/s.
# Run it with GOMAXPROCS=1.
format_version: 1
extends: busy-worker.yaml
model:
  bf16: true
  versions: [{name: v1}, {name: v2, from: v1, drift: 1e-3}]
