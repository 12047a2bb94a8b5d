# B146: `rotate-ca` cuts off a stopped ephemeral worker

- **Status:** fixed
- **Found by:** independent testing of e3690c9
- **Tests:** `TestEphemeralWorkerThatMissesARotationSaysWhyAndJoinsAgain` in `test/access`
- **Changelog:** Each step of `rotate-ca` names the stopped ephemeral workers, and a node that has missed a step logs the cause and what to do.
- **Upgrade step:** none
- **Cost:** An ephemeral worker that stays stopped through a rotation must join again. Without a control group, `rotate-ca prepare` takes 5 s.

## Symptom

Every step exited 0 and named nothing. At its next start the worker logged "the control group is unavailable", and never registered.

## Cause

The steps wait for the joined workers in the registry, which a stopped ephemeral worker has left. A refused certificate counted as an unreachable control node.

## Fix

Every step names the stopped workers. That includes `prepare`, after which one can still be started in time. A node whose registration fails in the TLS
handshake, on either side, logs an error that names the rotation, and says to join again or to install its files.

No fix can let such a worker return by itself: its only proof of identity is a key that the rotation exists to end (B41). The expected failure that
asked for this is therefore gone. A refusal until each is started or removed was not built: under an autoscaler most never return, and more leave between the steps.

## Verification

The test has a worker that missed every step and one that missed the last two. Without the fix it waited in vain for the log line.
`operator/rotate_ca_cuts_off_stopped_ephemeral_worker` and its control passed with the first part, the names.
