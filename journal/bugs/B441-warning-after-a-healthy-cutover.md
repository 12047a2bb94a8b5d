# B441: A healthy cutover raises a warning after its last reload

- **Status:** fixed
- **Found by:** independent testing of the warnings during a cutover
- **Tests:** `TestQueueOfACutoverRaisesNoWarningAtTheEndOfItsLastReload` in `internal/health`; `TestStatusAttributesOnlyTheQueueOfTheReloadsToACutover` in `internal/control/leader`
- **Changelog:** The queue of a healthy cutover no longer raises `first_token_slow` or `utilization_high`.
- **Upgrade step:** none
- **Cost:** A slow release that fills every slot raises those warnings up to 73 s after the last reload.

## Symptom

Two sites of six workers at 78-88% utilization reported `first_token_slow`, which advises a rollback, for 4 s, from 20 s after the activation. At about 65% they reported nothing.

## Cause

Those problems are suppressed only while a site has reloading slots. Its queue lasts longer, and its figures cover the last 10 s.

## Fix

The leader follows a queue that exists during reloads, and reports it in `Status.has_cutover_queue` until the routers' figures no longer include it, for at most a minute after the last reload.
Suppressing the problems for the whole rollout would hide a slow release.

## Verification

The first test has equal figures with and without that field. The second checks the field in the queueing model, and that a later overload does not set it.
