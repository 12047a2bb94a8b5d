/*
 * The control group loses its log and is restored from any earlier backup
 * (internal/control/state/recovery.go). The epoch that recovery commits must be above
 * every epoch that was served, and no router may then admit at a lower one.
 *
 * Routers restart, and learn and persist epochs, at any time. The operator may
 * drain a router that does not report, provided that the records of the others
 * cover what it served: docs/promises.md states this assumption.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#define TTL 2
#define LAST_LOST_EPOCH 4
#define ROUTER_COUNT 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { ORIGINAL, RECOVERING, RECOVERED };

typedef RouterState {
	byte epoch;
	byte expiry;
	/* EpochRecord.highest_epoch, in memory and on disk. */
	byte reserved_epoch;
	byte persisted_epoch;
	bool has_seen_recovery;
	bool is_awaited = true;
	/* Not known to the protocol. */
	byte served_epoch;
}

mtype group = ORIGINAL;
byte committed_epoch = 1;
byte backup_epoch = 1;
byte recovery_wait;
RouterState routers[ROUTER_COUNT];
hidden byte cursor;

#define router routers[_pid]
#ifdef BROKEN_SERVE_BEFORE_PERSISTING
#define IS_EPOCH_PERSISTED true
#else
#define IS_EPOCH_PERSISTED (router.persisted_epoch >= router.epoch)
#endif

active [ROUTER_COUNT] proctype Router() {
	do
	:: d_step {
		group == ORIGINAL ->
		router.epoch = committed_epoch;
		router.reserved_epoch = committed_epoch + 1;
		router.expiry = TTL
	}
	:: router.persisted_epoch = router.reserved_epoch
	:: d_step {
		router.expiry > 0 && IS_EPOCH_PERSISTED ->
		/* Promise 2: every lease of the lost log is for a lower epoch. */
		assert(group != RECOVERED);
		router.served_epoch = router.epoch
	}
	/* Restart. */
	:: d_step {
		router.epoch = 0;
		router.expiry = 0;
		router.reserved_epoch = router.persisted_epoch;
		router.has_seen_recovery = false
	}
	:: d_step { group == RECOVERING -> router.has_seen_recovery = true; router.expiry = 0 }
	:: d_step {
		group == RECOVERING && router.has_seen_recovery ->
		committed_epoch = MAX(committed_epoch, router.reserved_epoch);
		router.is_awaited = false
	}
	/* The operator drains this router. */
	:: d_step { group == RECOVERING && MAX(router.served_epoch, router.epoch) <= committed_epoch -> router.is_awaited = false }
	od
}

#ifdef BROKEN_IGNORE_UNREPORTED_ROUTER
#define HAVE_ALL_REPORTED (!routers[0].is_awaited || !routers[1].is_awaited)
#else
#define HAVE_ALL_REPORTED (!routers[0].is_awaited && !routers[1].is_awaited)
#endif

active proctype Control() {
	do
	:: d_step { group == ORIGINAL && committed_epoch < LAST_LOST_EPOCH -> committed_epoch++ }
	:: d_step { group == ORIGINAL -> backup_epoch = committed_epoch }
	:: d_step {
		group == ORIGINAL ->
		group = RECOVERING;
		committed_epoch = backup_epoch;
#ifndef BROKEN_NO_TTL_WAIT
		recovery_wait = TTL
#endif
	}
	:: d_step {
		group == RECOVERING && recovery_wait == 0 && HAVE_ALL_REPORTED ->
		group = RECOVERED;
		committed_epoch++;
		/* Epochs never repeat. */
		assert(committed_epoch > routers[0].served_epoch && committed_epoch > routers[1].served_epoch)
	}
	od
}

active proctype Time() {
	do
	:: d_step {
		for (cursor : 0 .. ROUTER_COUNT - 1) { routers[cursor].expiry = MAX(routers[cursor].expiry - 1, 0) }
		recovery_wait = MAX(recovery_wait - 1, 0)
	}
	od
}
