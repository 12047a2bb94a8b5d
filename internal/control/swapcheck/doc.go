// Package swapcheck is the job that writes the reference table, which says what the engines of each
// scope must compute for each version. controlapi.JudgeLoad is the predicate that reads it.
//
// Each load of a version is a vote for its fingerprint. Fresh starts and reference engines are independent
// loads, and a swap counts only beside one of them. If the votes cannot confirm a swapped engine, or if they
// disagree, the job orders fresh starts. It also selects the workers that run reference engines.
//
// The job has no I/O. It remembers only timers, so a new leader continues from the table and the workers' reports.
// The caller must:
//
//  1. Call Job.ComputeUpdate periodically, with the reports of every reachable worker.
//  2. Propose the result, unless an earlier one is still pending.
//
// # Reference engines
//
// A scope of 10 workers gets one reference engine, and a scope of 20 two, in different sites of at least three workers,
// preferably those of the origins. One counts only after a reference of its scope has equaled a fresh start.
//
//   - The other workers must carry the load with capacity_slack and three standard deviations of random arrivals. The
//     worker returns to service after 30 s without the first, or 3 s without two deviations outside a cutover.
//     For the latter, a rising load counts as it will be once the worker's engine has woken. Neither applies to a
//     worker with under 0.5% of the serving slots of the fleet, or of its region for that region's load.
//   - The second of a scope returns after 10 s in which it would lengthen a cutover by over half a reload, as in a
//     fleet of 36 workers above 75% utilization.
//   - It also returns if its site has no other worker, or meets the gate only with it: after 3 s, or up to 30 s while
//     it loads.
//   - Another worker replaces one that fails to start, is outvoted, or is unreachable for 5 min. After two failures
//     before the first success, or eight in all, the scope confirms by fresh starts, as it does if no reference has
//     answered 1 min after the first swap.
//
// After a small change of the weights, stale state moves the logprobs no more than rounding does. A swapped engine must
// therefore have exactly the accepted logprobs until a swap from random weights has equaled an independent load in its
// scope.
//
// # Disagreements
//
// The first of these kinds of evidence that a fingerprint reaches decides, and an engine that differs from it stops:
//
//  1. Fresh starts on two machines. If two fingerprints have that, as with two CPU models, both serve.
//  2. Independent loads on two machines. If a lone fresh start contradicts them, one more worker restarts to decide.
//  3. An independent load, and a swap on another machine.
//  4. Two equal starts on one of only two workers. Two that differ restart in turn, once each, but never the only
//     undrained one.
//
// With less evidence, or if most starts have fingerprints of their own, started engines serve uncompared. A start that
// contradicts a reference engine, or its own worker's swap, is first repeated once.
//
// A scope never swaps again once swaps on two machines, or on its only one, have differed from the table; a swap from
// random weights has differed or failed on those; or fresh starts have split or proved irreproducible. Workers keep
// these bans in swap-mismatches.json, so a restore does not lose them. Swaps that fail with an error on two machines,
// and succeed on none, are banned for that version only.
package swapcheck
