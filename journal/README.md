# Journal

Each file records one design decision or investigation: the problem, the options with their measurements, and what failed.
An entry describes the code at the time of its writing. [The manual](../README.md#documentation) describes the current product.
Entries name released binaries by commit: 764dad2 is v0.1.0, 23dfd9f v0.2.0, d2754fa v0.3.0, 141606f v0.4.0 and 4536d6f7 v0.5.0.
The pages that they cite are those of that time.

[bugs/](bugs/README.md) has one file for each bug.

## Rollouts and releases

- [weight-swaps](weight-swaps.md): Replacing weights in a running engine, and proving that the result equals a fresh start.
- [cutover-planner](cutover-planner.md): Choosing one step or waves from the predicted delay of requests.
- [waves](waves.md): Cohorts, waves and worker assignments, with the planner that preceded the current one.
- [commit-gate](commit-gate.md): Deciding the 70% gate from fresh reports with little control traffic.
- [bake](bake.md): Judging a new version from a small canary.
- [release-file](release-file.md): Engine settings, checks and previews that belong to a version.
- [reference-table](reference-table.md): Confirming swaps during the transfer, by votes in one table.
- [cutover-queue](cutover-queue.md): The limit of a cutover's queue, where drains departed from it, and what each change gained.
- [cutover-tuning](cutover-tuning.md): Where a rollback and the queue at 85% lost time, measured on whole fleets in virtual time.
- [prefill-load](prefill-load.md): Why a full-size fleet preloaded only 20% of its workers.
- [sleeping-engines](sleeping-engines.md): Keeping a replaced engine asleep, swapping templates, and adopting engine commands.
- [reference-standby](reference-standby.md): Why a reference's worker keeps its serving engine asleep, and not the reverse.
- [preparation](preparation.md): Which workers start a new engine when, why 65% takes three rounds, and the trial of a wake.

## Control group and leases

- [lease-fencing](lease-fencing.md): Changing the epoch at one instant without synchronized clocks.
- [control-recovery](control-recovery.md): Raft members that return with an erased or restored disk.
- [epoch-recovery](epoch-recovery.md): Keeping the epoch order after an override or a restore.
- [whole-registry-recovery](whole-registry-recovery.md): Adopting a router's registry whole, and replaying later commands on it.
- [history-continuity](history-continuity.md): Refusing a control group that has lost its history, and recovering in any phase of a rollout.
- [control-disk](control-disk.md): Keeping leases while control disks are slow.
- [control-starvation](control-starvation.md): Paused leaders, slow router disks, and a failover during an urgent rollout.
- [cluster-version](cluster-version.md): Upgrading control nodes in any order.
- [site-withdrawal](site-withdrawal.md): Committing without a degraded site, and readmitting it.
- [site-reports](site-reports.md): One reporter for each site, deltas, and the leader's work at 6,000 workers.
- [registry-deltas](registry-deltas.md): How the registry reaches routers and workers.
- [witness-leases](witness-leases.md): Serving without the control group, and not waiting for a dead router: the protocol, its models and its implementation.
- [control-outage](control-outage.md): Moving workers without a leader, and why the default TTL stays 10 s.

## Routing

- [routing](routing.md): Prefix affinity and the ejection of slow workers, without a site leader.
- [migration](migration.md): Hiding a migration's prefill, and queueing during a cutover.
- [spill-bytes](spill-bytes.md): The traffic between routers that delays a release just after a cutover.
- [overload](overload.md): Admission control and priorities.
- [hung-requests](hung-requests.md): Requests that hang engines, and releases that never answer.
- [load-balancers](load-balancers.md): What `/readyz` means, and shared connections from a load balancer.
- [dispatch-structure](dispatch-structure.md): Dividing the dispatch package into types with one job.
- [ejection](ejection.md): Ejecting only the workers whose load does not explain their speed.
- [slot-claims](slot-claims.md): Giving each freed slot to one of a site's routers, and draining beside a router that lags.
- [prefix-index](prefix-index.md): Placing requests by a shared prefix index and prefill backlog, and counting load in tokens.
- [regions](regions.md): Keeping a key's requests in one region, and planning each region as a fleet of its own.
- [mesh-and-start](mesh-and-start.md): Two peers in each site, and a fleet that starts at once.

## CPU cost of a request

- [stream-writing](stream-writing.md): Writing tokens to clients.
- [router-cpu](router-cpu.md): The router's HTTP/1.1 server, compared with nginx.
- [http2](http2.md): The router's HTTP/2 server.
- [worker-link](worker-link.md): Framing and failure detection between routers and workers.

## Engines

- [engine-path](engine-path.md): Passing an engine's whole API through, and resuming its streams.
- [parser-replay](parser-replay.md): Resuming reasoning and tool calls on vLLM.
- [engine-supervision](engine-supervision.md): Detecting hung engines, and tracking their ports and processes.
- [worker-engine](worker-engine.md): Verifying weights while an engine loads them.
- [engine-lifecycle](engine-lifecycle.md): The state machine of a worker's engines, and its random test.
- [vllm-reference](vllm-reference.md): vLLM's reference engine, what a fingerprint covers, and later versions of vLLM.
- [real-engine-sleep](real-engine-sleep.md): Measuring a real engine's sleep, swapping its template, and each assumption about later vLLM.

## Transfer and storage

- [relay-distribution](relay-distribution.md): The relay topology and the block size.
- [relay-duties](relay-duties.md): Relay roles on workers that restart or are overloaded.
- [origin-sites](origin-sites.md): Adding the bandwidth of origins in several sites.
- [congestion-control](congestion-control.md): BBR and the number of connections under packet loss.
- [tensor-codec](tensor-codec.md): Lossless compression of tensors and of their differences.
- [coded-transfer](coded-transfer.md): Where blocks are coded, and how nodes agree on a base version.
- [block-hash](block-hash.md): BLAKE3 or SHA-256.
- [worker-intake](worker-intake.md): The CPU cost of a transfer.
- [transfer-memory](transfer-memory.md): The memory use of a transfer.
- [version-store](version-store.md): Turning blocks into durable, verified files.
- [push-checks](push-checks.md): Refusing incomplete models at the push.
- [push-during-rollout](push-during-rollout.md): Staging a version while it uploads, and finding changed files with one hash.
- [memory-staging](memory-staging.md): Staging in shared memory, the origin's coded log, and the time of a release at real rates.
- [transfer-limits](transfer-limits.md): A cold base, a push from a bucket, the extrapolation to 1 TB, real memory limits, and the matrix of storage faults.
- [push-cpu](push-cpu.md): The processor time of a push, the origin's log without a copy in memory, and versions on the disk.

## Operations

- [access](access.md): API keys, credentials, revocations and join tokens.
- [worker-updates](worker-updates.md): Updating all workers, and replacing dead ones.
- [health-and-usage](health-and-usage.md): Health problems, traffic rates and usage records.
- [operator-views](operator-views.md): Bake evidence, a client's version, slow workers and pausing.
- [node-revocation](node-revocation.md): How a removal ends a node's certificates.
- [rollout-timeline](rollout-timeline.md): Explaining a rollout from the nodes' events.
- [kubernetes](kubernetes.md): Dead workers, tokens, the founding state and engines in images.

## Test methods

- [virtual-time-tests](virtual-time-tests.md): Running real nodes in virtual time, and the layout of CI.
- [simulation](simulation.md): Deterministic simulation of the control group, and its mutations.
- [lab-supervisor](lab-supervisor.md): Running a fleet of processes on one machine.
- [load-and-check](load-and-check.md): Checking every response of a large run.
- [fault-suite](fault-suite.md): Every fault in every phase of a rollout, on real processes.
- [peak-load-scenarios](peak-load-scenarios.md): Measuring cutovers and failures at peak load.

## Measurements and reviews

- [full-size](full-size.md): The runs on separate machines, up to 720 workers.
- [lab-hosts](lab-hosts.md): One scenario on several machines, without a channel for commands.
- [measurements](measurements.md): Earlier figures, and details that the performance page omits.
- [measurements-2](measurements-2.md): Figures from v0.3.0 to the development of v0.6.0, with their commits.
- [changes-before-v0.6](changes-before-v0.6.md): The detailed additions and fixes of v0.3.0 and v0.4.0.
- [baseline](baseline.md): The baseline commit, and comparisons with it.
- [peer-comparison](peer-comparison.md): Transfer times compared with aria2.
- [promise-audit](promise-audit.md): Audits of the promises with a separate client and checker.
- [verdicts](verdicts.md): The outcome of every recorded fault, caveat and loosened test.
- [test-review](test-review.md): Whether changed tests are as strict as those that they replaced.
- [structure-review](structure-review.md): Bugs and structural problems found by reading the code.
- [time-table-1](time-table-1.md): Where the time goes on 720 workers at 4536d6f7.
- [six-thousand-workers](six-thousand-workers.md): Where the time goes on 6,000 workers at 1d55f4ca, and what broke first.
- [time-table-2](time-table-2.md): Where the time goes on 720 workers at 633cbcf1.
- [release-time](release-time.md): The bytes and phases that keep a weekly release above its floor.
