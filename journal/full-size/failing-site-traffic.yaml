# For each generator of site 7. Its cluster file lists one router of that site, and all those of the others.
rate: 500.25
mix: [{prompt_tokens: {mean: 1155, cv: 1, max: 16000}, output_tokens: {mean: 28, cv: 0.8, max: 1800}}]
client_ids: {fraction: 1}
drain_timeout: 15s
clients: {read_interval: 500ms, retries: 2, first_token_timeout: 15s, connect_timeout: 1500ms, health_check_interval: 1s}
