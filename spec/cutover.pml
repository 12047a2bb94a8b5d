/*
 * Leases, waves, the scheduled fence and early activation (internal/control/state,
 * internal/control/leader, internal/lease).
 *
 * Time is discrete and unbounded: each timer counts down to 0. Any step may be
 * postponed for any time, which covers pauses and network delay. Clock rate
 * error and the commit gate are not modelled.
 *
 * The Raft log is the variable `state`. An entry takes effect when it is
 * proposed, because its result depends only on the entries before it; the delay
 * until it commits is part of the response's delay. An expiry is the exception:
 * the leader decides it from the applied state, so it takes two steps.
 *
 * Waves are numbered across epochs. Each starts an epoch or continues the last
 * one. A new epoch may interrupt another's waves, as a rollback does.
 *
 * One router and one cohort stand for any number. The assertions compare them with
 * one instant for each wave, which does not depend on the router: it shows the cohort
 * no byte of its next epoch before that instant, and admits nothing lower after it.
 * Other routers could only forbid an early activation that this model allows.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#define TTL 4
#define LAST_WAVE 3

#if defined(BROKEN_WAVE_KEEPS_FENCE) || defined(BROKEN_RELEASE_NAMES_NO_WAVE) || defined(BROKEN_GRANT_NAMES_NO_WAVE) \
	|| defined(BROKEN_SPLIT_WITH_OLD_HOLDER) || defined(BROKEN_GRANT_TO_OLD_ROUTER)
#define COHORTS
#endif
/* Without COHORTS, every wave moves all clients. With it, one attempt keeps the search small. */
#ifdef COHORTS
#define ATTEMPT_COUNT 1
#else
#define ATTEMPT_COUNT 2
#endif

/* Each attempt at early activation has two phases: releasing (odd), then canceled (even). */
#define SCHEDULED 0
#define ACTIVE (2 * ATTEMPT_COUNT + 1)

/* A state increases with each entry that changes it, so it is also its own log index. */
#define STATE(wave, phase) ((ACTIVE + 1) * ((wave) - 1) + (phase))
#define WAVE(state) ((state) / (ACTIVE + 1) + 1)
#define PHASE(state) ((state) % (ACTIVE + 1))
#define IS_RELEASING(state) (PHASE(state) % 2 == 1 && PHASE(state) != ACTIVE)
#define IS_CANCELED(state) (PHASE(state) % 2 == 0 && PHASE(state) != SCHEDULED)

#define UNKNOWN 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define DECREMENT(timer) timer = (timer == 0 || timer == UNKNOWN -> timer : timer - 1)

mtype = { IDLE, REQUEST, RESPONSE };

/* The control group's record of a router. */
typedef Holder {
	bool is_live;
	byte bound;
	bool must_release;
	bool is_expiry_proposed;
}

typedef Lease {
	byte state = STATE(1, ACTIVE);
	byte expiry;
	byte previous_expiry;
	byte not_before;
}

/* A router's renewal in flight. */
typedef Renewal {
	mtype stage = IDLE;
	byte age;
	/* The epoch and the attempt that the request acknowledges, or 0. */
	byte released_state;
	byte state;
	byte previous_expiry;
	byte not_before;
}

byte state = STATE(1, ACTIVE);
/* A bit for each logged state that can still be pushed to the router. */
int past_states = 1 << STATE(1, ACTIVE);
byte fence;
bool is_fence_exact;
Holder holder;
Lease lease;
Renewal renewal;

typedef Wave {
	byte epoch = 1;
	/* The cohort's epoch once the wave is active. */
	byte cohort_epoch = 1;
	/* Some cohort keeps a lower epoch. */
	bool defers;
}

Wave waves[LAST_WAVE + 1];
/* The router knows no cohorts, and so treats every wave as moving all of them. */
bool is_old_router;

#define EPOCH(state) waves[WAVE(state)].epoch
#define IS_SPLIT (waves[WAVE(state)].defers || PHASE(state) != ACTIVE && waves[WAVE(state) - 1].defers)
#define LABEL(wave) (is_old_router -> waves[wave].epoch : waves[wave].cohort_epoch)

/* Not known to the protocol: the time until the latest wave's instant. */
byte true_fence;

#define ADMITS_CURRENT (PHASE(lease.state) == ACTIVE || lease.previous_expiry == 0)
#ifdef BROKEN_ADMIT_WHILE_RELEASING
#define IS_PAUSED false
#else
#define IS_PAUSED (!ADMITS_CURRENT && IS_RELEASING(lease.state))
#endif
#ifdef BROKEN_NO_HOLD
#define IS_VISIBLE (lease.expiry > 0 && ADMITS_CURRENT)
#else
#define IS_VISIBLE (PHASE(lease.state) == ACTIVE || lease.not_before == 0)
#endif
#define IS_ADMITTING (lease.expiry > 0 && !IS_PAUSED)
#define EFFECTIVE_EPOCH waves[WAVE(state) - (true_fence > 0)].cohort_epoch

