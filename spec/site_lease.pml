/*
 * The site lease, with which a site's workers block a dead router's grants before they expire
 * (journal/witness-leases.md).
 *
 * The invariant is that of an ordinary expiry: a router that can use a grant is a live holder.
 * witness_cutover.pml checks the cutover with a blocked holder.
 *
 * One router incarnation gets up to LAST_GRANT grants, each with any of three lists of voters.
 * Any step may be postponed for any time. Workers restart any number of times, and store nothing.
 * Clocks are exact: the margins are those of witness_seal.pml.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#include "witness.h"

#ifndef TTL
#define TTL 2
#endif
#ifndef LAST_GRANT
#define LAST_GRANT 2
#endif
#define SITE_TTL 1
#define WORKER_COUNT 3

/* A grant without voters needs no site lease. */
#define NO_VOTERS 0
#define ALL_WORKERS 7
#define LAST_WORKER 4

typedef Worker {
	/* It votes for no grant up to this one. */
	byte blocked_grant;
	byte promise;
	/* The time until every grant that an earlier process may have blocked has expired. */
	byte abstention;
}

Worker workers[WORKER_COUNT];

/* The log's holder. */
bool is_live;
byte last_grant, voters, bound;
/* The time until every grant with other voters has expired. */
byte other_voters_bound;

/* The workers that have told the leader that they blocked last_grant. */
byte blocking_workers;

/* The latest response, which is in flight. An earlier one that is still in flight is a lost one here. */
byte response_lifetime;

/* The router. */
byte router_grant, router_voters, expiry;
/* The workers whose last vote has not expired. A vote lasts one tick from its request. */
byte voting_workers;

#ifdef BROKEN_ONE_VOTE_IS_SITE_LEASE
#define HAS_SITE_LEASE (voting_workers & router_voters)
#else
#define HAS_SITE_LEASE HAS_MAJORITY(voting_workers, router_voters)
#endif
#define CAN_USE_GRANT (expiry > 0 && (router_voters == NO_VOTERS || HAS_SITE_LEASE))

active proctype Invariant() {
	do
	:: assert(!CAN_USE_GRANT || is_live)
	od
}

active proctype Time() {
	byte worker;
	do
	:: d_step {
		printf("tick\n");
		DECREASE(bound, 1);
		DECREASE(other_voters_bound, 1);
		DECREASE(response_lifetime, 1);
		DECREASE(expiry, 1);
		voting_workers = 0;
		for (worker : 0 .. WORKER_COUNT - 1) {
			DECREASE(workers[worker].promise, 1);
			DECREASE(workers[worker].abstention, 1)
		};
		worker = 0
	}
	od
}

inline log_grant(new_voters) {
	printf("the log has grant %d with voters %d\n", last_grant + 1, new_voters);
#ifndef BROKEN_BLOCK_IGNORES_EARLIER_VOTERS
	other_voters_bound = (new_voters != voters -> bound : other_voters_bound);
#endif
#ifndef BROKEN_BLOCK_NAMES_NO_GRANT
	blocking_workers = 0;
#endif
	last_grant++;
	voters = new_voters;
	is_live = true;
	bound = TTL;
	response_lifetime = TTL
}

inline end_liveness() {
	is_live = false;
	blocking_workers = 0
}

#ifdef BROKEN_BLOCK_BY_MINORITY
#define IS_BLOCKED (blocking_workers & voters)
#elif defined(BROKEN_BLOCK_BY_OTHER_VOTERS)
#define IS_BLOCKED HAS_MAJORITY(blocking_workers, ALL_WORKERS)
#else
#define IS_BLOCKED HAS_MAJORITY(blocking_workers, voters)
#endif

active proctype Leader() {
	do
	:: d_step { last_grant < LAST_GRANT -> log_grant(NO_VOTERS) }
	:: d_step { last_grant < LAST_GRANT -> log_grant(ALL_WORKERS) }
	:: d_step { last_grant < LAST_GRANT -> log_grant(LAST_WORKER) }
	:: d_step { is_live && bound == 0 -> printf("the holder expires\n"); end_liveness() }
	:: d_step { is_live && other_voters_bound == 0 && IS_BLOCKED -> printf("the holder is blocked\n"); end_liveness() }
	od
}

active proctype Router() {
	do
	:: d_step {
		router_grant < last_grant ->
		printf("the router receives grant %d\n", last_grant);
		router_grant = last_grant;
		router_voters = voters;
		expiry = MAX(expiry, response_lifetime);
		response_lifetime = 0
	}
	od
}

#ifdef BROKEN_BLOCK_IGNORES_PROMISE
#define MAY_BLOCK true
#else
#define MAY_BLOCK (self.promise == 0)
#endif

/* Invariant, Time, Leader and Router have the lower process IDs. */
#define SELF (_pid - 4)
#define self workers[SELF]

active [WORKER_COUNT] proctype WorkerProcess() {
	do
	/* A delayed request names an earlier grant, and a delayed reply is worth less. */
	:: d_step {
		router_grant > self.blocked_grant && self.abstention == 0 ->
		printf("worker %d votes\n", SELF);
		self.promise = SITE_TTL;
		voting_workers = voting_workers | BIT(SELF)
	}
	:: d_step {
		is_live && MAY_BLOCK ->
		printf("worker %d blocks grant %d\n", SELF, last_grant);
#ifndef BROKEN_VOTE_FOR_BLOCKED_GRANT
		self.blocked_grant = last_grant;
#endif
		blocking_workers = blocking_workers | BIT(SELF)
	}
	:: d_step {
		printf("worker %d restarts\n", SELF);
		self.blocked_grant = 0;
#ifdef BROKEN_RESTARTED_WORKER_FORGETS_PROMISE
		self.promise = 0;
#else
		self.promise = SITE_TTL;
#endif
#ifdef BROKEN_RESTARTED_WORKER_WAITS_ONE_SITE_TTL
		self.abstention = SITE_TTL
#else
		self.abstention = TTL
#endif
	}
	od
}

#ifdef REACH_BLOCK_BEFORE_EXPIRY
EXPECT_REACHABLE(!is_live && expiry == TTL)
#endif
#ifdef REACH_SERVING_AFTER_BLOCK
EXPECT_REACHABLE(CAN_USE_GRANT && router_voters == ALL_WORKERS && workers[0].blocked_grant == 1 && workers[1].blocked_grant == 1)
#endif
#ifdef REACH_SERVING_WITHOUT_WORKERS
EXPECT_REACHABLE(CAN_USE_GRANT && router_grant == 2 && other_voters_bound > 0 && voting_workers == 0)
#endif
