// Package recovery decides what a control group takes from the other nodes after an override or a restore, and
// which nodes it waits for. It has no I/O and no clock; package leader adds the waits that depend on time.
//
// A recovery selects two snapshots whole, and merges only what cannot be undone:
//
//   - The registry is the newest one on any router's disk. The state machine replays its own later commands on it.
//   - The serving state, which is each cohort's version and the open rollouts, is the newest one on any node's disk.
//   - The highest epoch, the longest TTL, the API keys, the revocations and the bound version names are the union of all.
//
// A new field of the registry, a member, a key or a rollout therefore needs no code here.
//
// The caller must:
//
//  1. Use one Collector for each term of leadership, and give it every report that arrives during a recovery.
//  2. Propose nothing while CheckSource fails.
//  3. Call ResolveGroups once no further report is expected.
//  4. Propose each result of NewAdoption and NewLoggedRecord before that of NewFinish.
package recovery