inline check_promises() {
	/* Promise 2. */
	assert(is_old_router && !IS_ADMITTING || LABEL(WAVE(lease.state) - !IS_VISIBLE) <= EFFECTIVE_EPOCH);
	assert(!IS_ADMITTING || LABEL(WAVE(lease.state) - !ADMITS_CURRENT) >= EFFECTIVE_EPOCH);
	/* Promises 4 and 5: a router that admits is in the live set. */
	assert(!IS_ADMITTING || holder.is_live)
}

inline log_state(wave, phase) {
	state = STATE(wave, phase);
	past_states = past_states | 1 << state;
	check_promises()
}

inline activate() {
	fence = 0;
	is_fence_exact = false;
	true_fence = 0;
	holder.must_release = false;
	log_state(WAVE(state), ACTIVE)
}

active proctype Time() {
	do
	:: d_step {
		DECREMENT(fence);
		DECREMENT(true_fence);
		DECREMENT(holder.bound);
		DECREMENT(lease.expiry);
		DECREMENT(lease.previous_expiry);
		DECREMENT(lease.not_before);
		renewal.age = (renewal.stage == IDLE -> 0 : MIN(renewal.age + 1, TTL));
		check_promises()
	}
	od
}

#ifdef BROKEN_ACTIVATE_WITHOUT_RELEASE
#define HAVE_ALL_RELEASED true
#else
#define HAVE_ALL_RELEASED !holder.must_release
#endif
#ifdef BROKEN_RELEASE_SURVIVES_CANCEL
#define MUST_RELEASE_AT_BEGIN (IS_CANCELED(state) -> holder.must_release : holder.is_live)
#else
#define MUST_RELEASE_AT_BEGIN holder.is_live
#endif

#ifdef BROKEN_COMMIT_BEFORE_ACTIVATE
#define CAN_COMMIT(wave) (WAVE(state) == wave - 1)
#else
#define CAN_COMMIT(wave) (state == STATE(wave - 1, ACTIVE))
#endif
#ifdef BROKEN_SPLIT_WITH_OLD_HOLDER
#define CAN_DEFER true
#else
#define CAN_DEFER !(is_old_router && holder.is_live)
#endif

inline commit(is_new_epoch, defers_some, moves_cohort) {
	waves[WAVE(state) + 1].epoch = EPOCH(state) + is_new_epoch;
	waves[WAVE(state) + 1].cohort_epoch = (moves_cohort -> EPOCH(state) + is_new_epoch : waves[WAVE(state)].cohort_epoch);
	waves[WAVE(state) + 1].defers = defers_some;
	fence = TTL;
#ifdef BROKEN_SHORT_FENCE
	fence--;
#endif
	true_fence = fence;
	is_fence_exact = true;
	log_state(WAVE(state) + 1, SCHEDULED)
}

active proctype Leader() {
	do
	:: d_step { CAN_COMMIT(2) || CAN_COMMIT(LAST_WAVE) -> commit(true, false, true) }
#ifdef COHORTS
	:: d_step { CAN_COMMIT(2) && CAN_DEFER -> commit(true, true, true) }
	:: d_step { CAN_COMMIT(2) && CAN_DEFER -> commit(true, true, false) }
	:: d_step { CAN_COMMIT(LAST_WAVE) && waves[2].defers -> commit(false, false, true) }
#endif
	:: d_step { PHASE(state) != ACTIVE && fence == 0 -> activate() }
	:: d_step {
		(PHASE(state) == SCHEDULED || IS_CANCELED(state)) && IS_RELEASING(state + 1) ->
		holder.must_release = MUST_RELEASE_AT_BEGIN;
		log_state(WAVE(state), PHASE(state) + 1)
	}
	:: d_step { IS_RELEASING(state) -> log_state(WAVE(state), PHASE(state) + 1) }
	:: d_step { IS_RELEASING(state) && HAVE_ALL_RELEASED -> activate() }
#ifdef BROKEN_ACTIVATE_AFTER_CANCEL
	:: d_step { IS_CANCELED(state) && HAVE_ALL_RELEASED -> activate() }
#endif
	/* A new leader appended the commit later, so its bound on the fence is later. */
	:: d_step { PHASE(state) != ACTIVE -> is_fence_exact = false }
	:: d_step { PHASE(state) != ACTIVE && fence < TTL -> is_fence_exact = false; fence++ }
	od
}

#ifdef BROKEN_WAVE_KEEPS_FENCE
#define IS_NEW_WAVE(new_state) (EPOCH(new_state) != EPOCH(lease.state))
#else
#define IS_NEW_WAVE(new_state) (WAVE(new_state) != WAVE(lease.state))
#endif

inline apply_state(new_state) {
	if
	:: IS_NEW_WAVE(new_state) -> lease.previous_expiry = lease.expiry; lease.not_before = UNKNOWN
	:: else
	fi;
	lease.state = new_state;
	past_states = past_states >> new_state << new_state
}

inline clear_renewal() {
	renewal.stage = IDLE;
	renewal.age = 0;
	renewal.released_state = 0;
	renewal.state = 0;
	renewal.previous_expiry = 0;
	renewal.not_before = 0
}

inline log_grant() {
	holder.is_live = true;
	holder.bound = TTL;
#ifndef BROKEN_EXPIRY_NAMES_NO_GRANT
	holder.is_expiry_proposed = false;
#endif
}

