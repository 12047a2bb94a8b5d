# The `origin` section, with its defaults. A key that is commented out has no fixed default.

# The total size of the stored versions. Shared data counts once. A push that would exceed it is refused before its upload.
# disk_quota: 2TB
# The time between rehashes of all stored versions. Corrupt blocks are fetched from other nodes.
scrub_interval: 24h
# How long an interrupted push stays resumable. A restart of the origin restarts this time.
incomplete_push_timeout: 24h

# worker.yaml explains these keys. The coded blocks of a push serve the rollout that follows it, so the cache is larger.
relay:
  pipeline_duration: 800ms
  max_connections: 256
  # max_buffer_size: 512MiB
  coding: everywhere
  coded_cache_size: 256GiB
  coded_cache_timeout: 1h
