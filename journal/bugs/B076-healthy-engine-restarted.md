# B76: Load alone restarts a healthy engine, and EngineCore outlives its reaper

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestStreamBehindLongUnstreamedResponsesRestartsNoEngine` in `internal/worker/engine/health`, `TestProcessGroupEndsWhenTheCallerAndTheReaperAreKilled` in `internal/node/subprocess`
- **Changelog:** A stream that waits behind long unstreamed responses no longer restarts the engine, and an engine's processes end when its worker and its reaper are killed together.
- **Upgrade step:** none
- **Cost:** none

## Symptom

- A stream arrived while unstreamed responses had kept the engine silent for `busy_timeout`, and the engine restarted at once.
- After SIGKILL to a worker and its `gulmora-reaper`, vLLM's EngineCore ran beside the next engine.

## Cause

- Any open stream ended the exemption for unstreamed responses, and the whole silence then counted.
- The parent-death signal reaches only the reaper's direct child.

## Fix

`busy_timeout` has its own stopwatch, which does not run while unstreamed responses explain the silence. A stream without a token does not end that.

The reaper holds a pipe whose ends have `O_ASYNC`, with SIGKILL as the signal and the engine's process group as the owner. The kernel closes the pipe
when the reaper dies, and so kills the group. A recorded group ID could have been reused by the next start, and vLLM's processes overwrite their
environment, so neither identifies the orphans. A descendant that has left the group still needs the reaper, or systemd's control group.

## Verification

Without the fix the first test's engine failed, and the second test's grandchild kept running. `engines/busy_timeout_kills_healthy_engine`,
`engines/engine_core_outlives_worker_and_reaper` and their controls pass.
