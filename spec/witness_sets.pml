/*
 * Changes of the witness set, the upgrade from cluster version 5, and overrides
 * (journal/witness-leases.md).
 *
 * The log begins without witnesses. It names OLD_SET, then both sets, then NEW_SET, and has
 * one other barrier, such as a wave or a revocation, at any position. Every entry is a barrier.
 * With OVERRIDE, the control group is lost at any time, and a new one starts from any earlier state.
 * Nodes restart any number of times, on any earlier disk.
 *
 * With SHARED_SITE, NEW_SET adds node 3 to the site of node 0, and the two share that site's weight.
 *
 * A round takes one step here, because witness_seal.pml has checked its interleavings with restarts
 * and time. The model follows one extension at a time, which a router in any state can hold.
 * A seal ends once none of its voters has a promise for that extension.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#include "witness.h"

#if defined(BROKEN_EXTENSION_BY_NEW_SET_ALONE) || defined(BROKEN_RECOVERY_WITHOUT_SEAL) || defined(BROKEN_RECOVERY_IGNORES_PROMISES) \
	|| defined(BROKEN_RECOVERY_KEEPS_ITS_SET) || defined(BROKEN_RECOVERY_WITHOUT_SET_SEALS_NOTHING) || defined(BROKEN_READY_FROM_RECOVERING_GROUP) \
	|| defined(BROKEN_RECOVERY_COUNTS_UNREADY_WITNESS) || defined(BROKEN_RECOVERY_REPORTS_NEVER_EXPIRE) || defined(BROKEN_OLD_GROUP_KEEPS_RUNNING) \
	|| defined(REACH_RECOVERY_ACROSS_SET_CHANGE) || defined(REACH_RECOVERY_WITHOUT_READY_WITNESS)
#define OVERRIDE
#endif

#ifdef BROKEN_EXTENSION_WHILE_SET_ENDS
#define NEW_SET 0
#endif
#if defined(BROKEN_POLL_IGNORES_WEIGHTS) || defined(BROKEN_ONE_NODE_SEALS_FOR_ITS_SITE) || defined(REACH_SEAL_BY_HALF_OF_THE_NODES)
#define SHARED_SITE
#endif
#ifdef SHARED_SITE
#define NEW_SET 15
#endif
#ifndef NODE_COUNT
#define NODE_COUNT 4
#endif
/* Nodes 0, 1 and 2, and then nodes 1, 2 and 3. A NEW_SET of 0 is a fleet that shrinks to two sites. */
#define OLD_SET 7
#ifndef NEW_SET
#define NEW_SET 14
#endif
#define NODES (BIT(NODE_COUNT) - 1)

#ifdef SHARED_SITE
#define NEW_WEIGHT(nodes) (5 * ((nodes) & 1) + 9 * COUNT((nodes) & 6) + 4 * ((nodes) >> 3 & 1))
#else
#define NEW_WEIGHT(nodes) COUNT((nodes) & NEW_SET)
#endif

/* The stages of the witness set. */
#define NO_SET 0
#define OLD 1
#define JOINT 2
#define NEW 3

/* The log index of the other barrier, or UNKNOWN. */
byte wave_index = UNKNOWN;
byte last_index;
/* The highest barrier whose seal has ended. */
byte sealed_index;

#define STAGE(index) ((index) - ((index) >= wave_index))
#define LAST_INDEX 4
#define HAS_OLD_SET(index) (STAGE(index) == OLD || STAGE(index) == JOINT)
#define HAS_NEW_SET(index) (STAGE(index) >= JOINT && NEW_SET != 0)
#define HAS_WITNESSES(index) (HAS_OLD_SET(index) || HAS_NEW_SET(index))
#define HAS_OLD_MAJORITY(nodes, index) (!HAS_OLD_SET(index) || HAS_MAJORITY(nodes, OLD_SET))
#define HAS_NEW_MAJORITY(nodes, index) (!HAS_NEW_SET(index) || 2 * NEW_WEIGHT(nodes) > NEW_WEIGHT(NEW_SET))
#define IS_QUORUM(nodes, index) (HAS_OLD_MAJORITY(nodes, index) && HAS_NEW_MAJORITY(nodes, index))

/* Each node's newest state of the first group, or 0 while it is not ready. */
byte indexes[5];
byte ready_nodes = NODES;
/* The nodes whose barrier is the recovery. */
byte recovering_nodes;

byte extension_index, extension_voters;
/* The voters that have restarted, and then dropped the promise that a new process assumes. */
byte released_voters;

mtype = { RUNNING, RECOVERING, RECOVERED };
mtype group = RUNNING;
/* The newest state of the first group that the recovering one has. */
byte snapshot_index;
#if defined(BROKEN_RECOVERY_KEEPS_ITS_SET) || defined(REACH_RECOVERY_ACROSS_SET_CHANGE)
#define REMEMBERS_BACKUP
byte backup_index;
#endif
#ifdef BROKEN_RECOVERY_REPORTS_NEVER_EXPIRE
byte reported_nodes;
#endif

