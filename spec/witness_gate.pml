/*
 * The commit gate, site withdrawal, drains and revocations with extensions
 * (journal/witness-leases.md).
 *
 * One witness that never restarts stands for the quorum, which witness_seal.pml and witness_sets.pml
 * justify. One router stands for a site. It restarts on any earlier state.
 * The log has any sequence of up to LAST_INDEX changes, and any number of grants and seals.
 * Any step may be postponed for any time, and a commit is possible in any state.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#include "witness.h"

#ifndef TTL
#define TTL 2
#endif
#ifndef LAST_INDEX
#define LAST_INDEX 3
#endif

/* The site's status. Only SERVING gets extensions, and only SERVING and SUSPENDED get grants. */
mtype = { SERVING, SUSPENDED, WITHDRAWN, DRAINED, IDLE, REQUEST, RESPONSE };

typedef DesiredState {
	mtype site = SERVING;
	bool is_key_revoked;
	byte barrier_index;
}

/* A renewal, or a round of votes, in flight. */
typedef Exchange {
	mtype stage = IDLE;
	byte lifetime;
	byte index;
}

/* The log. */
DesiredState states[LAST_INDEX + 1];
byte last_index;
/* The entry since which the site has had no extensions, or 0. */
byte suspension_index;
byte sealed_index;
bool is_holder_live;
byte holder_bound;
/* The index of the state in which the holder got its latest grant. */
byte holder_grant_index;

/* The leader's latest seal, and the time until the promises before it have ended. */
byte seal_index, seal_wait;

typedef Witness {
	byte barrier_index;
	byte promise;
	byte earlier_promise;
}

Witness witness;

/* The router. */
byte router_index, expiry, surrender_index;
Exchange renewal, round;

/* Not known to the protocol: the time until one TTL after the command has succeeded. */
byte revocation_deadline = UNKNOWN;
byte drain_deadline = UNKNOWN;

#define latest states[last_index]
#define IS_GRANTED(site) (site == SERVING || site == SUSPENDED)

#ifdef BROKEN_GATE_READS_ONLY_HOLDERS
#define IS_SITE_LIVE is_holder_live
#elif defined(BROKEN_GATE_OMITS_BEFORE_SEAL)
#define IS_SITE_LIVE (is_holder_live || suspension_index == 0)
#elif defined(BROKEN_GATE_OMITS_WITHDRAWN_SITE)
#define IS_SITE_LIVE (is_holder_live || latest.site != WITHDRAWN && (suspension_index == 0 || sealed_index < suspension_index))
#else
#define IS_SITE_LIVE (is_holder_live || suspension_index == 0 || sealed_index < suspension_index)
#endif

active proctype Invariant() {
	do
	:: d_step {
		/* Promises 4 and 5. */
		assert(expiry == 0 || IS_SITE_LIVE);
		assert(expiry == 0 || revocation_deadline > 0 || states[router_index].is_key_revoked);
		assert(expiry == 0 || drain_deadline > 0)
	}
	od
}

inline clear_exchange(exchange) {
	exchange.stage = IDLE;
	exchange.lifetime = 0;
	exchange.index = 0
}

active proctype Time() {
	do
	:: d_step {
		printf("tick\n");
		DECREASE(holder_bound, 1);
		DECREASE(seal_wait, 1);
		DECREASE(witness.promise, 1);
		DECREASE(witness.earlier_promise, 1);
		DECREASE(expiry, 1);
		DECREASE(renewal.lifetime, 1);
		DECREASE(round.lifetime, 1);
		DECREASE(revocation_deadline, 1);
		DECREASE(drain_deadline, 1);
		if
		:: round.lifetime == 0 -> clear_exchange(round)
		:: else
		fi
	}
	od
}

inline adopt_state(new_index) {
	if
	:: states[new_index].barrier_index > witness.barrier_index ->
		witness.barrier_index = states[new_index].barrier_index;
		witness.earlier_promise = witness.promise
	:: else
	fi
}

