# B68: A rollout sheds a light load

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestOnlyWorkerReloadsIfNoRequestIsRefused` and `TestLightLoadOnWorkersOfTwoSlotsIsNoStall` in `internal/control/leader`
- **Changelog:** A rollout no longer unloads the only worker under a light load if its requests cannot wait for the reload.
- **Upgrade step:** none
- **Cost:** A fleet of one restarting worker waits for up to a minute without requests, or needs `--accept-shedding`. A request that arrives during that restart can still be refused.

## Symptom

On one worker with a 30 s start, 72 of 240 short requests were refused without `--accept-shedding`.

## Cause

Under one open stream on average counted as consent to shed.

## Fix

Such a load always keeps a worker. The only worker reloads if the drain and the load fit the queue, or after a minute without a request.

## Verification

The first test above fails on the code before the fix.
`requests/rollout_sheds_light_load_without_accept_shedding` passes: the rollout stalls, and 221 of 221 requests succeed.
Its control passes.
