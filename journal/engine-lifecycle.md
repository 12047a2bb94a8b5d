# The life cycle of a worker's engines

## Problem

At 4536d6f7 each version had a goroutine that owned its engine, and eight booleans that the reconciler shared with it. First checks, confirmations, audits,
agreements and tie-breaks were branches of that goroutine. They waited by polling every 5 to 100 ms, and a confirmation reported its success as an error. No simulation could
drive any of it. A reference engine holds no version for clients, and a start that outlives its version has none, so neither fitted.

## Options

| Option | Verdict |
| --- | --- |
| Keep a goroutine for each version, and add a reference beside them | Not built. Memory would be counted in three places, and handing a starting engine to another version needs another shared flag. |
| One state machine for each engine | Not built. Which engine swaps to which version, and whether a start fits, are decisions about all engines together. |
| One state machine for the worker, with a list of engines | Chosen: `internal/worker/lifecycle`. A driver performs its seven actions and decides nothing. |

The machine is level-triggered. It evaluates the plan and the table's predicate again in each pass, so a revoked drain, a withdrawn fresh start and a late rejection need no
code of their own. [Sleep](sleeping-engines.md) was added later.

The code did not shrink: with the reference engine it is about 270 lines longer.

## Decisions

- **A swapped engine waits without a timeout.** The leader names the engines that must restart. A timer in each worker would restart half of the fleet at once
  whenever a reference is slow. Without a record of its scope, as under a leader of cluster version 5, a worker starts an engine, so it never depends on an old leader's verdict.
- **The probe and the release's checks precede the wait**, so an engine serves in the same pass in which the table arrives.
- **A wrong answer of an unconfirmed swap waits for the verdict.** At first it was reported at once, so a stale swap that also failed a check blocked a good release
  ([B452](bugs/B452-stale-swap-fails-a-good-release.md)). It still is in a scope with a confirmed swap and no reference, where the wait would cost a start for every bad release.
- **Every swap takes a whole fingerprint.** B26 had rejected that, because it adds a request of eight decode steps to each outage. Without it, an engine with another history than
  the confirming one passed although it was wrong. The fake engine's fingerprint takes no time, so the lab's figures omit this cost.
- **Only the checks are canceled** when a version leaves the plan. A planner that changes its mind during a swap therefore costs nothing.
- **A start is finished and then swapped** ([B320](bugs/B320-cutover-aborts-starts.md)). By itself that returned restarted workers after 35.1 s in place of 60.4-60.7 s
  (`scenarios/cutover/rollback-in-start.yaml`, simulated 60 s starts and 4 s swaps, three runs of each binary at the same time).

## The random test

It runs 1,000 seeds of arbitrary goals, tables, results and crashes against an independent model of the processes. It requires that memory is never exceeded, that no
unconfirmed, rejected or unvalidated engine is offered, that no healthy engine stops without a drain, and that the worker reaches its goal once the faults end.

| Rule removed | Failing seeds |
| --- | --- |
| The check for free memory | 939 |
| The predicate before serving | 417 |
| The ban before a swap | 320 |
| The stop of a rejected swap | 7 |
| The stop of an idle engine that is too large to leave room for a more urgent version | 6 |
| The restart of a reference for a new profile | 3 |

Its first run found that `x, list = list[i], slices.Delete(list, i, i+1)` reads `list[i]` after the deletion, so that the wrong engine, or none, swapped.