#ifdef BROKEN_NEW_LEADER_EXTENDS_PREVIOUS
#define EXTENDS_PREVIOUS !IS_RELEASING(state)
#else
#define EXTENDS_PREVIOUS (is_fence_exact && !IS_RELEASING(state))
#endif
#ifdef BROKEN_EXPIRY_FROM_RECEIPT
#define FROM_SENDING(duration) (duration)
#else
#define FROM_SENDING(duration) (duration - renewal.age)
#endif
#ifdef BROKEN_NOT_BEFORE_FROM_SENDING
#define FROM_RECEIPT(duration) MAX(duration - renewal.age, 0)
#else
#define FROM_RECEIPT(duration) (duration)
#endif
#ifdef BROKEN_ACCEPT_LOWER_INDEX
#define IS_CURRENT(received_state) true
#else
#define IS_CURRENT(received_state) (received_state >= lease.state)
#endif
#ifdef BROKEN_RELEASE_NAMES_NO_ATTEMPT
#define IS_RELEASED (renewal.released_state != 0 && WAVE(renewal.released_state) == WAVE(state))
#elif defined(BROKEN_RELEASE_NAMES_NO_WAVE)
#define IS_RELEASED (EPOCH(renewal.released_state) == EPOCH(state) && PHASE(renewal.released_state) == PHASE(state))
#else
#define IS_RELEASED (renewal.released_state == state)
#endif
#ifdef BROKEN_GRANT_NAMES_NO_EPOCH
#define IS_SAME_WAVE(received_state) true
#elif defined(BROKEN_GRANT_NAMES_NO_WAVE)
#define IS_SAME_WAVE(received_state) (EPOCH(received_state) == EPOCH(lease.state))
#else
#define IS_SAME_WAVE(received_state) (WAVE(received_state) == WAVE(lease.state))
#endif
#ifdef BROKEN_GRANT_TO_OLD_ROUTER
#define CAN_GRANT true
#else
#define CAN_GRANT (!is_old_router || !IS_SPLIT)
#endif

inline apply_grant() {
	lease.expiry = MAX(lease.expiry, FROM_SENDING(TTL));
	lease.previous_expiry = MAX(lease.previous_expiry, FROM_SENDING(renewal.previous_expiry));
	lease.not_before = MIN(lease.not_before, FROM_RECEIPT(renewal.not_before))
}

hidden byte cursor;

/* One router, and the control group's handling of that router. */
active proctype Router() {
#ifdef COHORTS
	if
	:: is_old_router = true
	:: skip
	fi;
#endif
	do
	:: d_step {
		renewal.stage == IDLE ->
		renewal.stage = REQUEST;
		renewal.released_state = (IS_RELEASING(lease.state) -> lease.state : 0)
	}
	:: d_step {
		renewal.stage == REQUEST && CAN_GRANT ->
		log_grant();
		holder.must_release = holder.must_release && !IS_RELEASED;
		renewal.released_state = 0;
		renewal.stage = RESPONSE;
		renewal.state = state;
		renewal.previous_expiry = (EXTENDS_PREVIOUS -> fence : 0);
		renewal.not_before = fence
	}
	/* A refused renewal still acknowledges a release. */
	:: d_step { renewal.stage == REQUEST && !CAN_GRANT -> holder.must_release = holder.must_release && !IS_RELEASED; clear_renewal() }
#ifdef BROKEN_DEPOSED_LEADER_GRANTS
	:: d_step { renewal.stage == REQUEST -> renewal.stage = RESPONSE; renewal.state = STATE(1, ACTIVE) }
#endif
	:: d_step {
		renewal.stage == RESPONSE && IS_CURRENT(renewal.state) ->
		apply_state(renewal.state);
		apply_grant();
		clear_renewal();
		check_promises()
	}
	/* A response that arrives after a newer state extends only its own wave. */
	:: d_step {
		renewal.stage == RESPONSE && !IS_CURRENT(renewal.state) ->
		if
		:: IS_SAME_WAVE(renewal.state) -> apply_grant()
		:: WAVE(renewal.state) == WAVE(lease.state) - 1 -> lease.previous_expiry = MAX(lease.previous_expiry, FROM_SENDING(TTL))
		:: else
		fi;
		clear_renewal();
		check_promises()
	}
	/* The request or the response is lost. */
	:: d_step { renewal.stage != IDLE -> clear_renewal() }
	/* A duplicate or abandoned request arrives. */
	:: d_step { CAN_GRANT -> log_grant() }
	/* Some control node, however far behind, pushes the next state. */
	:: d_step {
		lease.state < state ->
		cursor = lease.state + 1;
		do
		:: past_states & 1 << cursor -> break
		:: else -> cursor++
		od;
		apply_state(cursor);
		check_promises()
	}
	:: d_step { holder.is_live && holder.bound == 0 -> holder.is_expiry_proposed = true }
	:: d_step {
		holder.is_expiry_proposed ->
		holder.is_expiry_proposed = false;
		holder.is_live = false;
		holder.must_release = false;
		check_promises()
	}
	od
}
