# B111: A listener that joins an engine's port briefly can get a request

- **Status:** open
- **Found by:** review of the design; see [engine-supervision.md](../engine-supervision.md)
- **Tests:** `TestConnectionToAListenerThatHasClosedAgainIsRefused` in `internal/worker/engine/openai`
- **Changelog:** none
- **Upgrade step:** none
- **Cost:** none
- **Known issue:** A process of the worker's own user that joins an engine's `{port}`, accepts a connection and closes its listener within a fraction of a millisecond gets that request.

## Symptom

A second listener on the engine's `{port}` accepts a connection, and closes before the worker's check. The worker uses that connection.

## Cause

The worker lists the port's listeners after the handshake. It does not identify the process that has accepted the connection.

## Fix

None. Finding the accepted socket among the engine's descriptors costs time for each connection, which grows with the open streams, and is impossible
for an engine in a container. `SO_REUSEPORT` admits only the worker's own user, who can also read the worker's key. `{socket}` has no such window.

## Verification

The test closes the second listener between the handshake and the check, and is an expected failure.
