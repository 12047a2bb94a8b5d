# For the generator beside each router of sites 1-6. Its cluster file lists no other router.
rate: 729.53
mix: [{prompt_tokens: {mean: 1155, cv: 1, max: 16000}, output_tokens: {mean: 240, cv: 0.8, max: 1800}}]
client_ids: {fraction: 1}
probes: 0
drain_timeout: 15s
clients: {read_interval: 500ms}
