/*
 * A Raft member restarts on a silently restored disk (internal/control/consensus).
 *
 * The log has one entry: the commit of one epoch. Its value is the version, and
 * its term is that of the last leader to write it. A candidate collects votes,
 * and a leader acknowledgements, any time before it acts on them, which covers
 * their delay. Member 0 is the one that is restored, to any earlier state of its
 * disk, any number of times. Its machine's memory may keep a marker of its last
 * write. Membership change is not modelled.
 *
 * Each BROKEN_ macro removes one rule, and must make an assertion fail.
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 5
#endif
#ifndef LAST_TERM
#define LAST_TERM 2
#endif
/* Bit set of the members that campaign, among members 0 to 2. */
#ifndef CANDIDATES
#define CANDIDATES 6
#endif

#define BIT(member) (1 << (member))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define IS_MAJORITY(set) (2 * COUNT(set) > MEMBER_COUNT)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { FOLLOWER, CANDIDATE, LEADER, POLLING };

typedef Disk {
	byte term;
	bool has_voted;
	byte entry_term;
	byte version;
}

Disk disks[MEMBER_COUNT];
mtype roles[MEMBER_COUNT] = FOLLOWER;
/* A candidate's votes, or a leader's acknowledgements. */
byte supporters[MEMBER_COUNT];

/* Member 0's copied disk, start-up poll and vote floor. */
Disk backup;
byte answered;
bool has_leader_answered;
byte floor_term;
byte floor_entry_term;
/* When member 0 started, its disk had the write that the marker names. */
bool is_disk_verified;

#ifdef BROKEN_ROUTERS_AS_WITNESSES
/* The newest committed entry that any router has seen. */
byte witnessed_entry_term;
#endif

#define ARE_DISKS_EQUAL(a, b) (a.term == b.term && a.has_voted == b.has_voted && a.entry_term == b.entry_term)

#if defined(BROKEN_MARKER_COPIED_TO_PEER) || defined(BROKEN_MARKER_MOVED_TO_PEER)
#define PEER_STORES_MARKER
/* The marker of member 0's clean stop. Member 1 keeps it until the two next exchange a message. */
Disk peer_marker;
bool has_peer_marker;
#define EXPIRE_PEER_MARKER(peer) has_peer_marker = has_peer_marker && (BIT(peer) | BIT(_pid)) != (BIT(0) | BIT(1))
#else
#define EXPIRE_PEER_MARKER(peer) skip
#endif

byte terms_with_leader;
byte committed_version;
hidden byte cursor;

inline copy_disk(destination, source) {
	destination.term = source.term;
	destination.has_voted = source.has_voted;
	destination.entry_term = source.entry_term;
	destination.version = source.version
}

inline follow_term(new_term) {
	disks[_pid].has_voted = disks[_pid].has_voted && new_term == disks[_pid].term;
	disks[_pid].term = new_term;
	roles[_pid] = FOLLOWER;
	supporters[_pid] = 0
}

/*
 * This rule has no broken variant: a leader here writes its entry as it wins, so
 * REACHES_FLOOR implies it. The simulation shows that the real code needs both.
 */
#define IS_TERM_ABOVE_FLOOR(disk) (_pid != 0 || disk.term > floor_term)
#ifdef BROKEN_VOTE_FOR_OLDER_LOG
#define REACHES_FLOOR(disk) true
#else
#define REACHES_FLOOR(disk) (_pid != 0 || disk.entry_term >= floor_entry_term)
#endif

inline receive_from(peer) {
	if
	:: d_step {
		peer != _pid && roles[peer] == CANDIDATE && roles[_pid] != POLLING &&
		(disks[peer].term > disks[_pid].term || disks[peer].term == disks[_pid].term && !disks[_pid].has_voted) &&
		disks[peer].entry_term >= disks[_pid].entry_term && IS_TERM_ABOVE_FLOOR(disks[peer]) && REACHES_FLOOR(disks[peer]) ->
		EXPIRE_PEER_MARKER(peer);
		follow_term(disks[peer].term);
		disks[_pid].has_voted = true;
		supporters[peer] = supporters[peer] | BIT(_pid)
	}
	:: d_step {
		peer != _pid && roles[peer] == LEADER && roles[_pid] != POLLING && disks[peer].term >= disks[_pid].term ->
		EXPIRE_PEER_MARKER(peer);
		follow_term(disks[peer].term);
		disks[_pid].entry_term = disks[peer].entry_term;
		disks[_pid].version = disks[peer].version;
		supporters[peer] = supporters[peer] | BIT(_pid)
	}
#ifdef BROKEN_APPEND_WHILE_POLLING
	:: d_step {
		roles[peer] == LEADER && roles[_pid] == POLLING && disks[peer].term >= disks[_pid].term ->
		supporters[peer] = supporters[peer] | BIT(_pid)
	}
#endif
	fi
}

