# B230: `node drain --timeout` fails beside a router that has long been dead

- **Status:** fixed
- **Found by:** a review of ecccb42
- **Tests:** `TestDrainWaitForAWorkerSkipsADeadRouterWithoutALease` in `test/access`
- **Changelog:** `node drain --wait` does not wait for a router whose lease has already lapsed.
- **Upgrade step:** none
- **Cost:** none

## Symptom

Fourteen seconds after a router was killed, `node drain WORKER --timeout 5s` in its site exited 1: the router "may hold a lease". With the router running, it exited 0 after 2 s.

## Cause

B193's fix asked only the routers themselves, and gave one that did not answer a whole lease TTL from the drain.

## Fix

The leader reports `has_lease` for each router. The command skips a router without a lease if that leader has applied the drain, since any later lease comes with the drain.
The field is absent during a recovery and from an older leader, and the command then waits as before.

## Verification

The test raises the TTL to 10 min once the router's lease has lapsed, so it does not depend on the machine's speed. It fails without the change to the command. B193's test still passes.
