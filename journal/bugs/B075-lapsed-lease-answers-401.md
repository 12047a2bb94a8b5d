# B75: A router whose lease has lapsed answers a valid key with 401

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestUnknownKeyIsRetryableAfterTheLeaseHasLapsed` in `internal/router`
- **Changelog:** A router without a lease answers an unknown key with 503 `no_lease`, so that a client with a new key tries another site.
- **Upgrade step:** none
- **Cost:** such a router also answers an invalid or revoked key with 503.

## Symptom
A key that was created while a site was cut off got 401 there, which SDKs do not retry.

## Cause
The router asked whether it had ever held a lease, and not whether it held one.

## Fix
It asks for a current lease. For the rest of its last lease, at most one TTL, a router that is cut off still cannot know of a new key.

## Verification
Without the fix, the test gets 401. `requests/router_without_lease_rejects_valid_key` and its control exit 0.
