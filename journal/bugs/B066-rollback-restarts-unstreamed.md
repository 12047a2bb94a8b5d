# B66: A rollback restarts healthy unstreamed requests, and then refuses new ones

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRollbackRestartsAnUnstreamedRequestOnlyOnceItIsOverdue` and `TestRolloutRestartsARequestThatIsFarSlowerThanOthers` in `internal/router/dispatch`
- **Changelog:** A rollback lets unstreamed requests of a normal duration finish, and a rollout restarts requests that hang on the version that it replaces.
- **Upgrade step:** none
- **Cost:** by design: a hung unstreamed request leaves a rolled-back version after twice the longest recent response instead of 5 s. A rollout forward restarts a healthy request that is silent for over 15 s and for twice as long as any recent one, unless its size or `max_tokens` explains that.

## Symptom
`rollout undo` restarted 138 healthy requests of 40-50 s at once. No slot came free for 40 s, and 36 new requests got 503.

## Cause
Five seconds without output counted as a hang, which is true of every long unstreamed request. The eviction from draining workers had the same test.

## Fix
One predicate, `isOverdue`, serves both. It compares the silence with twice the longest answer of the last 5-10 minutes, of any version, and with the request's own
prompt and `max_tokens`. It also applies to a version that a rollout forward has replaced (B47), with a floor of 15 s and only once the router has seen eight answers.
A router that has seen no unstreamed response still gives a request without `max_tokens` 5 s on a rolled-back version.

## Verification
Without the fix, the first test's request restarts early, and the second's never. `requests/rollback_restarts_unstreamed_requests_and_refuses_new_ones`,
`rollouts/forward_rollout_keeps_hung_requests` and their controls exit 0.
