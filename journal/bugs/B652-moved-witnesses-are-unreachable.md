# B652: Witnesses that move during a control outage are unreachable

- **Status:** fixed
- **Found by:** a test on real processes
- **Tests:** `TestWitnessesThatMoveDuringAControlOutageKeepExtendingLeases` in `test/access`; `TestPeerAddressesPreferCallersAndExpire` in `internal/lease/keeper`
- **Changelog:** none, because no release has the bug
- **Upgrade step:** none
- **Cost:** A witness's response has the addresses of the routers that have moved.

## Symptom

Three sites had one joined router each, and every control node was killed. Two routers then returned at new addresses, one after the other, as pods do. The second, and the third which had never stopped,
answered 503 `no_lease` until the control group returned.

## Cause

Routers called witnesses at their registered addresses, and only the control group changes the registry.

## Fix

A call has its sender's configured address. A router uses that for 20 s, and reports it in its responses if the registry has another, so that two routers that have both moved find each other.
Each connection verifies its peer's name, so a wrong address can only lose a call. Spill and `gulmora status` still use the registered address until the control group returns.
A router that restarts knows only the registered addresses, so one router must keep its own: on real processes, the last of three to move got no lease.

## Verification

The process test fails without the fix.
