# Changes before v0.6.0

These are the lists of additions and fixes that the changelog had for v0.3.0 (d2754fa) and v0.4.0 (141606f), which predate [the bug files](bugs/README.md).

## v0.4.0

### Added

- Workers swap weights inside a running vLLM, after a check against a fresh start. Rollbacks swap too.
- All clients move in one step when the predicted delay allows it, with or without client IDs: `rollout start --max-delay`.
- Streams migrate with pauses of at most 300 ms, or twice their token interval, whatever the prompt's length. On vLLM, reasoning, tool calls and structured output resume and migrate.
- Routers shed work under overload. Keys have `--priority` and `--max-streams`, and `--client-ids` keys accept the body's `safety_identifier` or `user`.
- `rollout pause`, `resume`, `lookup` and `undo --reason`; `quarantine list` and `clear`; `routing.first_token_timeout`.
- `node update` gives all workers a new binary or settings, as many at once as the load allows. A join may take a dead worker's name, and `join --ephemeral` leaves at a clean stop.
- `status` and the dashboard show each version's share of the clients, a bake's evidence, a rollback's cause, and each worker's speed. Usage records have `client`, `worker`, `request_bytes` and `queue_seconds`.
- `model push` takes one file or one object. Pooling models serve `/v1/embeddings`.
- Scenarios have `swap_delay`, `prefill_concurrency`, `resumable_fraction`, `max_delay`, `force`, `cutover_deadline` and `source_ips`. `lab load` generates overload.

### Fixed

- Reinstalled or restored control disks could take clients back to an older epoch. A recovery in any phase of a rollout keeps each client's version, and every revocation.
- After a restore, a router with an empty disk could serve a revoked key for a moment. Restarted routers and workers now also refuse control disks that have lost only a revocation.
- The usage record of a request that is canceled before any output, or is not streamed, has `prompt_tokens` on vLLM and llama-server.
- A bake could pass a version that never answers, or whose streams hang until their clients time out. A release whose requests hang blocked its own rollback.
- A user's epoch could fall when its requests changed keys.
- A request that has no answer after a cutover restarts only in the cases of docs/routing.md, such as a rollback of its version.
- A push could register wrong bytes from an object store that ignored `Range`.
- A resumed stream could exceed the engine's own token limit. `response.failed` reaches the client.
- A request that hangs engines costs two of them, and only that body is refused.
- A router's slow disk no longer lets its lease lapse, and no node counts its own starvation as a peer's silence.
- A worker keeps serving after a release that names an unknown engine, a SIGHUP, or a restart on a read-only disk. No node exits when the reader of its log does.
- Stalled uploads reserved their declared length. A request with both `Content-Length` and chunked encoding now closes its connection.
- The routers of a full site share its slots. A router finds a control group whose nodes were all replaced while it was disconnected.
- Conversations with the same opening keep their prefix caches.
- Checkpoints with one file for each rank, and GGUF tensors of unknown types, travel as differences. `model remove` frees workers' disks, and `model list` counts their copies of old versions.

## v0.3.0

### Added

- The engine's whole API passes through, including tool calls, reasoning and its errors with their status. New endpoints:
  `/v1/responses` (stateless) and `/v1/embeddings`. Request bodies may use gzip.
- Plain-text streams resume on vLLM and llama-server.
- Workers that hold one version cut over at peak load: clients with IDs (`key create --client-ids`) move in
  waves, and streams migrate.
- `rollout start --canary 1% --bake 2m` rolls a bad version back by itself, and then exits with 1. Rollout commands
  show the wave and the time left, and `rollout history` marks the current epoch.
- Safetensors and GGUF weights travel compressed, or as differences from an earlier version, in pushes and rollouts.
  Versions share unchanged data on disk.
- A version may have a release file with engine settings and checks. `rollout preview` serves a staged
  version to the operator.
- Operator credentials have roles. New commands: `certificate revoke`, `certificate list`, `audit`, `node token`,
  `join` and `node wait`. `node drain` and `node remove` take several names, `node drain` has `--wait`, and `node list` shows each
  node's binary.
- `status` and the dashboard list health problems, rates and latencies. Without a quorum, `status` prints a
  diagnosis within seconds, and still exits with 1.
- Usage records, a Grafana dashboard in `deploy/grafana`, and an example load balancer in `deploy/haproxy.cfg`.
- `model push` reads `s3://` URLs, also as its `--base`, and `model generate` writes safetensors.
- `lab load` sends client IDs and HTTP/2. Histories and summaries are at version 2, and `lab check` also reads version 1.
  `lab peer --files` times aria2 on a directory.

### Fixed

- A stopping worker could drop the last frame of a finished stream, and a slow deletion could leave an old version on disk.
- Recovery from an override or a restore reads the workers' disks too, and outlasts every lease TTL that was granted. If a
  router is lost or has restarted, it also waits for every worker: drain a lost site with `site drain`, not router by router.
  If a site's records are lost, it also waits for each control node until that reports, or is removed or in a drained site.
- With one resident version, a fleet's first rollout waits for every site's workers to load. Requests just after it got 503.
- Routers no longer eject a worker because its version is slower than another one in its site.
- A raised `lease_ttl` applies once every router and worker has stored it. A lowered one shortens cutovers.
- A majority of control nodes recovers by itself after process restarts, even if another node stays down.
- A worker deletes files that are not in a version's manifest before its engine starts.
- A restarted worker verifies its files while the engine loads. Origins hold hundreds of versions within the limit of open files, and a
  push past the version limit is refused before it uploads.
- Workers restart an engine that hangs or fails every request, and no longer one that is only busy. A request that crashes two
  engines is refused afterward.
- A new worker enters the 70% gate once it has loaded a version. A long engine load is no longer reported as `stalled`.
- Origins in several sites add their bandwidth, and an empty origin refills from any worker. Connections between sites use BBR.
- `router.routing.silence_margin` tolerates machines that pause for over a second.
- Spill uses several connections, and a request on an overloaded link moves or fails instead of stalling.
- `gulmora status` reports `control_state_lost` if routers have a newer state than the control group.
- A node registers a changed address, site or slot count when it starts. Settings reach nodes as typed.
- A personal `cluster.json` has no API key.
- `install-node` and `join-node` create a `data_dir` outside `/var/lib/gulmora`.