#define NODES_UP_TO(index) ((indexes[0] <= (index)) | (indexes[1] <= (index)) << 1 | (indexes[2] <= (index)) << 2 | (indexes[3] <= (index)) << 3 | (indexes[4] <= (index)) << 4)
#define IS_SUBSET(nodes, superset) (((nodes) & ~(superset)) == 0)

active proctype Invariant() {
	do
	:: assert(extension_voters == 0 || extension_index >= sealed_index && group != RECOVERED)
	od
}

#ifdef BROKEN_SET_REPLACED_BEFORE_SEAL
#define MAY_END_JOINT_STAGE true
#else
#define MAY_END_JOINT_STAGE (STAGE(sealed_index) == JOINT)
#endif
#ifdef BROKEN_OLD_GROUP_KEEPS_RUNNING
#define IS_FIRST_GROUP_RUNNING true
#else
#define IS_FIRST_GROUP_RUNNING (group == RUNNING)
#endif

active proctype Leader() {
	do
	:: d_step { group == RUNNING && wave_index == UNKNOWN -> last_index++; wave_index = last_index; printf("the log has a wave at %d\n", last_index) }
	:: d_step {
		group == RUNNING && (STAGE(last_index) < JOINT || STAGE(last_index) == JOINT && MAY_END_JOINT_STAGE) ->
		last_index++;
		printf("the log has stage %d at %d\n", STAGE(last_index), last_index)
	}
	:: d_step { extension_voters != 0 -> printf("the extension and its promises end\n"); extension_index = 0; extension_voters = 0; released_voters = 0 }
#ifdef OVERRIDE
	:: atomic {
		group == RUNNING ->
		select(snapshot_index : 0 .. last_index);
		group = RECOVERING;
#ifdef REMEMBERS_BACKUP
		backup_index = snapshot_index;
#endif
		printf("the group is lost, and recovers from state %d\n", snapshot_index)
	}
#endif
	od
}

#ifdef BROKEN_EXTENSION_WHILE_SET_ENDS
#define ALLOWS_EXTENSIONS(index) HAS_WITNESSES(index)
#else
#define ALLOWS_EXTENSIONS(index) (STAGE(index) == OLD || HAS_NEW_SET(index))
#endif
#ifdef BROKEN_EXTENSION_BY_NEW_SET_ALONE
#define MAY_EXTEND(nodes, index) (ALLOWS_EXTENSIONS(index) && (STAGE(index) == JOINT -> HAS_NEW_MAJORITY(nodes, index) : IS_QUORUM(nodes, index)))
#elif defined(BROKEN_EXTENSION_BEFORE_SET_IS_LOGGED)
#define MAY_EXTEND(nodes, index) (ALLOWS_EXTENSIONS(index) -> IS_QUORUM(nodes, index) : HAS_MAJORITY(nodes, OLD_SET))
#else
#define MAY_EXTEND(nodes, index) (ALLOWS_EXTENSIONS(index) && IS_QUORUM(nodes, index))
#endif
#ifdef BROKEN_SEAL_BY_NEW_SET_ALONE
#define IS_SEAL_QUORUM(nodes, index) (STAGE(index) == JOINT -> HAS_NEW_MAJORITY(nodes, index) : IS_QUORUM(nodes, index))
#elif defined(BROKEN_ONE_NODE_SEALS_FOR_ITS_SITE)
#define IS_SEAL_QUORUM(nodes, index) (HAS_OLD_MAJORITY(nodes, index) && HAS_NEW_MAJORITY((nodes) | ((nodes) & 9 -> 9 : 0), index))
#else
#define IS_SEAL_QUORUM(nodes, index) IS_QUORUM(nodes, index)
#endif
/* `site remove` lets a stopped witness count. A drained one may be running. */
#ifdef BROKEN_DRAINED_WITNESS_COUNTS_AS_SEALED
#define STOPPED_NODES NODES
#else
#define STOPPED_NODES (NODES & ~ready_nodes)
#endif
#ifdef BROKEN_STOPPED_WITNESS_HAS_NO_PROMISE
#define PROMISING_NODES (extension_voters & ~released_voters & ready_nodes)
#else
#define PROMISING_NODES (extension_voters & ~released_voters)
#endif

