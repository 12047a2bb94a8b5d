# B342: A worker accepts an engine that listens on every address

- **Status:** fixed
- **Found by:** a review of 4536d6f7
- **Tests:** `TestServerThatListensOnEveryAddressIsRefused` in `internal/worker/engine/openai`
- **Changelog:** An engine's start fails if it listens on `{port}` at any address but loopback.
- **Upgrade step:** Add `--host 127.0.0.1` to a command with `{port}` that lacks it, before you update the workers.
- **Cost:** none

## Symptom

vLLM without `--host` served anyone who could reach the machine, without a key, a limit or a usage record.

## Cause

The worker asked only whether a socket accepts connections to 127.0.0.1.

## Fix

It lists the port's listeners at every address while the engine starts, and stops the engine at the first that is not loopback. Other ports of the process tree are not judged: PyTorch's rendezvous store always listens on every address.

## Verification

The test fails without the check.
