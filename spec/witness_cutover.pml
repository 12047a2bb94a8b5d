/*
 * Waves and early activation with extensions (journal/witness-leases.md).
 * cutover.pml has today's rules, whose abstractions of time and of the log apply here too.
 *
 * One witness that never restarts stands for the quorum, which witness_seal.pml and witness_sets.pml
 * justify. Each wave moves the one cohort, whether it starts an epoch or continues one.
 *
 * The other routers are the variable `display_delay`: they show a wave at the earliest instant
 * that the leader or the witness offers. The modelled router must show it no earlier,
 * and must admit nothing lower afterward. A router of cluster version 5 is one that starts no round.
 *
 * With SITE_LEASE, the leader may block the holder at any time, and the router's grants so far are
 * then unusable until it receives a later one. site_lease.pml shows how the workers enforce that.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#include "witness.h"

#if defined(BROKEN_EXTENSION_WAIVES_SITE_LEASE) || defined(BROKEN_FENCE_DELAY_OMITS_BLOCKED_HOLDER) || defined(REACH_EARLY_ACTIVATION_WITH_DEAD_ROUTER)
#define SITE_LEASE
#define LAST_WAVE 2
#endif
#ifndef TTL
#define TTL 2
#endif
#ifndef LAST_WAVE
#define LAST_WAVE 3
#endif
#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 1
#endif

/* Each attempt at early activation has two phases: releasing (odd), then canceled (even). */
#define SCHEDULED 0
#define ACTIVE (2 * ATTEMPT_COUNT + 1)

/* A state increases with each entry that changes it, so it is also its own log index. */
#define STATE(wave, phase) ((ACTIVE + 1) * ((wave) - 1) + (phase))
#define WAVE(state) ((state) / (ACTIVE + 1) + 1)
#define PHASE(state) ((state) % (ACTIVE + 1))
#define IS_PENDING(state) (PHASE(state) != ACTIVE)
#define IS_RELEASING(state) (PHASE(state) % 2 == 1 && IS_PENDING(state))

mtype = { IDLE, REQUEST, RESPONSE };

typedef Holder {
	bool is_live;
	byte bound;
	bool must_release;
}

/* The router keeps these for its grants and for its extensions. */
typedef Deadlines {
	byte expiry;
	byte previous_expiry;
}

/* A renewal, or a round of votes, in flight. */
typedef Exchange {
	mtype stage = IDLE;
	byte lifetime;
	byte state;
	byte previous_expiry;
	byte not_before;
	/* The holder was blocked after this grant. */
	bool is_blocked;
}

typedef Witness {
	byte wave = 1;
	byte promise;
	/* The promise when `wave` was adopted. */
	byte earlier_promise;
	/* The wave's FenceDelay, counted from its adoption. */
	byte fence_bound;
}

/* The log. */
byte state = STATE(1, ACTIVE);
/* A bit for each logged state that can still be pushed to the router. */
int past_states = 1 << STATE(1, ACTIVE);
byte fence_delay;
Holder holder;

/* The leader. */
byte fence;
bool is_fence_exact;
/* The time until the promises for earlier waves have ended, or UNKNOWN without a quorum. */
byte seal_wait;

Witness witness;

/* The router. */
byte router_state = STATE(1, ACTIVE);
Deadlines granted, extended;
byte not_before;
bool is_blocked;
Exchange renewal, round;

/* Not known to the protocol: the time until some router can show the latest wave. */
byte display_delay;

#ifdef BROKEN_NOT_BEFORE_IGNORES_SEAL
#define LEADER_NOT_BEFORE fence
#elif defined(BROKEN_UNSEALED_GRANT_OMITS_NOT_BEFORE)
/* lease.applyGrant reads an absent field as 0. */
#define LEADER_NOT_BEFORE (seal_wait == UNKNOWN -> 0 : MAX(fence, seal_wait))
#else
#define LEADER_NOT_BEFORE MAX(fence, seal_wait)
#endif
#ifdef BROKEN_VOTE_OMITS_FENCE
#define WITNESS_NOT_BEFORE witness.earlier_promise
#elif defined(BROKEN_VOTE_OMITS_PROMISE)
#define WITNESS_NOT_BEFORE witness.fence_bound
#else
#define WITNESS_NOT_BEFORE MAX(witness.earlier_promise, witness.fence_bound)
#endif
#ifdef BROKEN_EXTENSION_WAIVES_SITE_LEASE
#define HAS_SITE_LEASE (!is_blocked || extended.expiry > 0)
#else
#define HAS_SITE_LEASE !is_blocked
#endif

