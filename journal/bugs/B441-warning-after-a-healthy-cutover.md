# B441: A healthy cutover raises a warning after its last reload

- **Status:** open
- **Found by:** independent testing of the warnings during a cutover
- **Tests:** `TestQueueOfACutoverRaisesNoWarningAtTheEndOfItsLastReload` in `internal/health` (expected failure)
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** Above about 80% utilization, the queue of a healthy cutover can raise `first_token_slow` and `utilization_high` for some seconds after its last reload.

## Symptom

Two sites of six workers at 78-88% utilization reported `first_token_slow`, which advises a rollback, for 4 s, from 20 s after the activation. At about 65% they reported nothing.

## Cause

Those problems are suppressed only while a site has reloading slots. Its queue lasts longer, and its figures cover the last 10 s.

## Fix

None was built. The status needs the time since the site's last reload, which the leader does not keep. Suppressing them for the whole rollout would hide a slow release.

## Verification

The test has equal figures before and after the last reload, and expects a problem only after it.
