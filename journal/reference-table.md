# Confirming swaps during the transfer

## Problem

At 4536d6f7 a weekly release of the main job took 243 s, and its limit is 49 s. For 184 s the fleet waited while one worker swapped and restarted to confirm the swap. That worker
began only after the slowest site had passed the gate, and its loss or hang cost another start or two. Five procedures shared the job: first checks, confirmations, audits, agreements
and tie-breaks. They compared one engine with one start, so an engine with another history passed unchecked.

## Options

| Option | Weekly release | Verdict |
| --- | --- | --- |
| Serve unconfirmed swaps, and audit later | 56-59 s, measured at 141606f | Deleted. It gave wrong answers ([B26](bugs/B026-unconfirmed-swaps.md)). |
| Begin the fresh start at the first copy | About 200 s, calculated | Kept for fleets without a reference. By itself it gains the first copy's lead, about 40 s. |
| A reference engine that is started ahead, and loads each version with the ordinary loader | See below | Chosen. It costs two workers in each scope. |
| Also swap the first round while the reference loads | No gain if the transfer hides the load | Chosen. It gains one drain and one swap when the verdict comes last, as in an urgent fix. |

## Design

**Every load is a vote.** Workers report their latest starts, swaps and reference loads with fingerprints. One job ranks the fingerprints of each scope and version by their evidence, and logs the winner with
two witnesses of each kind. One predicate, `controlapi.JudgeLoad`, tells an engine to serve, wait, restart or stop. The old procedures are now cases of the ranking.

- **A swap counts only beside an independent load**, because all swaps can share one defect. It then decides between two references at no cost. A fresh start as the third would let
  one faulty reference delay a release by 180 s.
- **Two fresh starts outrank everything**, because references and swaps can share process-wide state. One is not enough: a faulty machine could otherwise stop the fleet ([B125](bugs/B125-fresh-starts-never-compared.md)).
- **A worker never decides to confirm.** It swaps and waits, and the job names waiting engines for a restart if no reference is loading. That costs one swap before the start, and removes the
  second selector, the samples and the worker's timers. A restart is named by the ID of the load that it replaces, so it happens once.
- **The role is a field of the registry**, like `joining`, not an assignment. Assignments end with each rollout, and the gate's total already comes from the registry.
  A router of cluster version 5 still counts a reference as verified, so the state machine subtracts it.
- **Reports omit a fingerprint that the table has** with two witnesses. Otherwise each worker would repeat up to 700 bytes for each of its loads.
- **A scope swaps from random weights once.** That amplifies stale state that no tensor holds and that a small release hardly changes. Dropping the check altogether was a mistake
  ([B461](bugs/B461-small-release-hides-stale-state.md)). Until that swap has passed, logprobs must be exactly equal.
- **Old verdicts are not converted into fingerprints**, because they hold only parameter digests, and vLLM's digest has changed. Mismatches become bans. Workers of cluster version 5 keep reading the verdicts.

**Prove, then move.** `planner.ComputePlan` now has two phases. The first holds the confirmation, the retries and the sites' trials, and either ends the plan or lets the queueing model move clients.
The three proofs still select their workers separately, and the preview worker is still chosen in the second phase.

- Two workers swap at the first copies, in different sites. They measure the swap before the first forecast needs it, and a stale swap is banned before a third of the fleet has drained.
- A site that is starting all its engines has nothing to lose, so the first wave does not wait for its trial while the fleet swaps.

## What failed

- The first rule for a cold site was "no loaded engine". It also exempted a site of two workers of which one restarted and the other was on trial, and a fleet that restarts anyway.
  Two existing tests caught it. A site is now cold only if each of its workers needs over twice the fleet's reload.
- Both confirming workers first came from the one site that had the files, so its loss cost a whole start.
- Letting a machine's latest start replace its earlier vote looked natural. In a fleet of two, one corrupt restart would then have ended the agreement that rejects it. Votes only accumulate.
- The checker counted a reference in its site's total, unlike the gate. It now reads the role from the worker's own gate records.

## Simulation

`TestRandomFaults` runs the job against the workers' state machine, with delayed messages, crashes, failovers, a lost table, stale swaps and one corrupt machine. 1,000 seeds pass.
It is separate from the control plane's simulation: it has no Raft and no planner, and its assignments are random.

## Measurements

`scenarios/main-job.yaml`, with default settings and simulated starts, swaps, reference loads and links. One run each, on shared cores that were about 95% busy during the transfers; other scenarios
shared them during the second run. No run broke a promise, and no new request failed. The old figures are those of 4536d6f7's docs, with one router a site and half of the bytes, so they are no alternating comparison.

