// Package dispatch admits requests under the router's lease and runs each as a
// Stream on an upstream: a worker of this site, or a peer, which is a router of
// another site. A stream whose upstream fails resumes on another one, and
// one on a draining worker migrates.
//
// A request flows one way, and so does its response:
//
//	Dispatcher, spillSession → Stream → scheduler → workerPool, peerPool, wait queue → upstream
//	upstream's link → receiver → Stream → response → Sink
//
// The connector, the monitor, the drainer and publishClaims drive those types, which know none of them.
// The decisions that need no I/O are in packages balance, pacing, prefill, prefixindex, retry, spill, suspect and waitqueue.
//
// A stream has no goroutine. Each upstream's receiver buffers tokens in their
// streams and passes those streams to the flusher, which writes once for
// each. Tokens that arrive while a stream waits for the flusher share its write,
// so the cost of a token falls as the router approaches saturation.
//
// The lock order is Stream.mutex, scheduler.mutex, upstream.mutex.
//
// The caller's duties, in order:
//
//  1. Call New before the node serves its port.
//  2. Call Run, and pass each desired state to ApplyDesiredState.
//  3. Call Start for each request.
//  4. Call Drain, then end Run's context.
//
// # Choosing a worker
//
// A worker's load is its streams from all routers. A router counts its own, and every frame from the worker
// carries the total. Its backlog is the uncached bytes of the prompts that have no token yet, again this router's plus those
// that the worker reports. Package prefill converts that into a time, as far as the site's prompts were seen to delay each other.
// The worker also reports its KV memory, and the blocks of its prefix cache, which package prefixindex searches.
//
// A request goes to the worker with a free slot for which balance.ChooseByCost finds the least cost. That worker is
// saturated if its backlog exceeds saturatedBacklog, or it lacks KV memory, by more than its cache saves. A new request then
// prefers a peer, but it neither waits nor fails for an estimate. A site offers no slots that its tokens occupy.
//
// A new worker's weight rises from 10% to 100% in balance.RampDuration. A worker is
// ejected after three slow paces that its load does not explain (see balance.EjectOutliers), and each repeated
// ejection lasts twice as long. One on probation is its site's last choice before spill. A worker that drains a version accepts resumptions. It gets a
// new request only if no worker of the site has the version ready, and no rollout waits for it.
//
// The leader drains the workers with the last names first. Streams that cannot migrate
// therefore go to the first names, in a pool that is as large as their share of the load,
// and other streams to the rest. A pool overflows above 1.25 times the site's utilization, or
// above balance.MaxStartBacklog. Only the engine's adapter knows whether a stream can resume,
// so a worker outside that pool refuses one that cannot, before its prefill.
//
// # Spill
//
// Each peer reports its spare slots for each version. It withholds localReserve from new
// requests, except during a rollout, and offers them nothing without a lease. Reports are
// a round trip old, so the choice is random, weighted by spare slots over the square of the
// round trip. The serving router admits the request, and holds its first token until the fence.
//
// A router that reaches no site with a version sends its requests to a peer that does, which relays them.
//
// The path to a peer has one link, and another for each 32 KiB of prompts in a round
// trip, up to 32. A lost packet then delays few streams, and spill reaches the path's rate
// without BBR. A saturated path keeps one link for each 8 KiB that it delivers in a round trip.
//
//   - A link that queues for over spill.MaxQueueingDelay gets resumptions, but no new requests or migrations.
//   - For 4 s after all links of a path did so, a link gets a new request only once it has begun to send its others.
//   - A request that a link has not begun to send within backlogTimeout returns to the wait queue as a retry.
//   - A spilled stream's worker sends at most spillWindowSize bytes more than the link has written.
//   - Requests leave a silent link after peerSilenceTimeout. If the whole path is silent,
//     streams without a token leave after unresponsiveTimeout.
//
// # Regions
//
// upstream.mayReceive guards the two things that leave a site: requests, and the updates of suspects. It trusts only the region that a peer has
// announced on that connection, and the peer checks each request again. Regional requests have queues of their own. While one waits,
// younger requests without a region may use only the sites of other regions, so that it gets the region's next slot, and delays nobody else.
//
// # Waiting
//
// Each version has its own queues, as does each cohort that waits for a cutover. The latter
// count toward neither Config.QueueLimit nor the delay at which new requests are refused.
// Slots go to resumptions, then retries, then new requests, each by priority and then
// oldest first. Low priority follows all of those, and migrations yield to queued requests.
// A body that an upstream has no memory for waits in a queue of its API key, which delays no other request.
// A request is admitted under the lease again when it leaves the queue. A worker's refusal that
// takes over unresponsiveTimeout counts as a failed attempt, so the request may then wait for Config.ResumeTimeout.
//
// The workers own their slots. A router sends each a claim for the queued requests and the leading drain's streams that it
// could serve, and starts attempts within the credit that it returns. Package slotcredit has the rules.
//
// During a rollout, a request also waits while every worker exceeds balance.MaxStartBacklog,
// for up to half of its timeout, so that it can take a worker that finishes loading later, or one of another site. Peers then
// report their longest wait. A request that has waited 0.5 s and a round trip longer than
// that joins the peer's queue, in order of arrival, for up to spill.TransferTimeout. A short prompt overtakes up to
// maxOvertakeDuration of the queue, but only to a worker that has more free slots than it can prefill.
//
// # Resumption and migration
//
// A checkpoint lets another engine continue from the token IDs of the prompt and the response.
// On vLLM the response's tokens first pass through the engine's parsers again. The worker
// discards those events, and refuses the stream unless their text equals the client's.
//
// A migration hides the target's prefill behind a reserve of tokens (package pacing). It costs
// one prefill, and needs neither a prefix cache nor equal sampling. The reserve covers the
// prefill and its queue, as estimated from recent first tokens, and grows after a late target.
// At 20 tokens/s, each second of coverage takes 0.2 s to build. If the prefill exceeds
// warmUpThreshold and the engines report cached tokens, the target first caches the prompt
// while the stream runs at full speed.
//
// All routers of a site empty the same worker first: the one with the least prefill to repeat.
// A target accepts firstSourceBacklog from that worker, and migrationBacklog from the others. During a rollout, only that worker's streams
// leave a site that has free slots, and the site's first drain also uses the engines of its later ones. Meanwhile
// other sites' migrations precede those, and the queue.
// During a rollout, targets fill in order of name, so that few streams move twice. A site that
// has no slot for a spilled stream asks the ingress router to move it.
//
// # Suspects
//
// Package suspect has the records, and dispatch applies these rules:
//
//   - A crash makes each open request a suspect, unless its body has had several answers, one of them since its last crash.
//   - A stall's suspects are the requests that preceded the unanswered probe, including those whose
//     clients have disconnected. No other copy of them starts for 10 s, nor while two engines are stalled.
//   - A copy without tokens claims its trial a round trip before it starts, so that concurrent claims choose one.
//   - An answer clears a suspect, as do suspect.ClearingTokenCount tokens after a resumption,
//     and the quarantine of another suspect of its crash.
//   - A suspect waits for isolation, youngest first: for an engine on which no other suspect would reach the age of its own crash
//     at the same time. Streams resume at once after their first crash. trialWaitTimeout bounds all waits but those for stalls.
//   - The worker tells whether a crash has one likely cause. Otherwise it quarantines no request, and its suspects wait longer for isolation.
//
// A suspect's other copies wait for up to 30 s, and its retry waits for up to 20 s for isolation, or 25 s after an
// ambiguous second crash. A stall counts as a hang once the engine restarts, or stays silent for 20 s after its
// requests were canceled. A sender is refused if two of its bodies were quarantined within 10 min, and their share of
// the engines is over twice its share of the router's requests.
//
// # Draining workers
//
// A worker that drains a version waits only for requests that make progress:
//
//   - A stream without a first token restarts elsewhere after 5 s, or at once if a rollout waits for the worker and a
//     slot is free.
//   - A silent request is treated as if its worker were lost after Config.TokenTimeout. On a rolled-back version that
//     takes 5 s, or until an unstreamed request is overdue.
//   - So is a resumable stream whose router has fallen 0.5 s behind, if a rollout waits only for such streams.
//
// A request is overdue after twice the router's longest such wait of the last 5-10 min, or twice the time that its size
// needs. On any worker, an overdue request whose client has moved to another version restarts there after 15 s, or 5 s
// after a rollback.
package dispatch