inline append_state(new_site, is_revoked, is_barrier) {
	states[last_index + 1].site = new_site;
	states[last_index + 1].is_key_revoked = is_revoked;
	states[last_index + 1].barrier_index = (is_barrier -> last_index + 1 : latest.barrier_index);
	last_index++
}

#ifdef BROKEN_SUSPENSION_IS_NO_BARRIER
#define IS_BARRIER(site) (site == WITHDRAWN || site == DRAINED)
#elif defined(BROKEN_WITHDRAWAL_IS_NO_BARRIER)
#define IS_BARRIER(site) (site == SUSPENDED || site == DRAINED)
#elif defined(BROKEN_DRAIN_IS_NO_BARRIER)
#define IS_BARRIER(site) (site == SUSPENDED || site == WITHDRAWN)
#else
#define IS_BARRIER(site) (site != SERVING)
#endif
#ifdef BROKEN_REVOCATION_IS_NO_BARRIER
#define IS_REVOCATION_BARRIER false
#else
#define IS_REVOCATION_BARRIER true
#endif
#define CAN_SET_SITE(new_site) (last_index < LAST_INDEX && latest.site != new_site)

inline set_site(new_site) {
	printf("the log sets the site to %e\n", new_site);
	append_state(new_site, latest.is_key_revoked, IS_BARRIER(new_site));
	suspension_index = (new_site == SERVING -> 0 : (suspension_index == 0 -> last_index : suspension_index));
	drain_deadline = UNKNOWN
}

#ifdef BROKEN_SEALED_BEFORE_PROMISES_END
#define IS_SEAL_OVER true
#else
#define IS_SEAL_OVER (seal_wait == 0)
#endif
#ifdef BROKEN_SEALED_NAMES_NO_INDEX
#define SEALED_INDEX last_index
#else
#define SEALED_INDEX seal_index
#endif
/* A command needs the quorum, but does not wait for the promises. */
#ifdef BROKEN_COMMAND_SUCCEEDS_AT_COMMIT
#define confirmed latest
#define IS_DRAIN_CONFIRMED true
#else
#define confirmed states[seal_index]
#define IS_DRAIN_CONFIRMED (seal_index == last_index)
#endif

active proctype Leader() {
	do
	:: d_step { CAN_SET_SITE(SERVING) -> set_site(SERVING) }
	:: d_step { CAN_SET_SITE(SUSPENDED) -> set_site(SUSPENDED) }
	:: d_step { CAN_SET_SITE(WITHDRAWN) -> set_site(WITHDRAWN) }
	:: d_step { CAN_SET_SITE(DRAINED) -> set_site(DRAINED) }
	:: d_step {
		last_index < LAST_INDEX && !latest.is_key_revoked ->
		printf("the log revokes a key\n");
		append_state(latest.site, true, IS_REVOCATION_BARRIER)
	}
	:: d_step {
		seal_index < last_index ->
		printf("the leader seals\n");
		adopt_state(last_index);
		seal_index = last_index;
		seal_wait = witness.earlier_promise
	}
	:: d_step { sealed_index < seal_index && IS_SEAL_OVER -> printf("the log records the seal\n"); sealed_index = SEALED_INDEX }
	:: d_step { confirmed.is_key_revoked && revocation_deadline == UNKNOWN -> printf("the revocation succeeds\n"); revocation_deadline = TTL }
	:: d_step { latest.site == DRAINED && IS_DRAIN_CONFIRMED && drain_deadline == UNKNOWN -> printf("the drain succeeds\n"); drain_deadline = TTL }
	:: d_step { is_holder_live && holder_bound == 0 -> printf("the holder expires\n"); is_holder_live = false; holder_grant_index = 0 }
	od
}

