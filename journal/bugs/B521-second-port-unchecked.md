# B521: An engine's other ports are not examined

- **Status:** fixed
- **Found by:** a review of [B342](B342-engine-listens-on-every-address.md)'s fix
- **Tests:** `TestSecondPortOnEveryAddressIsRefusedOrReported` in `internal/worker/engine/openai`
- **Changelog:** A worker names each further port on which other machines reach its engine.
- **Cost:** One listing of the machine's listeners for each start.

## Symptom

An engine with `{port}` on loopback could serve a second API on every address, and nothing said so.

## Cause

The worker listed only the listeners of `{port}`.

## Fix

Once the engine is ready, the worker lists every listener of its process tree. The start fails if the port that SGLang derives for gRPC is not on loopback.
Any other such port is logged, and `engine check` prints it. Refusing those would refuse every vLLM, because PyTorch's rendezvous store listens on every address.
A request that tests whether a port is an API was rejected, because NCCL's sockets would get it too.

## Verification

The test fails without the check.
