// Package state is the control group's replicated state machine: the registry,
// leases, the commit gate, cutovers and recovery. It has no I/O and no clock,
// so the same entries give the same state on every member.
//
// Decisions that depend on time, such as an expiry or a scheduled activation,
// are made by package leader and arrive here as entries.
//
// Binaries of different releases apply the same log, so the effect of an entry of
// a released cluster version never changes, and neither does that of any function
// that Apply calls. A new rule depends on State.GetClusterVersion.
//
// # Queued rollouts
//
// At most two versions admit requests, so a third one that is started between waves stages, and commits after the last
// wave.
//
//   - A start of the previous version reverses the waves like an undo. With --stage-only, or with a bake during a
//     rollback, it queues like a third version.
//   - A repeated start or undo before the first wave replaces the options, but revokes no promotion, --urgent,
//     --accept-shedding or --withdraw-sites.
//   - An abort ends the queued rollout. An undo or a failed bake rolls the running one back, and aborts the queued one.
//   - A promotion applies to the running rollout if it has a flag or that bake is overdue. A pause applies to it until
//     its last wave has committed and its bake has passed.
//   - An undo to a third version waits for a rollback that is between its waves, resumes that rollback, and applies its
//     flags to both.
//   - An abort of a rollback that still stages pauses the rollout that it interrupted.
//   - A deadline counts from a rollout's turn, and starts again when it resumes. A rollback has none by default, and
//     none between waves.
package state
