// Package planner decides which version each worker holds, and which cohorts
// move in the next wave. It is a pure function of the leader's measurements, and
// keeps no state: after a failover, a fault or an operator's command, the next
// plan starts from what is loaded then.
//
// A plan proves that Incoming loads, and then moves the clients. If engines must start and can sleep, it first prepares them.
//
// # Prepare
//
// All clients stay on Outgoing, which keeps only the margin for random arrivals, because a worker returns to it in one wake.
// The spare workers start Incoming, and return as far as further starts need their turn. The phase ends when the workers
// that need no start have the preferred margin, and one of them has woken, or when no further worker can be prepared.
//
// # Prove
//
// No first wave commits before all of these hold:
//
//   - In each scope whose engines swap, a swap has equaled an independent load. Two workers swap as soon as they have the
//     files. The rest of the first round joins them at the gate, unless they must wait for a fresh start.
//   - After a failure, a retry has succeeded.
//   - A worker of each site has loaded Incoming. If Outgoing cannot spare that many, the sites take turns. A cold site is exempt.
//
// # Move
//
// One queueing model, the projection, predicts the longest wait of a request after a wave:
//
//  1. The forecast projects all remaining waves with the preferred margin. If that
//     delays requests by more than Policy.MaxDelay, it does so with the fallback margin.
//  2. If that exceeds the routers' queue too, the rollout stalls.
//  3. The allocator gives Incoming every worker that Outgoing does not need with that margin.
//  4. All remaining cohorts move if their delay is within its limit, and waiting would not
//     shorten it much. Otherwise those move that Incoming admits without a delay.
//
// After the last wave, Outgoing's workers drain packingLead before their streams fit on the others, beginning with that wave's commit.
// Those that Incoming does not need wait until most of their streams have ended.
//
// So swaps of seconds yield one step, and restarts of minutes yield waves. If the fleet is too full
// for either, one worker reloads at a time, and the version with more slots queues its requests.
//
// Such a step waits for a short queue, unless Incoming has no slots to shorten it.
//
// A forced step replaces a forecast that does not fit, or that protects the requests of a version that hangs: some
// workers reload although Outgoing needs them, and one wave follows. No wave commits before a worker has loaded Incoming.
//
// # Regions
//
// The requests of a regional API key are also a fleet of their own: the same planner runs on the region's workers and that demand.
// It limits the workers that the fleet's plan may take from each version there, cuts each wave to the part that the region can
// take, extends a preparation, and stalls the rollout if no waves fit the region.
//
// # Margins and cohorts
//
// Each version keeps a margin of slots above its streams. A shortage lasts until more
// workers have reloaded, and requests queue meanwhile. To delay none by more than D during a
// shortage of duration T, a version must serve T / (T + D) of its demand. Brief reloads
// therefore need little margin. The preferred margin is the largest of these:
//
//   - minSlackShare, for the slots that migrations hold twice.
//   - deviationCount standard deviations of random arrivals, within half of the idle slots.
//   - Enough workers to keep their prefill within maxPrefillUtilization.
//   - Policy.SlackShare for changes of the load, within maxIdleShareForSlack of the idle slots.
//   - The slots of the largest site whose loss leaves enough for the whole load.
//
// The fallback margin omits the last two, and lets random arrivals use half of the queue timeout.
// A bake, a pause or a stall has no known end, so it adds holdDuration to T for Policy.SlackShare.
//
// Large cohorts move whenever they fit. Small ones move in a shuffled order, because a
// choice by measured demand would underestimate the chosen ones.
//
// # Limits
//
// The queue's limit is 85% of the routers' rollout queue timeout, and falls to 60% between about 400 and 60 open
// streams. If the routers' timeouts are under about 6 s, a plan allows up to 2.5 s more for each reload. If a reload
// takes under 20 s, the last wave may have a delay of 60% of Policy.MaxDelay. A rollback takes the fastest plan within
// the queue's limit.
//
// During a bake or a pause, Incoming takes at most half of the workers unless its own clients need more. A lone worker
// reloads if its requests can wait for that, or after a minute without any. A rollout that stalls repeatedly on its
// load waits up to 4 minutes, or one reload, between attempts.
//
// After three failed loads without a success, in the fleet or in a site, all but one worker return to Outgoing. That
// one retries, as does another every 4 minutes, or from every 30 s if none could be spared.
//
// A rollback needs no trial in sites that have served its version, and --urgent needs one worker of the fleet. With
// --accept-shedding and no idle worker, or if Outgoing hangs, only the sites in which a worker is loading are awaited.
//
// Outgoing is compared with its predecessor's last requests, so an engine that is that much slower at today's load
// counts as a slow version. The open requests of a bad Outgoing look like load, so half of the routers must see one of
// these before the plan ignores them:
//
//   - Most clients have no output for 10 s. The plan then accepts shedding.
//   - It is 2.5 times slower than its predecessor, and fills every slot. Half of the workers reload at once: in a
//     rollback, or once 10% of the requests are refused.
//   - Its tokens are 2.5 times slower, and it has slots left. A rollback that would stall reloads the workers that the
//     faster version needs.
//
// A rollback also accepts shedding while 10% of the requests are refused for lack of slots.
package planner
