# B44: One key's unread responses escape every memory and stream limit

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestUnreadResponsesCountAgainstTheirKeysMemory`, `TestUnreadResponseCountsAgainstItsKeysStreamLimit` and `TestOnlyResponseOfAKeyMayExceedTheMemoryLimit` in `internal/router`
- **Changelog:** A response that its client has yet to read counts against `request_memory` and `--max-streams`.
- **Upgrade step:** none
- **Cost:** by design: a response that ends with over 32 KiB to send takes a goroutine and two short locks. An unstreamed response of 1 MiB or more becomes a 503 if its key's unread responses fill its share.

## Symptom
A key with `--max-streams 1` read 60 responses of 28 MB slowly. All were accepted, and a router with 256 MiB of `request_memory` grew to 870 MiB.

## Cause
The router released both limits when the engine ended, before it wrote the response into a backlog without a bound.

## Fix
The reservation moves from the request's body to the unsent response, and ends when that is sent or cut, over both HTTP versions and for streams too.
A response counts as an open request until its last 32 KiB, so that a client that has read it can never get 429 for its next request.
A key's only unread response is always accepted, so that a small `request_memory` makes no valid response impossible. Each key can so exceed the limit by one response.

## Verification
The first two tests fail without the fix, in which the further request is served. `api/unread_responses_exceed_router_memory` and its control exit 0.
