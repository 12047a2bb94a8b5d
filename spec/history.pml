/*
 * Every control disk is replaced by an earlier copy, which may be the founding data or a
 * backup. That group runs for any time, and is then overridden
 * (internal/controlapi/continuity.go, internal/control/state/servingstate.go). The copy,
 * the replacement and the override each happen in any phase of a bake, a wave or a rollback.
 *
 * One router restarts at any time, on an intact disk. No cohort's epoch may fall or change its
 * version, and recovery must give each cohort the version that it last had, without skipping a bake.
 * A lease is one atomic step here; cutover.pml and epoch_recovery.pml cover time and several nodes.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#define COHORT_COUNT 2
#define LAST_EPOCH 3
#define LAST_INDEX 11
#define RECOVERY_INDEX 20
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A desired state. Cohort 0 is the canary. A version is named by the epoch that introduced it. */
typedef DesiredState {
	byte log_index;
	/* The first index of the branch that began after the replacement, or 0. */
	byte fork_index;
	byte epoch;
	byte wave_index;
	byte current;
	byte previous;
	bool is_baking;
	bool is_rollback_staging;
	/* The cohorts of the pending wave, as a bitmap. */
	byte moving;
	byte cohort_epochs[COHORT_COUNT];
	byte cohort_versions[COHORT_COUNT];
}

mtype = { ORIGINAL, REPLACED, RECOVERED };

mtype era = ORIGINAL;
DesiredState group;
/* Initially the founding data. */
DesiredState copy;
/* The router's epoch record. */
DesiredState record;
bool has_fence_passed;
/* Log entries since the last change of the desired state. */
byte renewal_count;

/* Not known to the protocol. */
DesiredState accepted;
bool has_lost_accepted_state;
byte served_epochs[COHORT_COUNT];
byte served_versions[COHORT_COUNT];
hidden byte cohort;
hidden byte highest_epoch;
hidden byte new_version;

#define IS_MOVING(state) ((state.moving >> cohort) & 1)
#define IS_SPLIT (group.cohort_epochs[1] != group.epoch)
#define CAN_CHANGE (era != RECOVERED && group.log_index < LAST_INDEX)

#ifdef BROKEN_IGNORE_LINEAGE
#define IS_SAME_BRANCH true
#else
#define IS_SAME_BRANCH (group.fork_index == 0 || group.fork_index > record.log_index || record.fork_index == group.fork_index)
#endif
#ifdef BROKEN_IGNORE_LOG_INDEX
#define IS_NOT_OLDER true
#else
#define IS_NOT_OLDER (group.log_index >= record.log_index)
#endif
#define IS_CONTINUED (era == RECOVERED || IS_NOT_OLDER && IS_SAME_BRANCH && group.epoch >= record.epoch)

/* A wave and a bake's verdict need the router's reports. */
#ifdef BROKEN_COUNT_DIVERGENT_REPORTS
#define HAS_REPORT true
#else
#define HAS_REPORT IS_CONTINUED
#endif

#ifdef BROKEN_ORDER_BY_LOG_INDEX
#define IS_RECORD_NEWER (record.log_index > group.log_index)
#else
#define IS_RECORD_NEWER (record.epoch > group.epoch || record.epoch == group.epoch && \
	(record.wave_index > group.wave_index || record.wave_index == group.wave_index && record.log_index > group.log_index))
#endif

inline assign(target, source) {
	target.log_index = source.log_index;
	target.fork_index = source.fork_index;
	target.epoch = source.epoch;
	target.wave_index = source.wave_index;
	target.current = source.current;
	target.previous = source.previous;
	target.is_baking = source.is_baking;
	target.is_rollback_staging = source.is_rollback_staging;
	target.moving = source.moving;
	for (cohort : 0 .. COHORT_COUNT - 1) {
		target.cohort_epochs[cohort] = source.cohort_epochs[cohort];
		target.cohort_versions[cohort] = source.cohort_versions[cohort]
	}
}

inline end_wave(state) {
	for (cohort : 0 .. COHORT_COUNT - 1) {
		if
		:: IS_MOVING(state) -> state.cohort_epochs[cohort] = state.epoch; state.cohort_versions[cohort] = state.current
		:: else
		fi
	}
	state.moving = 0
}

inline stamp_state() {
	if
	:: era == REPLACED && group.fork_index == 0 ->
#ifdef BROKEN_BRANCH_BEGINS_AT_ITS_FIRST_CHANGE
		group.fork_index = group.log_index + renewal_count + 1
#else
		group.fork_index = group.log_index + 1
#endif
	:: else
	fi;
	group.log_index = group.log_index + renewal_count + 1;
	renewal_count = 0
}

inline commit_wave(cohorts) {
	group.moving = cohorts;
	has_fence_passed = false;
	stamp_state()
}