#ifdef BROKEN_RECOVERY_IGNORES_PROMISES
#define HAS_NO_PROMISE(nodes) true
#else
#define HAS_NO_PROMISE(nodes) (((nodes) & extension_voters & ~released_voters) == 0)
#endif
#ifdef BROKEN_RECOVERY_COUNTS_UNREADY_WITNESS
#define SEALED_BY_RECOVERY (recovering_nodes | NODES & ~ready_nodes)
#else
#define SEALED_BY_RECOVERY (recovering_nodes & ready_nodes)
#endif
#ifdef BROKEN_RECOVERY_KEEPS_ITS_SET
#define RECOVERY_SET_INDEX backup_index
#else
#define RECOVERY_SET_INDEX snapshot_index
#endif
#ifdef BROKEN_RECOVERY_WITHOUT_SET_SEALS_NOTHING
#define KNOWS_WITNESSES true
#else
#define KNOWS_WITNESSES HAS_WITNESSES(RECOVERY_SET_INDEX)
#endif
#ifdef BROKEN_RECOVERY_WITHOUT_SEAL
#define HAVE_ALL_ANSWERED true
#elif defined(BROKEN_RECOVERY_REPORTS_NEVER_EXPIRE)
#define HAVE_ALL_ANSWERED (reported_nodes == NODES)
#else
/* A node that is not ready has answered too, or the operator has stated that it is stopped. */
#define HAVE_ALL_ANSWERED IS_SUBSET(ready_nodes, recovering_nodes)
#endif

hidden byte cursor;
#define FOR_EACH_NODE for (cursor : 0 .. NODE_COUNT - 1)

inline adopt_state(nodes, index) {
	FOR_EACH_NODE {
		indexes[cursor] = ((nodes) & ready_nodes & BIT(cursor) -> MAX(indexes[cursor], index) : indexes[cursor])
	};
	cursor = 0
}

#ifdef BROKEN_POLL_WITHOUT_SET
#define MAY_POLL(index) true
#else
#define MAY_POLL(index) HAS_WITNESSES(index)
#endif
#ifdef BROKEN_POLL_IGNORES_WEIGHTS
#define COVERS_NEW_SET(nodes) INTERSECTS_MAJORITIES(nodes, NEW_SET)
#else
#define COVERS_NEW_SET(nodes) (2 * NEW_WEIGHT(nodes) >= NEW_WEIGHT(NEW_SET))
#endif
#define COVERS_SETS(nodes, index) ((!HAS_OLD_SET(index) || INTERSECTS_MAJORITIES(nodes, OLD_SET)) && (!HAS_NEW_SET(index) || COVERS_NEW_SET(nodes)))
/* A newer state among the answers starts another poll, of that state's sets. */
#ifdef BROKEN_POLL_KEEPS_ITS_SET
#define IS_POLL_FINAL(nodes, index) true
#else
#define IS_POLL_FINAL(nodes, index) IS_SUBSET(nodes, NODES_UP_TO(index))
#endif

inline complete_poll(node) {
	printf("node %d catches up from node mask %d with state %d\n", node, nodes, index);
	ready_nodes = ready_nodes | BIT(node);
	recovering_nodes = recovering_nodes | (recovering_nodes & nodes -> BIT(node) : 0);
	indexes[node] = index;
#ifdef BROKEN_POLL_KEEPS_ITS_SET
	FOR_EACH_NODE {
		indexes[node] = (nodes & BIT(cursor) -> MAX(indexes[node], indexes[cursor]) : indexes[node])
	};
	cursor = 0
#endif
}

#define CAN_CATCH_UP(node) ((node) < NODE_COUNT && !(ready_nodes & BIT(node)) && IS_SUBSET(nodes, ready_nodes) && MAY_POLL(index) && COVERS_SETS(nodes, index) && IS_POLL_FINAL(nodes, index))

