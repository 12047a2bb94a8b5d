# B522: A connection in TIME_WAIT leaves an engine's port without its filter

- **Status:** fixed
- **Found by:** one failure of [B111](B111-transient-listener.md)'s test on a busy machine
- **Tests:** `TestConnectionOfThePortsEarlierServerDoesNotPreventTheFilter` in `internal/worker/engine/openai`
- **Changelog:** A socket that joins an engine's `{port}` gets no connection, also if another server has used that port in the last minute.
- **Cost:** none

## Symptom

A second listener accepted one of the worker's connections.

## Cause

The worker attaches the filter through a socket with `SO_REUSEPORT`, and reads `EADDRINUSE` as a listener that admits no other. Without `SO_REUSEADDR`, the bind also
fails on a connection in TIME_WAIT whose server had no `SO_REUSEPORT`.

## Fix

The socket has both options, as the engines' own do.

## Verification

The test leaves such a connection on the port, and fails without the option.
