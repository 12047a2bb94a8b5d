# B162: One client stops the fleet with crashing bodies that differ

- **Status:** fixed
- **Found by:** an earlier review of the quarantine (journal/engine-path.md, "Requests that crash engines")
- **Tests:** `TestSenderOfDifferentCrashingBodiesIsRefusedUnlessItHasMostOfTheTraffic` in `internal/router`; `TestSenderIsRefusedInProportionToItsTrafficAndForOneVersion` in `internal/router/suspect`
- **Changelog:** A client ID or an API key whose different bodies keep crashing engines gets `request_quarantined` for up to 10 minutes.
- **Upgrade step:** none
- **Cost:** That sender's harmless requests are refused too. A key with half of a router's traffic is never refused.

## Symptom

Each of six bodies that differed in one byte crashed two engines. A timestamp in the prompt, or one more message in a conversation, is enough for that.

## Cause

The quarantine knew only bodies.

## Fix

A quarantine now also counts against the key and the client ID that ran its trial. A sender is refused from two bodies on, once its share of the
lost engines is twice its share of the recent requests ([B201](B201-rotated-key-refused.md)). For a client ID that is nearly always four engines.

| Considered | Why not |
| --- | --- |
| Refuse any key after a few quarantines | Most fleets have one key for all users, so a few bad prompts would become a full outage. |
| Count crashes instead of quarantines | Harmless requests are open during most crashes. |

Two cases cannot be prevented. Before the first crash, a crashing body looks like any other, and valid traffic must be able to reach every engine.
And a sender with half of the requests cannot be told from the fleet's main key. `key create --rate` keeps a key below that.

## Verification

Without the fix, the test's small key and its client ID each cost 12 engines instead of 4.
