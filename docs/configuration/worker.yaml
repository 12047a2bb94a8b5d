# The `worker` section, with its defaults. A key that is commented out has no fixed default.

# Concurrent streams, over all versions. Match the engine's own limit.
slots: 256
# The versions that may be loaded at once. With 2, the previous version stays loaded, so a rollback loads nothing.
resident_version_limit: 2
# The sum of open streams' bodies and of their output that waits for another site, at least 64MiB.
# API keys share it as they do a router's.
request_memory: 512MiB
# The total file size of the loaded versions. A larger version is not staged. If two do not fit together,
# the worker acts as with resident_version_limit 1.
# memory_limit: 300GB
# The total file size of the versions that are staged or locked in host memory, or that sleeping engines keep there.
# By default, half of the machine's or the cgroup's memory. With 0 the worker uses only its disk. Sleepers come first,
# then the target, the current and the previous version; between rollouts, the previous one precedes the current one.
# host_memory_limit: 512GB
# The versions kept on disk. The current, previous, target and loaded ones are never deleted, and others are deleted
# early if a rollout needs the space. One more stays as a base until the target is downloaded, if twice its size is free.
retained_versions: 3
# The total file size of the versions on disk. Shared data counts once.
# disk_quota: 1TB
# The time between rehashes of all stored versions.
scrub_interval: 24h
# After SIGTERM the worker refuses new streams, and waits this long for open ones. Routers resume the rest elsewhere.
shutdown_timeout: 90s
# Logs the ID of each request that arrives, for an audit of regions.
log_requests: false

engine:
  # Required: openai for a model server, or fake for synthetic tokens. The lab's default is fake.
  # type: openai
  # A started engine serves only after this prompt has yielded a token, or an embedding for a pooling model.
  probe_prompt: One, two, three,
  probe_timeout: 1m
  # The limit on a swap, a reference engine's load, a sleep, a wake or a fingerprint, after which the engine restarts.
  swap_timeout: 5m

  # The time for which a model server with requests may produce no output.
  health:
    # Routers then avoid the worker. A server that fails every probe for this long is restarted.
    stall_timeout: 5s
    # A server that uses no CPU is restarted.
    hang_timeout: 90s
    # A server that uses CPU is restarted. Keep it above the longest prefill.
    busy_timeout: 10m

  openai:
    # Required: the program and its arguments. No shell interprets them. The placeholders are:
    #   {directory}  A link to the verified files. The server must not write there.
    #   {port}       A free port from 11000 to 11999, on which the server must listen at loopback only.
    #   {socket}     In place of {port}: a Unix socket in a directory that only the worker's user can enter.
    #   {model}      Optional: a name that is unique to this start. /v1/models must then list it.
    # command: [vllm, serve, "{directory}", --uds, "{socket}"]
    # Further commands, which a release file selects by name. A running worker adopts new names, and changes to
    # allowed_arguments, within 2 s. A name keeps its first command until the worker restarts.
    # commands: {vllm-0.11: [/opt/vllm-0.11/bin/vllm, serve, "{directory}", --uds, "{socket}"]}
    # The flags that a release file may append, each with a regular expression that must match a whole value,
    # or "" for no value. A wrapper script must pass them on as "$@".
    # allowed_arguments: {--max-model-len: '\d+', --enable-prefix-caching: ""}
    # Added to the worker's environment, with the same placeholders. TZ is UTC, so that a chat template has the same
    # date at every site. Any entry gives a machine that differs by design a profile of its own.
    # environment: [VLLM_NO_USAGE_STATS=1]
    # Returns 200 once the model is loaded.
    health_path: /health
    start_timeout: 15m
    # A streamed response fails after this long without output.
    idle_timeout: 30m
    # The time between SIGTERM and SIGKILL to the server's processes.
    stop_timeout: 10s

  # The fake engine serves all four endpoints in vLLM's format. It repeats one text in every choice, ignores tools and
  # logprobs, and rejects images. Its prompt is role + "\n" + content + "\n" for each message, and a prompt token is
  # 4 bytes. `go doc ./internal/worker/engine/fake` has the formula of its tokens.
  fake:
    # The simulated start of the engine, from the last staged block.
    load_delay: 0s
    # Enables swaps, which take this long. Every file counts as weights, except those that end in
    # .json, .jinja, .txt, .model, .tiktoken, .yaml or .py.
    # swap_delay: 4s
    # Together they enable sleep, and imply resident_version_limit 1.
    # sleep_delay: 4s
    # wake_delay: 4s
    # A reference engine's load of a version. By default 15s, or load_delay if that is less.
    # reference_load_delay: 15s
    # Reads no byte of a version until all are staged, as a real engine does.
    load_after_staging: false
    # Whether streams can resume and migrate, and the share that can.
    resumable: true
    resumable_fraction: 1
    # The length of a response if the request sets none.
    default_max_tokens: 32
    # fixed uses the next five keys, and batched its own.
    timing: fixed
    # The delay after a prefill. It occupies no prefill slot.
    first_token_delay: 50ms
    # Uncached tokens a second for each prompt, including a resumed stream's own tokens. 0 is unlimited.
    prefill_rate: 0
    # The prompts that are prefilled at once, in order of arrival. 0 is unlimited.
    prefill_concurrency: 0
    token_interval: 25ms
    # The capacity of each version's LRU prefix cache.
    prefix_cache_tokens: 0
    # Continuous batching: each step decodes every stream and prefills a chunk of the oldest prompts. Streams share one
    # KV pool with the prefix cache. When it is full, prompts wait and the newest stream is computed again. These values
    # are calculated, not measured, for a dense BF16 model of 70B parameters on eight H100s.
    batched:
      kv_tokens: 1250000
      # The most tokens that one step computes, and the fixed part of its time.
      step_tokens: 8192
      step_delay: 12ms
      # Tokens a second, for output and for the start of a prompt.
      compute_rate: 25000
      # The position at which a prompt token costs twice as much.
      attention_tokens: 54000
      # Context tokens read a second. Each output token reads its stream's context.
      kv_read_rate: 57000000

# How versions are downloaded. Only two or four workers of a site fetch from other sites, so their max_connections and
# max_buffer_size limit the site's rate: with two, to about 2 GB/s at a round trip of 250 ms. For more, raise both,
# or net.ipv4.tcp_wmem and net.ipv4.tcp_rmem. Larger buffers also raise the heap limit of 210 MB, which GOMEMLIMIT replaces.
relay:
  # How far requests to another site run ahead of the round trip, up to 5s. Lower it if transfers delay other traffic
  # on a link with a deep FIFO buffer. Too low a value leaves a link with packet loss partly idle.
  pipeline_duration: 800ms
  # The connections that download at once. Long round trips need more, as does packet loss without BBR.
  max_connections: 256
  # Lowers that number, because each connection buffers one block. By default 128 blocks, and at least 128MiB.
  # max_buffer_size: 512MiB
  # Where blocks travel coded. With between_sites, few workers read the base; use it if disk reads limit a rollout.
  # off suits a network that is faster than the origins encode.
  coding: everywhere
  # The disk space for coded blocks that await forwarding. The cache takes at most half of the spare space,
  # and is dropped when a version needs it.
  coded_cache_size: 8GiB
  # How long the cache outlives its last use.
  coded_cache_timeout: 1m
