# B111: A listener that joins an engine's port briefly can get a request

- **Status:** fixed
- **Found by:** review of the design; see [engine-supervision.md](../engine-supervision.md)
- **Tests:** `TestListenerThatJoinsThePortBrieflyGetsNoConnection` in `internal/worker/engine/openai`
- **Changelog:** On Linux, a socket that joins an engine's `{port}` gets no connection, however briefly it listens.
- **Upgrade step:** none
- **Cost:** none

## Symptom

A second listener on the engine's `{port}` accepted a connection, and closed before the worker's check. The worker used that connection.

## Cause

vLLM and llama-server set `SO_REUSEPORT`, so the kernel spreads connections over all listeners of their user. The worker listed those only after the handshake.

## Fix

Once the engine is ready, the worker joins its group of listeners for an instant, and attaches a filter that selects only the earlier members. The filter
stays with the group, and needs no privilege. Finding each accepted socket among the engine's descriptors would have cost time for every connection.

The check after each handshake remains for macOS, and for an engine that listens on all addresses, against the manual. A process of the worker's own user
that deliberately replaces the filter could also read the worker's key.

## Verification

The test closes a second listener between the handshake and the check, 40 times. Without the filter, that listener accepted a connection.
