/*
 * Extensions, seals and restarts of witnesses (journal/witness-leases.md).
 *
 * The log has one barrier. A router never learns of it, and keeps asking for extensions.
 * A collector, which is the leader or a router that finishes a wave, seals the barrier.
 * Once the seal has ended, that router must never have an extension again.
 *
 * Any step may be postponed for any time. A reply takes effect when it is sent, and its round
 * completes in a later step. That covers a delayed reply: a wait only ends later if it starts later.
 * The first RESTARTING_COUNT witnesses restart any number of times, on any earlier disk.
 *
 * In each tick, each clock advances by 1 or by RATE_RATIO, independently of the others.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#include "witness.h"

#if defined(BROKEN_PROMISE_WITHOUT_MARGIN) || defined(BROKEN_RESTART_WITHOUT_MARGIN)
#define RATE_RATIO 2
#define RESTARTING_COUNT 1
#endif
#ifdef BROKEN_HALF_IS_QUORUM
#define WITNESS_COUNT 4
#define DURATION 1
#endif
#ifndef RATE_RATIO
#define RATE_RATIO 1
#endif
#ifndef WITNESS_COUNT
#define WITNESS_COUNT 3
#endif
#ifndef RESTARTING_COUNT
#define RESTARTING_COUNT WITNESS_COUNT
#endif
/* The length of an extension, and the lifetime of a round. */
#ifndef DURATION
#define DURATION 2
#endif

#define WITNESSES (BIT(WITNESS_COUNT) - 1)
#define UPPER_BOUND(duration) ((duration) * RATE_RATIO)

typedef Witness {
	bool is_ready = true;
	bool has_barrier;
	byte promise;
	/* The peers that have answered this process's poll. */
	byte polled_peers;
}

/* One request to every witness. */
typedef Round {
	byte lifetime;
	byte voters;
}

Witness witnesses[WITNESS_COUNT];
bool is_committed;

Round extension_round;
byte extension;

Round seal_round;
bool is_sealed;
/* The time until the promises of seal_round's voters have ended. */
byte seal_wait;

#ifdef BROKEN_HALF_IS_QUORUM
#define IS_QUORUM(voters) INTERSECTS_MAJORITIES(voters, WITNESSES)
#else
#define IS_QUORUM(voters) HAS_MAJORITY(voters, WITNESSES)
#endif

active proctype Invariant() {
	do
	:: assert(!(is_sealed && seal_wait == 0 && extension > 0))
	od
}

inline select_rate(is_running) {
	if
	:: rate = 1
	:: RATE_RATIO > 1 && (is_running) -> rate = RATE_RATIO
	fi
}

active proctype Time() {
	byte rate, node;
	do
	:: atomic {
		printf("tick\n");
		select_rate(extension > 0 || extension_round.lifetime > 0);
		d_step { DECREASE(extension, rate); DECREASE(extension_round.lifetime, rate) };
		select_rate(seal_wait > 0 || seal_round.lifetime > 0);
		d_step { DECREASE(seal_wait, rate); DECREASE(seal_round.lifetime, rate) };
		do
		:: node < WITNESS_COUNT -> select_rate(witnesses[node].promise > 0); d_step { DECREASE(witnesses[node].promise, rate); node++ }
		:: else -> break
		od;
		d_step {
			rate = 0;
			node = 0;
			/* An expired round is discarded. */
#if !defined(BROKEN_EXTENSION_FROM_RECEIPT) && !defined(BROKEN_VOTES_OF_EARLIER_ROUND)
			extension_round.voters = (extension_round.lifetime > 0 -> extension_round.voters : 0);
#endif
#ifndef BROKEN_SEAL_ROUND_NEVER_EXPIRES
			seal_round.voters = (seal_round.lifetime > 0 -> seal_round.voters : 0);
			seal_wait = (seal_round.lifetime > 0 || is_sealed -> seal_wait : 0)
#endif
		}
	}
	od
}

active proctype Router() {
	do
	:: d_step {
		printf("the router starts a round\n");
		extension_round.lifetime = DURATION;
#ifndef BROKEN_VOTES_OF_EARLIER_ROUND
		extension_round.voters = 0
#endif
	}
	:: d_step {
		IS_QUORUM(extension_round.voters) ->
		printf("the router extends its lease\n");
#ifdef BROKEN_EXTENSION_FROM_RECEIPT
		extension = DURATION;
#else
		extension = MAX(extension, extension_round.lifetime);
#endif
		extension_round.lifetime = 0;
		extension_round.voters = 0
	}
	od
}

active proctype Collector() {
	do
	:: d_step {
		!is_sealed ->
		printf("the barrier is committed, and the collector starts a round\n");
		is_committed = true;
		seal_round.lifetime = DURATION;
		seal_round.voters = 0;
		seal_wait = 0
	}
	:: d_step {
#ifdef BROKEN_SEAL_BY_MINORITY
		seal_round.voters != 0 ->
#else
		IS_QUORUM(seal_round.voters) ->
#endif
		printf("the collector has a quorum, and waits %d\n", seal_wait);
		is_sealed = true;
		seal_round.lifetime = 0;
		seal_round.voters = 0
	}
	od
}

