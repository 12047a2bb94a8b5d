# B84: A restarted router holds first bytes for 8 s, and each resumption postpones the keep-alive

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestRouterThatStartsBeforeAFenceIsReadyOnlyAfterIt` in `internal/router`; `TestResumptionDoesNotPostponeTheKeepAlive` in `internal/router/dispatch`
- **Changelog:** A router that starts during a cutover is ready only once it can answer, and a stream gets its keep-alive after 15 s also while it resumes.
- **Upgrade step:** none
- **Cost:** after a change of leader during a cutover, a restarted router fails `/readyz` for up to one TTL. A client that ignores `/readyz` still waits for that long there.

## Symptom
A router and the leader were killed around a commit. The restarted router passed `/readyz`, and held first bytes for 8 s. A stream that resumed twice was silent for 22 s.

## Cause
A new leader knows only an upper bound of the fence, so it cannot grant the previous epoch, and the fence waits for the lease of the router's earlier process.
The keep-alive was timed from the start of the latest attempt.

## Fix
A router that was never ready fails `/readyz` while it would hold responses, so that load balancers use the others. Granting it the previous epoch would be unsafe:
the earlier leader may have let other routers show the new one. The keep-alive is timed from the client's last output.

## Verification
Both tests fail without the fix. `requests/restarted_router_holds_first_bytes_until_fence`, `requests/resumption_postpones_keep_alive` and their controls exit 0.
