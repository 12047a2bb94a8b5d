# The `traffic` section of a scenario, and the file of `lab load --traffic`, with its defaults.
# A key that is commented out has none.
#
# Arrivals never wait for responses, except a session's later turns, and latency counts from the scheduled arrival,
# across retries. The report's "generator send delay" shows whether the generator kept up. A prompt token is 4 bytes.

# Fixes arrivals, prompts, lengths and a scenario's random targets. 0 draws a new seed, as several generators need.
seed: 0
# Requests a second, divided evenly among the sites that site_rates omits.
rate: 50
# site_rates: {east: 400, west: 100}
# The variation of the gamma-distributed times between arrivals: 0 is periodic, 1 is Poisson, and 13 is very bursty.
arrival_cv: 1.1
# A sine wave, with another phase at each site.
modulation: {amplitude: 0, period: 1m}
# Without a site, a surge applies to all.
# surges: [{site: east, start: 20s, duration: 10s, factor: 3}]

# The classes of requests. Lengths are lognormal, and constant with cv 0.
mix:
  - prompt_tokens: {mean: 1155, cv: 1, max: 16000}
    output_tokens: {mean: 211, cv: 0.8, max: 1800}
    # The class's relative share, 1 by default.
    # weight: 3
    completions_api: false
    unstreamed: false
    gzip: false
    # Spaces after the body's JSON, such as 31MiB.
    padding: 0
    # Draws from this many bodies, each encoded once. With 0, every body is new.
    distinct: 0
    # Each arrival starts an agent's session with one of the applications' system prompts. Each later turn follows the
    # previous response, and adds prompt_tokens to it. turns and think_time are means.
    # session: {turns: 20, think_time: 5s, system_tokens: 12288, applications: {count: 20, zipf_exponent: 1}, max_prompt_tokens: 100000}
    # Each arrival takes the next record of a file in the format of Mooncake's traces (github.com/kvcache-ai/Mooncake):
    # JSON Lines with input_length, output_length and hash_ids, in blocks of 512 tokens. A prefix with 16 or more
    # continuations is a system message. Each site replays `copies` copies from random records. To keep the times between
    # a conversation's turns, set it to the site's rate over the trace's. The path starts at the working directory.
    # trace: {path: conversation_trace.jsonl, copies: 3}

# For each site. A conversation's prompts share a prefix.
conversations: {count: 10000, zipf_exponent: 1}
# The IDs are the same at all sites and generators. Requests with an ID use the cluster file's client_id_api_key,
# except for plain_key_fraction of them.
client_ids: {fraction: 0, plain_key_fraction: 0, count: 100000, zipf_exponent: 1}
# Starts every chat with a system message.
system_prompt: false
# The share of the main traffic to a site with a region that uses the key in regional_api_keys of the cluster file.
regional_fraction: 0
# Requests a second of one more client, which engines reject. No limit counts them.
invalid_rate: 0
# Clients that send one-token requests from site to site without a pause.
probes: 2

# Further clients, with their own connections and figures. They use `clients`, and ignore surges. Without a site the rate
# is spread over all, duration defaults to the rest of the run, and mix to the main one. A scenario creates the key,
# and `lab load` takes --group-key NAME=SECRET. behavior is never_read, or stall_upload, which declares 32 MiB.
# groups:
#   - {name: batch, rate: 900, site: east, start: 20s, key: {priority: low, max_streams: 0}}
#   - {name: stuck, rate: 400, duration: 3s, behavior: never_read}

clients:
  # 100 streams a connection, with prior knowledge for http URLs. An HTTP/1.1 request needs one file descriptor.
  http2: false
  # Requests that go to another site than their conversation's.
  hop_fraction: 0
  # Streams that are closed after a random number of tokens.
  cancel_fraction: 0
  # 0s is none.
  first_token_timeout: 0s
  connect_timeout: 5s
  # No token and no error for this long breaks promise 5.
  stall_timeout: 30s
  # Each goes to another site, and only before the first token.
  retries: 0
  retry_delay: 0s
  # Retries only an attempt that got no response, as at a lost site.
  retry_only_unreachable: false
  # The site of a retry, by default a random one.
  # failover: {east: west}
  # The local address of a site's clients.
  # source_ips: {east: 127.0.0.2}
  # Polls /readyz and withdraws routers, like a geographic load balancer.
  health_check_interval: 0s
  # A pause between reads after the first token, on HTTP/1.1. It saves CPU, but understates token gaps
  # by up to this much, except in every 16th stream.
  read_interval: 0s

# Open streams are canceled this long after the last arrival. One that was silent for 5 s counts as failed.
drain_timeout: 100s
# An arrival beyond this is recorded as failed.
max_open_requests: 100000