active [MEMBER_COUNT] proctype Member() {
	do
	:: d_step {
		CANDIDATES & BIT(_pid) && roles[_pid] != POLLING && disks[_pid].term < LAST_TERM && REACHES_FLOOR(disks[_pid]) ->
		disks[_pid].term++;
		disks[_pid].has_voted = true;
		roles[_pid] = CANDIDATE;
		supporters[_pid] = BIT(_pid)
	}
	:: d_step {
		roles[_pid] == CANDIDATE && IS_MAJORITY(supporters[_pid]) ->
		assert(!(terms_with_leader & BIT(disks[_pid].term)));
		terms_with_leader = terms_with_leader | BIT(disks[_pid].term);
		roles[_pid] = LEADER;
		supporters[_pid] = BIT(_pid);
		disks[_pid].entry_term = disks[_pid].term;
		disks[_pid].version = (disks[_pid].version == 0 -> disks[_pid].term : disks[_pid].version)
	}
	:: d_step {
		roles[_pid] == LEADER && IS_MAJORITY(supporters[_pid]) ->
		/* Promise 3: the epoch is committed once. */
		assert(committed_version == 0 || committed_version == disks[_pid].version);
		committed_version = disks[_pid].version
	}
#ifdef BROKEN_ROUTERS_AS_WITNESSES
	:: d_step { roles[_pid] == LEADER && IS_MAJORITY(supporters[_pid]) -> witnessed_entry_term = disks[_pid].entry_term }
#endif
	:: receive_from(0)
	:: receive_from(1)
	:: receive_from(2)
	/* Answer member 0's poll. */
	:: d_step {
		_pid != 0 && roles[0] == POLLING && !(answered & BIT(_pid)) ->
#ifdef PEER_STORES_MARKER
		is_disk_verified = is_disk_verified || _pid == 1 && has_peer_marker && ARE_DISKS_EQUAL(peer_marker, disks[0]);
		EXPIRE_PEER_MARKER(0);
#endif
		answered = answered | BIT(_pid);
		has_leader_answered = has_leader_answered && disks[_pid].term <= floor_term || roles[_pid] == LEADER && disks[_pid].term >= floor_term;
		floor_term = MAX(floor_term, disks[_pid].term);
		floor_entry_term = MAX(floor_entry_term, disks[_pid].entry_term)
	}
	od
}

#if defined(BROKEN_NO_POLL)
#define IS_POLL_COMPLETE true
#elif defined(BROKEN_POLL_WITHOUT_LEADER)
#define IS_POLL_COMPLETE IS_MAJORITY(answered)
#elif defined(BROKEN_POLL_WITHOUT_MAJORITY)
#define IS_POLL_COMPLETE has_leader_answered
#elif defined(BROKEN_ROUTERS_AS_WITNESSES)
/* Every router answers at once, and no earlier leader is still running. That is not enough. */
#define IS_POLL_COMPLETE (IS_MAJORITY(answered | 1) && disks[0].entry_term >= witnessed_entry_term && roles[1] != LEADER && roles[2] != LEADER)
#else
#define IS_POLL_COMPLETE (IS_MAJORITY(answered) && has_leader_answered || COUNT(answered) == MEMBER_COUNT - 1 || is_disk_verified && IS_MAJORITY(answered | 1))
#endif

#if defined(BROKEN_MARKER_DURING_POLL)
#define HAS_MARKER (roles[0] == POLLING || disks[0].entry_term >= floor_entry_term)
#elif defined(BROKEN_MARKER_BELOW_FLOOR)
#define HAS_MARKER (roles[0] != POLLING || is_disk_verified)
#else
#define HAS_MARKER (is_disk_verified || roles[0] != POLLING && disks[0].entry_term >= floor_entry_term)
#endif

#ifdef BROKEN_MARKER_NOT_COMPARED
#define IS_BACKUP_CURRENT true
#else
#define IS_BACKUP_CURRENT ARE_DISKS_EQUAL(backup, disks[0])
#endif

inline restart_member() {
	is_disk_verified = HAS_MARKER && IS_BACKUP_CURRENT;
	copy_disk(disks[0], backup);
	roles[0] = POLLING;
	supporters[0] = 0;
	answered = 0;
	has_leader_answered = false;
	floor_term = backup.term;
	floor_entry_term = 0;
#ifndef BROKEN_UNLIMITED_VOTE_LIFETIME
	/* The poll starts after every election that was open at the restart has closed. */
	for (cursor : 1 .. MEMBER_COUNT - 1) {
		if
		:: roles[cursor] == CANDIDATE -> roles[cursor] = FOLLOWER; supporters[cursor] = 0
		:: else
		fi
	}
	skip
#endif
}

active proctype Restore() {
	do
	:: d_step { copy_disk(backup, disks[0]) }
	/* The machine restarts. */
	:: d_step { roles[0] == POLLING && answered == 0 -> is_disk_verified = false }
	:: d_step { restart_member() }
#ifdef PEER_STORES_MARKER
	:: d_step {
		HAS_MARKER ->
		copy_disk(peer_marker, disks[0]);
		has_peer_marker = true;
		restart_member();
#ifdef BROKEN_MARKER_MOVED_TO_PEER
		is_disk_verified = false
#endif
	}
#endif
	:: d_step {
		roles[0] == POLLING && IS_POLL_COMPLETE ->
#ifndef BROKEN_POLLED_TERM_NOT_ADOPTED
		disks[0].term = floor_term;
#endif
		roles[0] = FOLLOWER;
		answered = 0;
		has_leader_answered = false
	}
	od
}
