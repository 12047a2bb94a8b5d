# B41: `rotate-ca` signs a joined worker's leaked key again, and skips its wait without a quorum

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRotationReplacesTheKeyOfAJoinedWorker`, `TestRunningEphemeralWorkerFollowsARotationWithANewKey` and `TestRotationStepNeedsTheListOfJoinedWorkers` in `test/access`
- **Changelog:** `rotate-ca` gives joined workers new keys, and fails if it cannot check them.
- **Upgrade step:** Upgrade every control node and joined worker before a rotation. If you rotated the authority because a joined worker's key had leaked, remove that worker and rotate again.
- **Cost:** new fields in `Register` and `RegisterNode`; one log entry for each joined worker in a rotation

## Symptom

After the three steps, a copy of a joined worker's key still authenticated. Without a quorum, `switch` exited 0 at once and cut joined workers off.

## Cause

A renewal signed the key of the caller's certificate, whichever issuer had signed that. The command took a failed read of the registry for a registry
without joined workers.

## Fix

The leader signs no key whose certificate is from another issuer, and answers `needs_new_key`. The worker then sends a new public key. The leader
registers it as a replacement of the worker by itself, which keeps the drain and the ephemeral flag, and only while no other process answers at the
registered address. Both keys stay in `tls.key` until the certificate is stored, so a crash or a lost reply leaves a valid pair and a call that can be
repeated. A worker of an earlier release gets no new certificate, and `finish` waits for it and says so.

The steps read the registry with `GetLatestDesiredState`, and fail without a quorum. `--accept-outage` skips the check, for a fleet that has no
control group.

`switch` refuses joined workers below cluster version 5, because an earlier leader signs their old keys. `certificate revoke` had the same stale read, in
its check that the name is no node's.

Whoever holds the leaked key can still ask for the new certificate in the worker's place, as can a clone of its disk. The real worker is then refused,
and `finish` fails for it. The access page therefore says to remove a worker whose key is known to have leaked.

## Verification

The first test fails if the leader signs the old key, if a new key counts as a replacement, and if the worker does not repeat a call whose reply was lost.
Without the fix the second test found the old key, and the third exit status 0. `operator/rotate_ca_keeps_joined_worker_key`,
`operator/rotate_ca_skips_wait_for_joined_workers` and their controls pass.
