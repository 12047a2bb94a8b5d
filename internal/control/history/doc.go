// Package history detects that a control group has lost entries which routers or workers have seen, and decides which routers
// still get a lease. It has no I/O and no clock.
//
// A desired state has a lineage: the group's random ID, and the ID and start time of the last 32 leader processes that
// changed it. A node accepts a state if the lineage contains its own last state and the epoch has not fallen, or if a
// recovery of the same group has since committed only higher epochs. Of two lineages that branch at one entry, a
// recovery takes the one whose leader started first.
//
//   - If a node of this group refuses, or a majority of another group's nodes does, the group refuses commands, joins
//     and backups, and gives no restarted router a lease. It accepts an override or a restore.
//   - If the nodes that refuse have missed a recovery, or seen one that did not end, the group keeps running and
//     accepts only an override.
//   - A minority with another group's records is reported, and a recovery ignores it.
//
// No wave commits while a site that refuses is undrained. If it has stored a wave that the log has lost, no router gets
// a lease. A new leader delays commands for up to 3 s, until most routers have confirmed its history. A restarted
// router gets its first lease at once if most others hold one, and otherwise waits up to 3 s for its workers and the
// other routers.
package history
