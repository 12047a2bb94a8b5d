# B201: After a key rotation, one user's two crashing bodies make routers refuse the only key

- **Status:** fixed
- **Found by:** independent testing of 70bb032
- **Tests:** `TestKeyThatHasBecomeTheMainOneIsNotRefused` and `TestOneClientCannotGetItsKeyRefused` in `internal/router/suspect`
- **Changelog:** none: the fix of B162 caused it, and no release had it.
- **Upgrade step:** none
- **Cost:** A sender that floods a router raises its own share, and is admitted again.

## Symptom

A new key had all of the traffic. One of its client IDs sent two crashing bodies, and all 480 later requests of other users got `request_quarantined`.

## Cause

Shares came from the last million answers, most of which the revoked key had had. A refused key got no answers, so its share could not rise.

## Fix

Shares come from requests, refused ones included, and halve every 10 s. Answers had been chosen so that a flood could not lift a refusal, but a wrong
refusal of the main key is worse. Only one body of each client ID counts against its key.

## Verification

`api/rotated_key_with_all_traffic_is_refused` passes. Each test fails without its half of the fix.
