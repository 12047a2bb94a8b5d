/*
 * The limit on extensions (journal/witness-leases.md).
 *
 * No router has an extension later than LIMIT + DURATION after the control group's last response
 * to any witness, however often the witnesses restart and catch up from each other.
 * A round takes one step, because witness_seal.pml has checked its interleavings. Clocks are exact.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#include "witness.h"

#define LIMIT 4
#define DURATION 1
#define WITNESS_COUNT 3

typedef Witness {
	bool is_ready = true;
	/* The time for which it still extends leases. */
	byte allowance = LIMIT;
	/* The longest allowance among the answers to its poll, counted from the poll's request. */
	byte polled_allowance;
	byte polled_peers;
}

Witness witnesses[WITNESS_COUNT];
byte extension;
/* Not known to the protocol: the time until every extension must have ended. */
byte deadline = LIMIT + DURATION;

#ifdef BROKEN_VOTE_AFTER_LIMIT
#define VOTES(node) witnesses[node].is_ready
#else
#define VOTES(node) (witnesses[node].is_ready && witnesses[node].allowance > 0)
#endif

active proctype Time() {
	byte node;
	do
	:: d_step {
		printf("tick\n");
		DECREASE(extension, 1);
		DECREASE(deadline, 1);
		for (node : 0 .. WITNESS_COUNT - 1) {
			DECREASE(witnesses[node].allowance, 1);
#ifndef BROKEN_ALLOWANCE_FROM_RECEIPT
			DECREASE(witnesses[node].polled_allowance, 1)
#endif
		};
		node = 0
	}
	od
}

active proctype Router() {
	do
	:: d_step { 2 * (VOTES(0) + VOTES(1) + VOTES(2)) > WITNESS_COUNT -> printf("the router extends its lease\n"); extension = DURATION; assert(extension <= deadline) }
	od
}

/* Time and Router have the lower process IDs. */
#define SELF (_pid - 2)
#define self witnesses[SELF]
#define PEER(offset) ((SELF + (offset)) % WITNESS_COUNT)

inline poll_peer(offset) {
	printf("witness %d polls witness %d\n", SELF, PEER(offset));
	self.polled_peers = self.polled_peers | BIT(PEER(offset));
	self.polled_allowance = MAX(self.polled_allowance, witnesses[PEER(offset)].allowance)
}

inline set_readiness(is_now_ready, new_allowance) {
	self.is_ready = is_now_ready;
	self.allowance = new_allowance;
	self.polled_allowance = 0;
	self.polled_peers = 0
}

#ifdef BROKEN_RESTART_RENEWS_ALLOWANCE
#define ALLOWANCE_AFTER_POLL LIMIT
#else
#define ALLOWANCE_AFTER_POLL self.polled_allowance
#endif

active [WITNESS_COUNT] proctype WitnessProcess() {
	do
	:: d_step { printf("witness %d gets a response from the control group\n", SELF); set_readiness(true, LIMIT); deadline = LIMIT + DURATION }
	:: d_step { printf("witness %d restarts\n", SELF); set_readiness(false, 0) }
	:: d_step { !self.is_ready && witnesses[PEER(1)].is_ready -> poll_peer(1) }
	:: d_step { !self.is_ready && witnesses[PEER(2)].is_ready -> poll_peer(2) }
	:: d_step {
		INTERSECTS_MAJORITIES(self.polled_peers, BIT(WITNESS_COUNT) - 1) ->
		printf("witness %d completes its poll\n", SELF);
		set_readiness(true, ALLOWANCE_AFTER_POLL)
	}
	od
}

#ifdef REACH_EXTENSION_UNTIL_LIMIT
EXPECT_REACHABLE(extension == DURATION && deadline == DURATION + 1)
#endif
