# The `router` section, with its defaults. A key that is commented out has no fixed default.

# Required: the address of the client API.
# client_listen: ":443"
# PEM files for TLS 1.2 and 1.3. New connections use changed files within a second.
# An ECDSA certificate makes handshakes cheaper than an RSA one.
# client_tls: {certificate: client.crt, key: client.key}
# Permits an address other than loopback without TLS, behind a proxy that terminates TLS.
allow_plaintext: false
# The name that clients send as `model`.
model_name: gulmora
# The key file of a fleet that v0.2.0 installed. It applies only until the control group has imported the keys.
api_keys_file: api-keys.yaml
# How long the router still serves after SIGTERM, while /readyz fails. It must exceed the load balancer's probe interval
# times its failure count. The router then closes each connection once it is idle, and a request can race with that.
# So behind a load balancer that forwards TCP, set it above the length of a stream.
withdrawal_delay: 8s
# The time for open streams to finish after that. The remaining ones end with an error event.
shutdown_timeout: 100s

usage_log:
  enabled: true
  # By default, usage/usage.jsonl in the data directory. Rotated files stay beside it, with the time in their names.
  # A collector may move or delete any of them.
  # file: /var/log/gulmora/usage.jsonl
  # The files of 100 MiB (about 250,000 records) to keep, at least 2. With 0 they stay until the disk has
  # under 512 MiB free, and the newest ten stay even then. Only 0 gives the warning usage_disk_filling.
  file_count: 0

limits:
  # The size of a body, after decompression. At most 48MiB.
  request_size: 32MiB
  # The sum of open requests' bodies and of unread responses, plus 16 KiB for each. Allow the process twice this.
  # It is lowered to a third of the machine's, the cgroup's or ulimit's memory, and sets Go's limit unless GOMEMLIMIT does.
  # One key's bodies of 1 MiB or more can fill half of it at low priority, 2/3 at normal and 4/5 at high, and less while
  # other keys hold memory. Beyond its share a key gets router_overloaded, also for a second large unread response.
  request_memory: 2GiB
  # The tokens of a response. A request with a higher limit is refused, and one without a limit gets this one.
  max_tokens: 131072
  # Client connections, idle ones included. By default, the limit on open files less 1,024.
  # connections: 50000
  # The bytes of a stream that may wait for a slow client, beyond the socket's buffers.
  backlog_size: 256KiB
  # The time to send a request.
  read_timeout: 2m
  # The time for which a client may read nothing. Its response is then aborted.
  write_timeout: 30s
  # The time between a connection's requests.
  idle_timeout: 2m

routing:
  # The requests for each version that may wait for a slot. During a rollout it rises by the same factor as the timeout.
  queue_limit: 2048
  # The time to find a slot for a new request. Once the oldest request has waited a quarter of it, new ones are
  # refused at once unless they have high priority. Raise it, with queue_limit, if short bursts get no_capacity.
  queue_timeout: 750ms
  # Replaces a shorter queue_timeout and resume_timeout during a rollout, and while a tenth of a site's workers
  # restart after a clean shutdown. A cutover is planned so that its delay fits. With 0s, three workers stall
  # from about 55% utilization, or 35% if they restart and requests have no client IDs.
  rollout_queue_timeout: 20s
  # The time to find a slot for an interrupted stream. One that had spilled waits for token_timeout instead,
  # if its own site has its version. A request also fails after four consecutive failed attempts.
  resume_timeout: 5s
  # The time from the start of a streamed attempt to its first token. Set it a little above your longest prefill.
  first_token_timeout: 10m
  # The time without output after which a resumable stream moves to another worker, and any request leaves
  # a draining one. Raise it if long unstreamed requests restart during a rollout.
  token_timeout: 1m
  # The duration of a response.
  stream_timeout: 1h
  # Added to the silence after which a worker or another site's router is avoided (0.6 s) or disconnected (about 1 s).
  # Raise it if healthy machines pause that long. It lengthens the token gap after a real freeze by as much.
  silence_margin: 0s
  # The multiple of the site's median token interval above which a worker is ejected, for 10 s at first and up to
  # 2 min. At most a fifth of a site's workers, or one, are ejected. Raise it for a site with mixed hardware.
  ejection_factor: 2.5
  # Accepted and ignored.
  # affinity_load_factor: 1.25
