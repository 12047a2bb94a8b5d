# B410: A nameserver that does not answer stops every new connection

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestRedialSucceedsAlthoughEachLookupExceedsItsTimeout` in `internal/net/transport`; `TestLookupDoesNotWaitForAnUnansweredQuery` and `TestLatestAddressAppliesUntilANameserverContradictsIt` in `internal/net/resolver`
- **Changelog:** Nodes and commands connect while nameservers are slow or do not answer.
- **Upgrade step:** none
- **Cost:** A lookup that takes over 150 ms sends up to four more sets of queries. The nameservers of resolv.conf must agree.

## Symptom

With the first of two nameservers silent, restarted nodes never reconnected, and `rollout undo` failed.

## Cause

The system's resolver waits 5 s for a nameserver. Dials had 2-5 s, the lookup included, and each one canceled its lookup and started again.

## Fix

All dials of nodes, commands, the S3 client and the load generator go through package `resolver`:

- A lookup asks one more nameserver every 150 ms, and last for IPv4 alone.
- It outlives its dial. Dials use the previous addresses once it has run for 600 ms, or if it fails for any reason but a missing name.
- A command resolves a majority of the control nodes before its timeouts start.

| Rejected option | Why |
| --- | --- |
| Start the connect timeout after the lookup | Over ten callers have timeouts of their own around the dial, and every reconnection would take 5 s. |
| Only a cache | A restarted node and every command start without one. |
| Dial the cached address first | A node that has moved would cost a whole connect timeout. |

## Verification

Without the fix no dial of the first test succeeds. `reports/unanswering_first_nameserver` passes, also with `--router`, `--leader` and `--short-timeout`.
