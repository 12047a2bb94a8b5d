// Package rolling restarts a fleet's workers with a new binary or new settings, as
// many at once as the load allows. The workers report what they run, so repeating an
// update resumes it. Only an EphemeralTracker keeps state.
//
// The scheduler decides and does no I/O. Run feeds it the fleet's status, and runs its commands.
//
//  1. The files are copied to 16 machines at a time, and a new binary must run there.
//  2. One worker restarts, and then a first batch once that worker's engine is starting.
//  3. Once a worker serves again, as many restart as the load allows, while each site keeps half of its slots. Batches
//     are no larger than the fewest engine loads need.
//
// A worker that had failed before, or whose machine is unreachable, is tried but stops nothing. Until some worker
// serves with the new binary and settings, a dead worker that does not start counts as a failure, because an earlier
// run may have stopped it. Only workers that have failed, or are silent for the first 30 s, restart outside the limits.
// No restart begins during a rollout, unless it has stalled before its first wave.
package rolling