| Seconds | Target | 4536d6f7 | The table, 12 cores | Also the trials' changes, 16 cores |
| --- | --- | --- | --- | --- |
| First release | 60 | 243 | 63.0 | 62.2 |
| Weekly release | 60 | 243-246 | 63.9 | 66.8 |
| Late rollback | 7 | 7.4-7.7 | 7.9 | 8.0 |
| Urgent fix | 30 | 207 | 48.3 | 27.0 |
| Release with faults | 75 | 263-264 | 132.6 | 72.1 |

The limit of a release is 49.2 s: 45.2 MB of coded blocks at 8 Mbit/s, and one swap. Seconds after the command, in the second run, from the nodes' logs:

| Phase | First release | Weekly release | Urgent fix |
| --- | --- | --- | --- |
| Files verified: first worker; half; 90%; last | 6.0; 51.5; 52.1; 55.6 | 8.4; 53.7; 55.4; 59.7 | 2.9; 13.9; 15.1; 15.4 |
| Verdict | 21.9 | 23.7 | 19.5 |
| The last site's first swap has ended | 61.0 | 65.6 | 25.7 |
| Active | 61.7 | 66.3 | 26.5 |

Until the gate the workers wait for their site's link; their share of computing was not measured. No healthy release started an engine.

**What stands in the way.** In each of the four healthy weekly releases, the last site was the control leader's, 2-4 s after the others. Its link also carries 36 routers' renewals, about 55 a second of 700 bytes
each before headers and Raft. That is 4% or more of the scaled link, and nothing at 10 Gb/s. One drain of 1-2 s and the swap then follow. On 6 sites of 8 workers, with 18 routers, a release took 58.8 s,
its rollback 7.8 s and a fix 29.8 s. A rollback is a drain of 1-3 s, the swap and the commit, and this work does not shorten it. With 5 saturated cores, that fix took 51 s, because decoding got no processor.

**Trials.** The first run showed that the sites' trials, not the confirmation, now set the time of a busy fleet. The three changes below were measured only together.

- A site whose restarting or retired worker already filled its share could not give up another one, so its trial waited up to 43 s. A proof now ignores that balance.
- With a few workers too few, the sites took turns of two reloads each. A shortage of up to 7% for one swap now replaces them. In the queueing model of 11 sites at 76-80% with four restarting
  workers, a rollout takes 7.1-7.4 s in place of 17.4-19.2 s, and its longest wait falls from 3.7-4.4 s to 3.3-4.1 s.
- A site tries as soon as it has the files, if the margin allows. That leaves only the last site's drain after the gate: 5.5 s from the gate to the commit in place of 7.5 s, in the first release.

They exposed that a random peak revoked a failed worker's retry, whose next turn came 4 minutes later.

**Single machines**, one run each. With a site that returned cold 3 s earlier and 90 s starts, a rollout without a transfer took 25.6 s: 15 s for the reference, and one further turn. Without a reference,
the verdict came 187 s after the command although one confirming worker was killed at 170 s.

On vLLM, a corrupt confirming start served for 30 s, because no second machine had voted yet. The old code had repeated a start that contradicts its own swap, and the predicate does so again.

## Alternating runs

6 sites of 8 workers with 40 slots, three routers a site, 118 requests/s (65% of all 48 workers), and a 112 MB fine-tune at 8 Mbit/s. Swaps take a simulated 4 s, reference loads 15 s, and starts 60 s in place of 180 s, to shorten the runs.
Each run had 18 of 32 cores of an AMD EPYC VM; other fleets ran on the rest. No request failed, and no promise was broken.

| Each run | 4536d6f7 | 14234647 |
| --- | --- | --- |
| Release, s (target 60) | 122.2, 121.5, 121.2 | 55.7, 55.7, 56.3 |
| All workers have the files, s | 49.8, 49.8, 49.9 | 50.0, 49.7, 50.0 |
| The generator's p99 send delay, ms | 1.9, 1.5, 1.3 | 1.6, 1.4, 1.7 |
| Mean busy cores, set-up included | 4.1, 3.9, 3.7 | 3.2, 3.2, 2.9 |
| Set-up until the first request, s | 150, 147, 148 | 223, 223, 223 |

The lab's floor is 116.0 s for the raw bytes and 49.3 s for the coded ones, both with one swap. The release takes 1.13-1.14 times the latter, and less than one engine start, so it contains none. The old time contains one.

**The lab's set-up became 75 s longer**, which equals one start and one reference load. Its cause was not examined.

## Faults of a confirmation

One run each, on 4 sites of 6 workers at 65%, with 26 MB at 2 Mbit/s and simulated 4 s swaps, on three cores of an overloaded machine. No request failed, and no promise was broken.
With one reference lost during its load, the release took 58.9 s. A release whose swap is stale took 79.0 s, with 20 s starts.