#ifdef BROKEN_PROMISE_WITHOUT_MARGIN
#define PROMISE DURATION
#else
#define PROMISE UPPER_BOUND(DURATION)
#endif
#ifdef BROKEN_RESTART_FORGETS_PROMISE
#define ASSUMED_PROMISE 0
#elif defined(BROKEN_RESTART_WITHOUT_MARGIN)
#define ASSUMED_PROMISE DURATION
#else
#define ASSUMED_PROMISE UPPER_BOUND(DURATION)
#endif
#ifdef BROKEN_SEAL_IGNORES_PROMISES
#define WAIT(promise) 0
#else
/* The margin of the promise also covers the collector's clock. */
#define WAIT(promise) (promise)
#endif
#ifdef BROKEN_TWO_PROCESSES_FOR_ONE_WITNESS
#define MAY_VOTE true
#else
#define MAY_VOTE (self.is_ready && !self.has_barrier)
#endif
#ifdef BROKEN_SEAL_ROUND_NEVER_EXPIRES
#define IS_SEAL_ROUND_OPEN (is_committed && !is_sealed)
#else
#define IS_SEAL_ROUND_OPEN (seal_round.lifetime > 0)
#endif
/* The assumed promise also outlasts every round that an earlier process answered. */
#ifdef BROKEN_POLL_BEFORE_WAIT
#define MAY_POLL true
#else
#define MAY_POLL (self.promise == 0)
#endif
#ifdef BROKEN_POLL_COUNTS_UNREADY_PEER
#define ANSWERS_POLL(peer) true
#else
#define ANSWERS_POLL(peer) witnesses[peer].is_ready
#endif
#ifdef BROKEN_POLL_COUNTS_ITSELF
#define IS_POLL_COMPLETE HAS_MAJORITY(self.polled_peers | BIT(SELF), WITNESSES)
#else
#define IS_POLL_COMPLETE INTERSECTS_MAJORITIES(self.polled_peers, WITNESSES)
#endif

/* Invariant, Time, Router and Collector have the lower process IDs. */
#define SELF (_pid - 4)
#define self witnesses[SELF]
#define PEER(offset) ((SELF + (offset)) % WITNESS_COUNT)
#define CAN_POLL(offset) ((offset) < WITNESS_COUNT && !self.is_ready && MAY_POLL && ANSWERS_POLL(PEER(offset)))

#ifdef REACH_EXTENSION_BY_RESTARTED_WITNESS
/* The control group is down, and only votes that follow the last catch-up count for the goal. */
#define IS_CONTROL_RUNNING false
byte caught_up_witnesses;
#else
#define IS_CONTROL_RUNNING true
#endif

inline poll_peer(offset) {
	printf("witness %d polls witness %d\n", SELF, PEER(offset));
	self.polled_peers = self.polled_peers | BIT(PEER(offset));
	self.has_barrier = self.has_barrier || witnesses[PEER(offset)].has_barrier
}

inline become_ready() {
	self.is_ready = true;
	self.polled_peers = 0
}

active [WITNESS_COUNT] proctype WitnessProcess() {
	do
	/* A request of an abandoned round also gets a promise. */
	:: d_step {
		MAY_VOTE ->
		printf("witness %d votes\n", SELF);
		self.promise = PROMISE;
		extension_round.voters = extension_round.voters | (extension_round.lifetime > 0 -> BIT(SELF) : 0)
	}
	:: d_step { is_committed && !self.has_barrier -> printf("witness %d learns of the barrier\n", SELF); self.has_barrier = true }
	:: d_step {
		self.is_ready && IS_SEAL_ROUND_OPEN ->
		printf("witness %d seals, and reports a promise of %d\n", SELF, self.promise);
		self.has_barrier = true;
		seal_round.voters = seal_round.voters | BIT(SELF);
		seal_wait = MAX(seal_wait, WAIT(self.promise))
	}
	/* A disk that has the barrier is a restart followed by the step that learns of it. */
	:: d_step {
		SELF < RESTARTING_COUNT ->
		printf("witness %d restarts on an old or empty disk\n", SELF);
#ifndef BROKEN_READY_FROM_DISK
		self.is_ready = false;
#endif
		self.has_barrier = false;
		self.polled_peers = 0;
		self.promise = ASSUMED_PROMISE
	}
	/* The response to a renewal that this process sent has every barrier that an earlier process knew. */
	:: d_step {
		!self.is_ready && IS_CONTROL_RUNNING ->
		printf("witness %d gets a state from the control group\n", SELF);
#ifndef BROKEN_READY_FROM_PUSHED_STATE
		self.has_barrier = is_committed;
#endif
		become_ready()
	}
	:: d_step { CAN_POLL(1) -> poll_peer(1) }
	:: d_step { CAN_POLL(2) -> poll_peer(2) }
	:: d_step { CAN_POLL(3) -> poll_peer(3) }
	:: d_step { CAN_POLL(4) -> poll_peer(4) }
	:: d_step {
		!self.is_ready && self.promise == 0 && IS_POLL_COMPLETE ->
		printf("witness %d completes its poll\n", SELF);
#ifdef REACH_EXTENSION_BY_RESTARTED_WITNESS
		caught_up_witnesses = caught_up_witnesses | BIT(SELF);
		extension = 0;
		extension_round.voters = 0;
#endif
		become_ready()
	}
	od
}

#ifdef REACH_EXTENSION_BY_RESTARTED_WITNESS
EXPECT_REACHABLE(caught_up_witnesses == WITNESSES && extension > 0)
#endif
#ifdef REACH_SEAL_AFTER_EXTENSION
EXPECT_REACHABLE(is_sealed && seal_wait == 1 && extension == 1)
#endif
