// Package leader is a control node's logic around the state machine of
// package state. It makes the decisions that depend on time: grants, expiries,
// the fence, commits, activation and stalls. Packages history and recovery judge the nodes' records for it. It has no I/O and no goroutines,
// and reads time only from the injected clock.
//
// The caller must:
//
//  1. Give the Coordinator to package consensus as its Application.
//  2. Call every method on the goroutine that consensus uses.
//  3. Let Advance run after Renew and Execute, which only queue their requests.
//  4. Not block in a reply callback or in Options.OnChange.
//  5. Poll ListRevocationSources, without which no recovery ends.
//
// A request has at most 4 MiB, its idempotency key 128 bytes, and the logged part of a renewal 1 KiB. At most 4,096
// requests await a commit. A retried command has its first result while it is among the last 4,096.
//
// # Cutovers
//
// The fence of a wave is one TTL after the proposal of its commit, when every earlier lease has expired. A router
// admits at the old epoch until its earliest estimate of the fence, and holds the new epoch's first bytes until its
// latest one.
//
// An early activation asks all routers to queue new requests, and activates the wave once all have acknowledged. Meanwhile
// a router starts those for which its site has a slot of the new version, and holds their responses.
//
//   - After Config.EarlyReleaseTimeout the routers resume the old epoch. A wave has three attempts, and an
//     acknowledgement counts only for the attempt that it names. A retry needs every router's confirmation of the
//     cancellation within another timeout, so a dead site causes one pause.
//   - If the leader crashes, requests queue until its successor cancels the attempt. With witnesses, routers otherwise
//     finish the wave at the fence. Without them, a router that has no outcome after 3 s refuses those requests. A
//     grant, or a report of a slow control disk, restarts that time.
//   - After two elections during attempts within a minute, waves wait for their fences for a minute.
//
// A leader expires no lease for up to 2 s after its own pause or starvation. A stall is its own view, so its successor
// shows the rollout as staging for Config.StallTimeout again.
//
// # Witnesses
//
// The leader names witnesses once three sites have an undrained router: up to three routers of each site in a fleet of
// three or four sites, two up to eight sites, and otherwise one. Each site has the same weight, which its witnesses
// share, and a majority is over half of the weight. The leader replaces a witness that is drained, removed or silent
// for 3 s, which needs a majority. During a change, every majority must hold in both sets. A
// router asks for an extension after half of its lease, and gets one TTL, at most 10 s.
//
// A wave's commit, a revocation, a drain and a removal are barriers: a witness that has one extends no earlier state.
// The leader seals a barrier once a majority has it. Without a seal, a command is committed but fails after 4 s, and a
// committed wave stays invisible: routers on the leader's side refuse its clients from the fence on.
//
// During a rollout the leader suspends each site that has no grant. The site gets no extension until its next grant or
// the rollout's end, and the gate omits it once that is sealed, which takes up to 11 s.
//
// A router that the operator states to be stopped counts toward seals 10 s later. The statement is refused while
// another router hears from it, and states nothing if the other witnesses are a majority.
//
// If a router is silent during a rollout, the leader asks its site's voters to block it, which takes about 3 s. It
// waits a whole TTL for a site's only router, for one that is only cut off from the control group, and for one TTL
// after a router has started or changed its voters.
//
// # Withdrawals
//
// A site that blocks the gate is withdrawn if the rollout permits it and all of these hold:
//
//   - For 3 s it has reported no more bytes or verified slots. A load that would let it pass gets its forecast time
//     too.
//   - No other site is still staging, and the rollout is not paused, baking or stage-only.
//   - The sites that pass hold half of the fleet's slots, and all open streams need at most 95% of their running slots.
//
// It is readmitted 2 s after the last wave is active, or after an earlier wave if it passes the gate; at an abort, a
// pause or a bake; if the other live sites fall below half of the slots; and if the rollout stalls anyway while they
// are overloaded or the site passes.
//
// # Recovery
//
// After an override or a restore, the group grants no lease until it has waited for:
//
//   - Every registered router, drained or not. All must answer within the same 10 s, which ends their votes as
//     witnesses.
//   - Every worker, and for 10 s, if a router is lost or has restarted since its last lease.
//   - Every control node, if a router is removed, or all routers and workers of a site are lost or have restarted.
//   - Each node's revocations: without limit for the nodes above, and for origins if no router or worker kept running,
//     and otherwise for 5 s. A node that misses that sends its own later.
//   - The longest TTL of the configuration, the state or any record, and at most 11 s for the last extension.
//
// A recovery can wait only for nodes that the surviving state or a reporting router knows.
//
// A drain or a removal during the recovery ends the wait for a node, except for a router that answers. Commands wait
// for the revocations, and those on keys for every router. Package recovery says what the nodes' records restore.
// Two keys with one name both stay valid, and one gets a suffix. Below cluster version 6, a recovery that needs a
// router's registry waits until every running control node is upgraded.
//
// Each cohort then keeps its version, under epochs that continue from the Unix time in seconds. A staging rollout
// aborts, a staging rollback and a bake start again, and remaining waves continue or stay paused. A committed wave
// takes effect unless a node has recorded a later leader that overwrote it. The last 32 rolled-back versions still need
// --force. The cluster version rises to the highest that the reachable control nodes support.
package leader
