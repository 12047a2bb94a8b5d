/*
 * The control group loses its log and is restored from its oldest backup
 * (internal/control/leader/recovery.go). The epoch that recovery commits must be above
 * every epoch that was served, and no router may then admit at a lower one.
 *
 * Nodes 0 and 1 are routers, and node 2 is a worker. Each learns the state,
 * restarts and loses its disk at any time, and lease_ttl is raised at any time.
 * The only assumption is that of docs/promises.md: when the log is lost, one
 * node, the witness, has the last served epoch on a disk that was never
 * replaced. It keeps that disk, and the operator does not drain it.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#define SHORT_TTL 1
#define LONG_TTL 2
#define LAST_LOST_EPOCH 3
#define MACHINE_COUNT 3
#define WORKER 2
#define NO_WITNESS MACHINE_COUNT
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { ORIGINAL, RECOVERING, RECOVERED };

typedef NodeState {
	byte epoch;
	byte expiry;
	/* EpochRecord.highest_epoch, in memory and on disk. */
	byte reserved_epoch;
	byte persisted_epoch;
	/* EpochRecord.ttl_limit on disk. */
	byte persisted_ttl_limit = SHORT_TTL;
	bool has_held_lease;
	/* What the leader knows of the node. */
	bool has_acknowledged_limit;
	bool is_complete;
	bool is_awaited = true;
	/* Not known to the protocol. */
	bool has_lost_disk;
}

mtype group = ORIGINAL;
byte committed_epoch = 1;
byte announced_ttl = SHORT_TTL;
byte grantable_ttl = SHORT_TTL;
/* Time since the restore, up to LONG_TTL. */
byte recovery_age;
NodeState nodes[MACHINE_COUNT];

/* Not known to the protocol. */
byte served_epoch;
byte witness = NO_WITNESS;
hidden byte cursor;

#define node nodes[_pid]
#ifdef BROKEN_SERVE_BEFORE_PERSISTING
#define IS_EPOCH_PERSISTED true
#else
#define IS_EPOCH_PERSISTED (node.persisted_epoch >= node.epoch)
#endif

inline restart() {
	node.epoch = 0;
	node.expiry = 0;
	node.reserved_epoch = node.persisted_epoch;
	node.has_held_lease = false
}

active [MACHINE_COUNT] proctype Node() {
	do
	:: d_step {
		group == ORIGINAL ->
		node.reserved_epoch = committed_epoch + 1;
		node.persisted_ttl_limit = announced_ttl;
		node.has_acknowledged_limit = announced_ttl == LONG_TTL;
		if
		:: _pid != WORKER -> node.epoch = committed_epoch; node.expiry = grantable_ttl; node.has_held_lease = true
		:: else -> node.persisted_epoch = node.reserved_epoch
		fi
	}
	:: node.persisted_epoch = node.reserved_epoch
	:: d_step {
		node.expiry > 0 && IS_EPOCH_PERSISTED ->
		/* Promise 2: every lease of the lost log is for a lower epoch. */
		assert(group != RECOVERED);
		served_epoch = MAX(served_epoch, node.epoch);
		/* While the routers keep their disks, a witness exists. */
		assert(nodes[0].has_lost_disk || nodes[1].has_lost_disk || MAX(nodes[0].persisted_epoch, nodes[1].persisted_epoch) >= served_epoch)
	}
	:: d_step { restart() }
	:: d_step {
		_pid != witness ->
		node.persisted_epoch = 0;
		node.persisted_ttl_limit = SHORT_TTL;
		node.has_lost_disk = true;
		restart()
	}
	/* The log is lost. Outstanding leases may still serve their epochs. */
	:: d_step {
		group == ORIGINAL && !node.has_lost_disk && node.persisted_epoch >= MAX(served_epoch, MAX(nodes[0].epoch, nodes[1].epoch)) ->
		witness = _pid;
		group = RECOVERING;
		committed_epoch = 1;
		announced_ttl = SHORT_TTL;
		grantable_ttl = SHORT_TTL;
		for (cursor : 0 .. MACHINE_COUNT - 1) { nodes[cursor].has_acknowledged_limit = false; nodes[cursor].has_lost_disk = true }
		skip
	}
	:: d_step {
		group == RECOVERING ->
		node.expiry = 0;
		committed_epoch = MAX(committed_epoch, node.reserved_epoch);
#ifndef BROKEN_IGNORE_RECORDED_TTL
		announced_ttl = MAX(announced_ttl, node.persisted_ttl_limit);
#endif
#ifdef BROKEN_TRUST_RESTARTED_ROUTER
		node.is_complete = true;
#else
		node.is_complete = node.is_complete || node.has_held_lease;
#endif
		node.is_awaited = false
	}
	/* The operator drains this node. */
	:: d_step { group == RECOVERING && _pid != witness -> node.is_awaited = false }
	od
}

#ifdef BROKEN_IGNORE_UNREPORTED_ROUTER
#define HAVE_ROUTERS_REPORTED (!nodes[0].is_awaited || !nodes[1].is_awaited)
#else
#define HAVE_ROUTERS_REPORTED (!nodes[0].is_awaited && !nodes[1].is_awaited)
#endif

#ifdef BROKEN_IGNORE_UNREPORTED_WORKER
#define IS_WORKER_AWAITED false
#else
#define IS_WORKER_AWAITED (nodes[WORKER].is_awaited && !(nodes[0].is_complete && nodes[1].is_complete))
#endif

#ifdef BROKEN_GRANT_BEFORE_LIMIT_IS_PERSISTED
#define IS_LIMIT_PERSISTED (announced_ttl == LONG_TTL)
#else
#define IS_LIMIT_PERSISTED (nodes[0].has_acknowledged_limit && nodes[1].has_acknowledged_limit && nodes[WORKER].has_acknowledged_limit)
#endif

#ifdef BROKEN_NO_TTL_WAIT
#define HAVE_LEASES_EXPIRED true
#else
#define HAVE_LEASES_EXPIRED (recovery_age >= announced_ttl)
#endif

active proctype Control() {
	do
	:: d_step { group == ORIGINAL && committed_epoch < LAST_LOST_EPOCH -> committed_epoch++ }
	:: d_step { group == ORIGINAL -> announced_ttl = LONG_TTL }
	:: d_step { group == ORIGINAL && IS_LIMIT_PERSISTED -> grantable_ttl = LONG_TTL }
	:: d_step {
		group == RECOVERING && HAVE_LEASES_EXPIRED && HAVE_ROUTERS_REPORTED && !IS_WORKER_AWAITED ->
		group = RECOVERED;
		committed_epoch++;
		/* Epochs never repeat. */
		assert(committed_epoch > served_epoch)
	}
	od
}

active proctype Time() {
	do
	:: d_step {
		for (cursor : 0 .. MACHINE_COUNT - 1) { nodes[cursor].expiry = MAX(nodes[cursor].expiry - 1, 0) }
		recovery_age = recovery_age + (group != ORIGINAL && recovery_age < LONG_TTL)
	}
	od
}
