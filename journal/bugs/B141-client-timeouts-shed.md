# B141: Clients with a short timeout make a rollout shed

- **Status:** fixed
- **Found by:** independent testing of a225160
- **Tests:** `TestClientsThatCancelDoNotMakeAVersionHung` in `internal/bake`
- **Changelog:** none; the fix of B47 was not released without this one.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Six clients that canceled after 2 s made a healthy version count as hung. A plain `rollout start` at 80% load then refused a quarter of the other requests.

## Cause

The fix of B47 let the requests with or without client IDs decide alone, and counted a cancellation after 1 s.

## Fix

Each of the two groups that has samples must show the hang, and requests without output count only if their median wait is at least 10 s. Each client has one vote, so
many quiet clients that wait that long in vain still outweigh a few busy ones.

## Verification

The test has the six clients, with and without others, and with a short and a long timeout. It fails without either of the two rules.
`rollouts/client_timeouts_make_rollout_shed` passes: the rollout stalls, and no stream is refused. Its control was not run.
