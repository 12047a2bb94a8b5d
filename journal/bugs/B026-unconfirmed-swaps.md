# B26: Clients get a swapped engine's tokens before a fresh start has confirmed the version

- **Status:** fixed
- **Found by:** the sixth audit in journal/promise-audit.md, and independent testing of 141606f
- **Tests:** `TestConfirmationOnVLLMKeepsAStaleSwapFromClients` in `test/engines`; `TestNewReleaseStartsEnginesOnlyWithoutAReferenceAndItsRollbackNone` in `test/worker`; `confirmation_test.go` in `internal/worker`; `TestStaleSwapIsBannedBeforeItServes` in `internal/control/swapcheck`; `confirmation_test.go` in `internal/control/planner`
- **Changelog:** No client gets a swapped engine's tokens until a fresh start has confirmed that version, and a mismatch then stops nothing that serves.
- **Upgrade step:** Upgrade the control nodes and every worker; an older worker still serves unconfirmed swaps.
- **Cost:** Without a reference engine, one swap and one engine start for each new release, and none for a rollback to a confirmed version. A fleet of single-resident workers that cannot spare one for that time stalls until it can; a fleet of one worker restarts for each new release.

## Symptom

An engine that kept a stale derived tensor only after its profile's first check gave 183 wrong responses before the audit's verdict. That verdict
stopped every swapped engine, which refused 40 requests. A rollout during an audit's restart blocked all later audits.

## Cause

The comparison with a fresh start ran after clients had moved. `awaitsVerdict` also let the sample of any version block the checks
of its scope, although its worker would never start that version again.

## Fix

The worker enforces the rule, so it holds under any leader: for a version without a reference in its verdict, it swaps, takes the fingerprint,
restarts, and serves only from the fresh engine. The leader only keeps that to one worker for each scope:

- The planner assigns one single-resident worker, and commits no wave until the verdict. Without a spare worker it stalls with its own reason.
- Workers that hold two versions wait with their idle engine for the worker that the leader selects. After 5 s without a selection, as under an older leader, each confirms by itself.
- A mismatch keeps the references of other versions, and those of the current and the previous version are never evicted.
- An engine that started on an unconfirmed version, which was then aborted, does not swap. It would pass a later confirmation of that version without proving anything.
- One failed attempt may be the machine's, so only a second makes the rollout restart engines.
- The confirmation's duration is left out of the correction of the swap forecasts, which a start's variance would otherwise dominate.

A first version let `--urgent` commit when the confirming worker was ready, half a second before the verdict, and a second engine then restarted.

Not built: comparing every swapped engine's logprobs with the reference. It lengthens each outage by nine steps, and a mismatch
would appear only after half of the fleet has drained.

## Verification

With the rule removed from the worker, the hold from the planner, or the version from `awaitsVerdict`, the respective unit tests fail.

- On vLLM, with a stale copy that appears only at the third version, all 444 responses equaled a fresh start's.
- `engines/interrupted_audit_blocks_next_audit` stops in its set-up, because the default has no audit. Its copy with `serve_unconfirmed_swaps`,
  `interrupted_audit_blocks_next_audit_adapted`, exits 0, as does its control.
- `engines/swap_confirmation_faults` aborts a confirmation, and kills its worker and the leader, under load. It exits 0 with one and with two resident versions, and with two
  of five workers at 141606f. Without the kills, it does so with one worker, and with control nodes and a router at 141606f. Those restart 3 to 5 of 5 engines in place of one.
- The demo passed in 84 s on two cores, and both cases of `scenarios/cutover/confirmation.yaml` passed.
- Of the 25 `confirmed` cases of `scenarios/cutover/faults.yaml`, only `largest-site/load` was run. It passed.
- `scenarios/main-job.yaml` was not run unscaled. It keeps its deadlines, so it reports a miss for each new release that has one. A copy with a tenth of the load,
  half of the bytes and 20 s starts ran to its end with 0 violations and one confirmation for each release, but met only 8 of 15 expectations. It missed all five deadlines,
  the rollback's too (13.8 s), and 17 requests failed in the healthy window and 17% in the faulty one. Every refusal was `no_lease`, and the control leader changed
  repeatedly without a fault. Its 79 nodes shared four cores with other scenarios, which is the likely cause, but no run without the fix was compared.

## Since then

The [reference table](../reference-table.md) has replaced this procedure and the audits. It compares every swapped engine.