#define HAS_LEASE (granted.expiry > 0 && HAS_SITE_LEASE || extended.expiry > 0)
#define HAS_PREVIOUS (IS_PENDING(router_state) && (granted.previous_expiry > 0 && HAS_SITE_LEASE || extended.previous_expiry > 0))
#define IS_ADMITTING (HAS_LEASE && !(HAS_PREVIOUS && IS_RELEASING(router_state)))
#define ADMITTED_WAVE (WAVE(router_state) - HAS_PREVIOUS)
#define SHOWN_WAVE (WAVE(router_state) - (IS_PENDING(router_state) && not_before > 0))
#define VISIBLE_WAVE (WAVE(state) - (display_delay > 0))

inline check_promises() {
	display_delay = MIN(display_delay, LEADER_NOT_BEFORE);
	display_delay = (witness.wave == WAVE(state) -> MIN(display_delay, WITNESS_NOT_BEFORE) : display_delay);
	/* Promise 2. */
	assert(SHOWN_WAVE <= VISIBLE_WAVE);
	assert(!IS_ADMITTING || ADMITTED_WAVE >= VISIBLE_WAVE)
}

inline log_state(wave, phase) {
	printf("the log has wave %d in phase %d\n", wave, phase);
	state = STATE(wave, phase);
	past_states = past_states | 1 << state;
	check_promises()
}

inline activate() {
	fence = 0;
	is_fence_exact = false;
	seal_wait = 0;
	display_delay = 0;
	holder.must_release = false;
	log_state(WAVE(state), ACTIVE)
}

inline clear_exchange(exchange) {
	exchange.stage = IDLE;
	exchange.lifetime = 0;
	exchange.state = 0;
	exchange.previous_expiry = 0;
	exchange.not_before = 0;
	exchange.is_blocked = false
}

/* The fence delay of a wave that is no longer the latest has no effect, because that wave is active. */
inline adopt_wave(new_wave) {
	if
	:: new_wave > witness.wave ->
#ifdef BROKEN_EARLIER_PROMISE_SET_ONCE
		witness.earlier_promise = (witness.wave == 1 -> witness.promise : witness.earlier_promise);
#else
		witness.earlier_promise = witness.promise;
#endif
		witness.fence_bound = (new_wave == WAVE(state) -> fence_delay : 0);
		witness.wave = new_wave
	:: else
	fi
}

active proctype Time() {
	do
	:: d_step {
		printf("tick\n");
		DECREASE(fence, 1);
		DECREASE(seal_wait, 1);
		DECREASE(display_delay, 1);
		DECREASE(holder.bound, 1);
		DECREASE(witness.promise, 1);
		DECREASE(witness.earlier_promise, 1);
		DECREASE(witness.fence_bound, 1);
		DECREASE(granted.expiry, 1);
		DECREASE(granted.previous_expiry, 1);
		DECREASE(extended.expiry, 1);
		DECREASE(extended.previous_expiry, 1);
		DECREASE(not_before, 1);
		DECREASE(renewal.lifetime, 1);
		DECREASE(renewal.previous_expiry, 1);
		DECREASE(round.lifetime, 1);
		if
		:: round.lifetime == 0 -> clear_exchange(round)
		:: else
		fi;
		check_promises()
	}
	od
}

#ifdef BROKEN_FENCE_DELAY_OMITS_BLOCKED_HOLDER
#define FENCE_DELAY (holder.is_live -> TTL : 0)
#else
#define FENCE_DELAY (holder.is_live || holder.bound > 0 -> TTL : 0)
#endif
#ifdef BROKEN_ACTIVATE_WITHOUT_SEAL
#define MAY_ACTIVATE (fence == 0)
#else
#define MAY_ACTIVATE (fence == 0 && seal_wait == 0)
#endif
#ifdef BROKEN_EARLY_ACTIVATION_WITHOUT_SEAL
#define MAY_ACTIVATE_EARLY !holder.must_release
#elif defined(BROKEN_EARLY_ACTIVATION_IGNORES_PROMISES)
#define MAY_ACTIVATE_EARLY (!holder.must_release && seal_wait != UNKNOWN)
#else
#define MAY_ACTIVATE_EARLY (!holder.must_release && seal_wait == 0)
#endif