/* One round for a state, which the selected nodes answer. */
active proctype Round() {
	byte index, nodes;
	do
	:: atomic {
		select(index : 0 .. last_index);
		select(nodes : 0 .. NODES);
		if
		:: d_step {
			extension_voters == 0 && IS_SUBSET(nodes, ready_nodes & ~recovering_nodes & NODES_UP_TO(index)) && MAY_EXTEND(nodes, index) ->
			printf("a router in state %d is extended by node mask %d\n", index, nodes);
			adopt_state(nodes, index);
			extension_index = index;
			extension_voters = nodes
		}
		/* A router can seal a wave after the group is lost. Only the leader counts stopped witnesses. */
		:: d_step {
			index > sealed_index && (group == RUNNING || HAS_WITNESSES(index) && IS_SUBSET(nodes, ready_nodes)) &&
			IS_SUBSET(nodes, ~recovering_nodes & (STOPPED_NODES | ~NODES_UP_TO(index - 1))) &&
			IS_SEAL_QUORUM(nodes, index) && (extension_index >= index || (nodes & PROMISING_NODES) == 0) ->
			printf("the seal of state %d by node mask %d ends\n", index, nodes);
#ifdef REACH_SEAL_WITHOUT_STOPPED_MAJORITY
			CHECK_GOAL(STAGE(index) == JOINT && !HAS_MAJORITY(ready_nodes, OLD_SET));
#endif
#ifdef REACH_SEAL_BY_HALF_OF_THE_NODES
			CHECK_GOAL(STAGE(index) == NEW && nodes == 3 && IS_SUBSET(nodes, ready_nodes));
#endif
			sealed_index = index
		}
		:: d_step { CAN_CATCH_UP(0) -> complete_poll(0) }
		:: d_step { CAN_CATCH_UP(1) -> complete_poll(1) }
		:: d_step { CAN_CATCH_UP(2) -> complete_poll(2) }
		:: d_step { CAN_CATCH_UP(3) -> complete_poll(3) }
		:: d_step { CAN_CATCH_UP(4) -> complete_poll(4) }
		:: d_step {
			group == RECOVERING && index == snapshot_index && KNOWS_WITNESSES && IS_SUBSET(nodes, SEALED_BY_RECOVERY) &&
			IS_QUORUM(nodes, RECOVERY_SET_INDEX) && IS_SUBSET(nodes, NODES_UP_TO(index)) && HAS_NO_PROMISE(nodes) ->
			printf("the recovery ends with state %d from node mask %d\n", index, nodes);
			/* The snapshot has every visible wave and every confirmed revocation, unless the fleet had no witnesses for it. */
			assert(snapshot_index >= sealed_index || !HAS_WITNESSES(sealed_index));
#ifdef REACH_RECOVERY_ACROSS_SET_CHANGE
			CHECK_GOAL(STAGE(backup_index) == OLD && STAGE(index) == NEW && !HAVE_ALL_ANSWERED);
#endif
			group = RECOVERED
		}
		:: skip
		fi;
		index = 0;
		nodes = 0
	}
	:: d_step {
		group == RECOVERING && HAVE_ALL_ANSWERED && HAS_NO_PROMISE(NODES) ->
		printf("the recovery ends with answers from all routers\n");
#ifdef REACH_RECOVERY_WITHOUT_READY_WITNESS
		CHECK_GOAL(HAS_WITNESSES(sealed_index) && ready_nodes == 0);
#endif
		group = RECOVERED
	}
	od
}

/* Invariant, Leader and Round have the lower process IDs. */
#define SELF (_pid - 3)
#define IS_READY (ready_nodes & BIT(SELF))
/* A restarted node assumes no promise if the state in the response to its own renewal names it in neither set. */
#ifdef BROKEN_PREVIOUS_WITNESS_DROPS_PROMISE
#define NAMED_NODES (STAGE(last_index) >= JOINT -> NEW_SET : OLD_SET)
#else
#define NAMED_NODES ((HAS_OLD_SET(last_index) -> OLD_SET : 0) | (HAS_NEW_SET(last_index) -> NEW_SET : 0))
#endif

active [NODE_COUNT] proctype Node() {
	do
	:: d_step {
		IS_READY && !(recovering_nodes & BIT(SELF)) && indexes[SELF] < last_index ->
		indexes[SELF]++;
		printf("node %d learns state %d\n", SELF, indexes[SELF])
	}
	:: d_step {
		IS_READY ->
		printf("node %d stops\n", SELF);
		ready_nodes = ready_nodes & ~BIT(SELF);
		recovering_nodes = recovering_nodes & ~BIT(SELF);
		indexes[SELF] = 0
	}
	:: d_step {
		!IS_READY && IS_FIRST_GROUP_RUNNING ->
		printf("node %d gets the state from the first group\n", SELF);
		ready_nodes = ready_nodes | BIT(SELF);
		released_voters = released_voters | extension_voters & BIT(SELF) & ~NAMED_NODES;
		indexes[SELF] = last_index
	}
	:: d_step {
#ifdef BROKEN_READY_FROM_RECOVERING_GROUP
		!IS_READY && group != RUNNING ->
#else
		!IS_READY && group == RECOVERED ->
#endif
		printf("node %d gets the state from the new group\n", SELF);
		ready_nodes = ready_nodes | BIT(SELF);
		recovering_nodes = recovering_nodes | BIT(SELF)
	}
	:: d_step {
		group == RECOVERING && IS_READY ->
		printf("node %d seals the recovery\n", SELF);
		recovering_nodes = recovering_nodes | BIT(SELF);
#ifdef BROKEN_RECOVERY_REPORTS_NEVER_EXPIRE
		reported_nodes = reported_nodes | BIT(SELF);
#endif
		snapshot_index = MAX(snapshot_index, indexes[SELF])
	}
	od
}

#ifdef REACH_EXTENSION_BY_NEW_SET
EXPECT_REACHABLE(sealed_index == LAST_INDEX && wave_index == LAST_INDEX && extension_voters == 12)
#endif
