# B18: One version's tokens or error go out under the next epoch's headers

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestEngineErrorKeepsTheLabelAndTheHoldOfItsAttempt` in `internal/router/dispatch`
- **Changelog:** An engine's error, and a failed `/v1/responses` result, carry the epoch and the version that produced them.
- **Upgrade step:** none
- **Cost:** none

## Symptom
An engine failed a request that was open across a cutover, and no other worker had a free slot. The response had v2's body and v1's headers.

## Cause
The router kept the error and admitted the request again for a retry, which replaced its label. It then found no slot, and sent the kept error.

## Fix
The error is kept with the label of its attempt. The same mistake applied to the hold: an error of an epoch that clients might not see yet could leave
under the later admission's permission, so that is kept too.

## Verification
Without the fix, the test's error waits for the later epoch's fence. `requests/engine_error_labelled_with_next_epoch` and its control exit 0.
