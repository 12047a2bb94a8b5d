# B45: Copies of a known suspect run at once

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestCopyDoesNotJoinALongTrial` in `internal/router/dispatch`; `TestConcurrentClaimsStartOneTrialWhichLastsWhileItIsRenewed` in `internal/router/suspect`
- **Changelog:** The fleet runs one copy of a suspect body at a time, however long that copy takes.
- **Upgrade step:** none
- **Cost:** by design: in a fleet with several routers, a suspect without tokens starts one round trip and 100 ms later.

## Symptom
A body that crashed its engine after 22 s crashed four engines, although every router knew of its first crash.

## Cause
A trial expired after 10 s, so that a failed router could not hold it, and a running one was never renewed.

## Fix
The router renews a running trial every 2 s. Copies at several routers could also start at the same instant, when a trial ended or expired. A copy now
announces a random claim, waits for the others' claims, and starts only if its own is the lowest. Routers that cannot reach each other still run one copy each.

## Verification
Without the renewal, the second copy in the test starts. `api/suspect_copies_run_concurrently` and its control exit 0, with two crashed engines.
