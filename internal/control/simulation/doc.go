// Package simulation runs the production control plane in virtual time: the
// Replica of package consensus, the Coordinator with its state machine, and the
// routers' lease Holder. It models the network, disks, clocks, workers and the
// operator, injects faults, and checks the invariants of [Invariant].
//
// A run is a pure function of its seed. docs/testing.md has the commands.
//
// # One run
//
// The seed chooses 3 or 5 control nodes, 2-5 sites, round trips of up to 250 ms, a TTL of 2-15 s, an extension limit, a
// clock rate error, a load of 0-50% in five cohorts, the workers that hold one version, and a subset of the faults. For
// 60 virtual seconds an operator sends overlapping commands. Faults occur at random times, and right after votes and
// the steps of the protocols. The fleet must then recover and complete one more rollout.
//
// Epoch order is verified at the instants at which a lease's answer changes, not by sampled requests.
//
// # Not simulated
//
//   - Workers and the network are models, the disk is not bbolt, and a write takes no time.
//   - The load is constant, and workers report no reload times. TestMeasureCutovers runs the planner against a queueing
//     model.
//   - No site is removed, and every node runs the same binary.
//   - An operator overrides only as documented: a disk that knows the last wave survives in an undrained site, a
//     drained site of three or more is stopped, and no clock is behind an earlier override.
//
// # Mutations
//
// testdata/mutations.yaml lists edits that each remove one safety rule, with any further guards of that rule.
// TestMutations fails unless a seed then violates an invariant other than liveness, or the unit test that the mutation
// names fails. -rare-mutations searches seeds for the rules that few seeds reach.
package simulation
