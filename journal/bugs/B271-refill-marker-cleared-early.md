# B271: A restarted origin that lacks an unregistered version is ready while its peer is silent

- **Status:** fixed
- **Found by:** independent testing of 7b112ea
- **Tests:** `TestRestartedOriginOfARecoveredFleetWaitsForASilentPeer` and `TestRefillMarkerRemainsUntilTheRegisteredVersionsAreComplete` in `internal/origin`
- **Changelog:** In a fleet that has had an override or a restore, a restarted origin is not ready until every other origin has answered, whatever its disk holds.
- **Upgrade step:** none
- **Cost:** In such a fleet, an origin that restarts while another is down stays unready until that one returns or is removed, which needs `--accept-outage` if no origin is ready. It still accepts pushes and seeds rollouts.

## Symptom

An origin's link was cut during its refill. A restore then lost a registration, and the origin restarted. It was ready with none of that version, and the replacement of its peer lost the push.

## Cause

B225's marker was deleted after the first round of answers, before the registered versions had arrived. More generally, B221 and B225 took only an empty disk to lack versions. So does an older copy of a disk, or one that missed a push.

## Fix

After a recovery, every start waits for silent peers. Only a peer of an earlier release, which refuses the call, is still skipped by an origin that kept its disk, or no upgrade could begin. The marker remains until the origin is ready.

## Verification

Both tests fail without the fix. The first script waits for the marker to vanish, and now stops in its set-up. An adapted copy, `B271_cut_during_refill`, fails at 7b112ea and passes with the fix.