inline commit_epoch(version, cohorts) {
	new_version = version;
	group.previous = group.current;
	group.current = new_version;
	group.epoch++;
	group.wave_index = 0;
	commit_wave(cohorts)
}

#define CAN_COMMIT (CAN_CHANGE && group.moving == 0 && HAS_REPORT)
#define CAN_START (CAN_COMMIT && group.epoch < LAST_EPOCH && !IS_SPLIT && !group.is_baking && !group.is_rollback_staging)
/* A group that runs from a copy can give an epoch another version. */
#define NEW_VERSION (group.epoch + 1 + LAST_EPOCH * (era == REPLACED))

active proctype Control() {
	do
	:: d_step { CAN_START -> commit_epoch(NEW_VERSION, 3) }
	:: d_step { CAN_START && group.epoch > 0 -> group.is_baking = true; commit_epoch(NEW_VERSION, 3) }
	:: d_step { CAN_START && group.epoch > 0 -> group.is_baking = true; commit_epoch(NEW_VERSION, 1) }
	:: d_step { CAN_COMMIT && IS_SPLIT && !group.is_baking && !group.is_rollback_staging -> group.wave_index++; commit_wave(2) }
	:: d_step { CAN_COMMIT && group.is_baking && !group.is_rollback_staging -> group.is_baking = false; stamp_state() }
	:: d_step { CAN_CHANGE && group.previous != 0 && !group.is_rollback_staging -> group.is_rollback_staging = true; stamp_state() }
	/* A rollback's first wave takes every cohort that never left its version. */
	:: d_step {
		CAN_COMMIT && group.is_rollback_staging && group.epoch < LAST_EPOCH ->
		group.is_baking = false; group.is_rollback_staging = false; commit_epoch(group.previous, 3)
	}
	:: d_step {
		CAN_COMMIT && group.is_rollback_staging && group.epoch < LAST_EPOCH && !IS_SPLIT ->
		group.is_baking = false; group.is_rollback_staging = false; commit_epoch(group.previous, 1)
	}
	:: d_step { group.moving != 0 -> has_fence_passed = true }
	:: d_step { CAN_CHANGE && group.moving != 0 && has_fence_passed -> end_wave(group); stamp_state() }
	/* Any other change, with which a copy outruns the router's log index. */
	:: d_step { CAN_CHANGE && era == REPLACED -> stamp_state() }
	:: d_step { era == REPLACED && group.log_index + renewal_count < LAST_INDEX -> renewal_count++ }
	:: d_step { era == ORIGINAL -> assign(copy, group); skip }
	:: d_step {
		era == ORIGINAL ->
		era = REPLACED;
		assign(group, copy);
		/* The new leader can only bound the fence from above. */
		has_fence_passed = true;
		has_lost_accepted_state = group.log_index < accepted.log_index
	}
	:: d_step {
		era != RECOVERED ->
		highest_epoch = MAX(group.epoch, record.epoch);
		end_wave(group);
		end_wave(accepted);
		if
		:: IS_RECORD_NEWER -> assign(group, record); skip
		:: else -> if :: !has_lost_accepted_state -> assign(accepted, group); skip :: else fi
		fi;
		for (cohort : 0 .. COHORT_COUNT - 1) {
#ifdef BROKEN_ONE_VERSION_FOR_ALL
			group.cohort_versions[cohort] = (group.is_baking -> group.previous : group.current);
#endif
			assert(group.cohort_versions[cohort] == accepted.cohort_versions[cohort]);
			group.cohort_epochs[cohort] = highest_epoch + 1 + (group.cohort_versions[cohort] == group.current)
		}
		assert(group.is_baking || !accepted.is_baking);
		group.epoch = highest_epoch + 2;
		group.log_index = RECOVERY_INDEX;
		era = RECOVERED
	}
	od
}

active proctype Router() {
	do
	/* A renewal, and a request of each cohort. */
	:: d_step {
		IS_CONTINUED ->
		assign(accepted, group);
		assign(record, group);
#ifdef BROKEN_PENDING_WAVE_NOT_RECORDED
		record.moving = 0;
#endif
#ifdef BROKEN_BAKE_NOT_RECORDED
		record.is_baking = false;
#endif
		end_wave(record);
		if :: has_fence_passed -> end_wave(accepted) :: else fi;
		for (cohort : 0 .. COHORT_COUNT - 1) {
			assert(accepted.cohort_epochs[cohort] > served_epochs[cohort] ||
				accepted.cohort_epochs[cohort] == served_epochs[cohort] && accepted.cohort_versions[cohort] == served_versions[cohort]);
			served_epochs[cohort] = accepted.cohort_epochs[cohort];
			served_versions[cohort] = accepted.cohort_versions[cohort]
		}
		skip
	}
#ifdef BROKEN_RESTART_IGNORES_RECORD
	:: d_step { record.log_index = 0; record.epoch = 0 }
#endif
	od
}
