# B560: A site whose engines have a backlog refuses other sites' requests beside free slots

- **Status:** fixed
- **Found by:** `TestFleetEqualsTheEngineOnRealServers` on a busy machine, before the release of load in tokens
- **Tests:** `TestSiteThatLongPromptsSaturateSpillsAndRefusesNothing` in `internal/router`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** One more scan of the workers for each offer.

## Symptom

A router without workers answered `no_capacity` to single requests, for seconds after one long prompt, although the other site's engine was idle.

## Cause

A backlog of a second made a site offer no slot. Its own routers then still use those workers as a last resort, but other sites could not.
The answer to a probe also reported that brief shortage, and no announcement ended it, because the announced offer had never changed. An idle link probes every 4 s.

## Fix

An offer also has the slots that only KV memory and the backlog hide, for requests that have no other. An answer that differs from the announced offer is announced.

## Verification

The test covers the last resort. The outdated answer has no test of its own.