active proctype Leader() {
	do
	:: d_step {
		!IS_PENDING(state) && WAVE(state) < LAST_WAVE ->
		fence_delay = FENCE_DELAY;
		fence = fence_delay;
		is_fence_exact = true;
#ifdef BROKEN_SEAL_BEFORE_COMMIT
		seal_wait = witness.promise;
#else
		seal_wait = UNKNOWN;
#endif
		display_delay = UNKNOWN;
		log_state(WAVE(state) + 1, SCHEDULED)
	}
#ifndef REACH_WAVE_FINISHED_BY_WITNESSES
	:: d_step {
		IS_PENDING(state) ->
		printf("the leader seals\n");
		adopt_wave(WAVE(state));
		seal_wait = MIN(seal_wait, witness.earlier_promise);
		check_promises()
	}
#endif
	:: d_step { IS_PENDING(state) && MAY_ACTIVATE -> activate() }
	:: d_step {
		IS_PENDING(state) && !IS_RELEASING(state) && IS_RELEASING(state + 1) ->
		holder.must_release = holder.is_live;
		log_state(WAVE(state), PHASE(state) + 1)
	}
	:: d_step { IS_RELEASING(state) -> holder.must_release = false; log_state(WAVE(state), PHASE(state) + 1) }
	:: d_step {
		IS_RELEASING(state) && MAY_ACTIVATE_EARLY ->
#ifdef REACH_EARLY_ACTIVATION
		CHECK_GOAL(WAVE(state) == LAST_WAVE && holder.is_live && HAS_PREVIOUS && fence == TTL);
#endif
		activate()
	}
	/* A new leader has no seal. Its later bound on the fence only postpones steps. */
	:: d_step { IS_PENDING(state) -> printf("the leader changes\n"); is_fence_exact = false; seal_wait = UNKNOWN }
	:: d_step { holder.is_live && holder.bound == 0 -> printf("the holder expires\n"); holder.is_live = false; holder.must_release = false }
#ifdef SITE_LEASE
	:: d_step {
		holder.is_live ->
		printf("the holder is blocked\n");
		holder.is_live = false;
		holder.must_release = false;
		is_blocked = true;
		renewal.is_blocked = renewal.stage == RESPONSE;
		check_promises()
	}
#endif
	/* Any node passes a committed state to the witness. */
	:: d_step { witness.wave < WAVE(state) -> printf("the witness adopts the next wave\n"); adopt_wave(witness.wave + 1); check_promises() }
	od
}

#ifdef BROKEN_PREVIOUS_GRANTED_UNTIL_SEAL
#define PREVIOUS_EXPIRY (seal_wait == UNKNOWN -> TTL : fence)
#else
#define PREVIOUS_EXPIRY fence
#endif
#ifdef BROKEN_BARRIER_ONLY_FOR_EPOCH
/* Wave 3 continues the epoch of wave 2. */
#define MAY_VOTE (WAVE(round.state) >= MIN(witness.wave, 2))
#else
#define MAY_VOTE (WAVE(round.state) >= witness.wave)
#endif
#ifdef BROKEN_ROUND_NAMES_NO_WAVE
#define IS_ROUND_CURRENT true
#else
#define IS_ROUND_CURRENT (WAVE(round.state) == WAVE(router_state))
#endif
/* Without OVERLAP, the router has one renewal or one round in flight. */
#ifdef OVERLAP
#define MAY_SEND(exchange) (exchange.stage == IDLE)
#else
#define MAY_SEND(exchange) (renewal.stage == IDLE && round.stage == IDLE)
#endif

inline apply_state(new_state) {
	if
	:: WAVE(new_state) != WAVE(router_state) ->
		granted.previous_expiry = granted.expiry;
		extended.previous_expiry = extended.expiry;
		not_before = UNKNOWN
	:: else
	fi;
	router_state = new_state;
	past_states = past_states >> new_state << new_state
}

/* An active wave uses none of these, so clearing them only merges equivalent states. */
inline finish_router_step() {
	if
	:: !IS_PENDING(router_state) -> granted.previous_expiry = 0; extended.previous_expiry = 0; not_before = 0
	:: else
	fi;
	check_promises()
}