#ifdef BROKEN_SUSPENDED_ROUTER_EXTENDS
#define MAY_EXTEND IS_GRANTED(states[router_index].site)
#elif defined(BROKEN_WITHDRAWN_ROUTER_EXTENDS)
#define MAY_EXTEND (states[router_index].site == SERVING || states[router_index].site == WITHDRAWN)
#else
#define MAY_EXTEND (states[router_index].site == SERVING)
#endif
#define IS_IDLE (renewal.stage == IDLE && round.stage == IDLE)

inline apply_state(new_index) {
	router_index = new_index;
	if
	:: states[router_index].site == WITHDRAWN -> surrender_index = router_index; expiry = 0
	:: else
	fi
}

active proctype Router() {
	do
	/* A request's index is its SurrenderIndex. */
	:: d_step {
		renewal.stage == IDLE && (IS_IDLE || states[router_index].site == WITHDRAWN) ->
		printf("the router sends a renewal\n");
		renewal.stage = REQUEST;
		renewal.lifetime = TTL;
		renewal.index = (states[router_index].site == WITHDRAWN -> surrender_index : 0)
	}
	:: d_step {
		renewal.stage == REQUEST && IS_GRANTED(latest.site) ->
		printf("the log grants the renewal\n");
		is_holder_live = true;
		holder_bound = TTL;
		holder_grant_index = last_index;
		renewal.stage = RESPONSE;
		renewal.index = last_index
	}
	:: d_step {
		renewal.stage == REQUEST && latest.site == WITHDRAWN && is_holder_live && holder_grant_index < renewal.index ->
		printf("the holder surrenders\n");
		is_holder_live = false;
		holder_bound = 0;
		holder_grant_index = 0;
		clear_exchange(renewal)
	}
	:: d_step {
		renewal.stage == RESPONSE && renewal.index >= surrender_index ->
		printf("the router receives the grant\n");
		router_index = MAX(router_index, renewal.index);
		expiry = MAX(expiry, renewal.lifetime);
		clear_exchange(renewal)
	}
	:: d_step { renewal.stage != IDLE -> clear_exchange(renewal) }
	:: d_step {
		IS_IDLE && MAY_EXTEND ->
		printf("the router starts a round for state %d\n", router_index);
		round.stage = REQUEST;
		round.lifetime = TTL;
		round.index = router_index
	}
	:: d_step {
		round.stage == REQUEST && states[round.index].barrier_index >= witness.barrier_index ->
		printf("the witness votes\n");
		adopt_state(round.index);
		witness.promise = TTL;
		round.stage = RESPONSE;
		round.index = 0
	}
	/* A round counts even after a newer state, which is more than the protocol permits. */
	:: d_step { round.stage == RESPONSE -> printf("the router extends its lease\n"); expiry = MAX(expiry, round.lifetime); clear_exchange(round) }
	:: d_step { round.stage != IDLE -> clear_exchange(round) }
	:: d_step { router_index < last_index -> printf("the router learns state %d\n", router_index + 1); apply_state(router_index + 1) }
	:: d_step {
		printf("the router restarts on an old disk\n");
		router_index = 0;
		surrender_index = 0;
		expiry = 0;
		clear_exchange(renewal);
		clear_exchange(round)
	}
	od
}

#ifdef REACH_SITE_OMITTED_WITHOUT_FLAG
EXPECT_REACHABLE(!IS_SITE_LIVE && latest.site == SUSPENDED && router_index == 0)
#endif
#ifdef REACH_WITHDRAWN_SITE_OMITTED
EXPECT_REACHABLE(!IS_SITE_LIVE && latest.site == WITHDRAWN)
#endif
#ifdef REACH_EXTENSION_AFTER_READMISSION
EXPECT_REACHABLE(states[1].site == WITHDRAWN && sealed_index == 1 && router_index == 2 && round.stage == RESPONSE && witness.promise > witness.earlier_promise)
#endif
#ifdef REACH_EXTENSION_AFTER_REVOCATION
EXPECT_REACHABLE(revocation_deadline == 0 && expiry > 0 && !is_holder_live)
#endif