hidden byte cursor;

active proctype Router() {
	do
	/* A request's state is the attempt that it releases, or 0. */
	:: d_step {
		MAY_SEND(renewal) ->
		printf("the router sends a renewal\n");
		renewal.stage = REQUEST;
		renewal.lifetime = TTL;
		renewal.state = (IS_RELEASING(router_state) -> router_state : 0)
	}
	:: d_step {
		renewal.stage == REQUEST ->
		printf("the log grants the renewal\n");
		holder.is_live = true;
		holder.bound = TTL;
		holder.must_release = holder.must_release && renewal.state != state;
		renewal.stage = RESPONSE;
		renewal.state = state;
		/* The router counts it from sending. */
		renewal.previous_expiry = (is_fence_exact && !IS_RELEASING(state) -> MAX(PREVIOUS_EXPIRY - (TTL - renewal.lifetime), 0) : 0);
		renewal.not_before = LEADER_NOT_BEFORE
	}
	:: d_step {
		renewal.stage == RESPONSE ->
		printf("the router receives the grant\n");
		if
		:: renewal.state > router_state -> apply_state(renewal.state)
		:: else
		fi;
		if
		:: WAVE(renewal.state) == WAVE(router_state) ->
			granted.expiry = MAX(granted.expiry, renewal.lifetime);
			granted.previous_expiry = MAX(granted.previous_expiry, renewal.previous_expiry);
			not_before = MIN(not_before, renewal.not_before)
		:: WAVE(renewal.state) == WAVE(router_state) - 1 -> granted.previous_expiry = MAX(granted.previous_expiry, renewal.lifetime)
		:: else
		fi;
		is_blocked = is_blocked && renewal.is_blocked;
		clear_exchange(renewal);
		finish_router_step()
	}
	:: d_step { renewal.stage != IDLE -> clear_exchange(renewal) }
	:: d_step {
		MAY_SEND(round) ->
		printf("the router starts a round for wave %d\n", WAVE(router_state));
		round.stage = REQUEST;
		round.lifetime = TTL;
		round.state = STATE(WAVE(router_state), SCHEDULED)
	}
	:: d_step {
		round.stage == REQUEST && MAY_VOTE ->
		printf("the witness votes\n");
		adopt_wave(WAVE(round.state));
		witness.promise = TTL;
		round.stage = RESPONSE;
		round.not_before = WITNESS_NOT_BEFORE;
		check_promises()
	}
	:: d_step {
		round.stage == RESPONSE && IS_ROUND_CURRENT ->
		printf("the router extends its lease\n");
		extended.expiry = MAX(extended.expiry, round.lifetime);
#ifdef BROKEN_EXTENSION_COVERS_PREVIOUS
		extended.previous_expiry = extended.expiry;
#endif
		not_before = MIN(not_before, round.not_before);
		clear_exchange(round);
		finish_router_step()
	}
	:: d_step { round.stage != IDLE -> clear_exchange(round) }
	/* A control node or a witness, however far behind, passes on the next state. */
	:: d_step {
		router_state < state ->
		cursor = router_state + 1;
		do
		:: past_states & 1 << cursor -> break
		:: else -> cursor++
		od;
		printf("the router learns wave %d in phase %d\n", WAVE(cursor), PHASE(cursor));
		apply_state(cursor);
		finish_router_step()
	}
	od
}

#define IS_SERVING(wave) (IS_ADMITTING && ADMITTED_WAVE == wave && SHOWN_WAVE == wave)

#ifdef REACH_SERVING_WITHOUT_GRANT
EXPECT_REACHABLE(IS_SERVING(1) && !holder.is_live)
#endif
/* The log stays in the phase in which the control group died, and no leader has sealed. */
#ifdef REACH_WAVE_FINISHED_BY_WITNESSES
EXPECT_REACHABLE(IS_SERVING(2) && router_state == state && IS_RELEASING(state) && holder.must_release && granted.expiry == 0)
#endif
#ifdef REACH_EARLY_ACTIVATION_WITH_DEAD_ROUTER
EXPECT_REACHABLE(VISIBLE_WAVE == 2 && WAVE(router_state) == 1 && granted.expiry == TTL)
#endif
