/* Elections, replication and the recovery poll. A handler's changes are synced
 * before its reply is sent. Only a leader's own appends are synced later. */

#define RECEIVER message.to
#define PEERS_OF(r) (7 - (1 << (r)))
#define MESSAGE_INDEX INDEX_OF(message.position)
#define MESSAGE_ENTRY_TERM TERM_OF(message.position)

inline copy_message(target, origin) {
	target.kind = origin.kind; target.from = origin.from; target.to = origin.to; target.term = origin.term;
	target.lineage = origin.lineage;
	target.position = origin.position; target.previous_term = origin.previous_term; target.outdated = origin.outdated;
	copy_segment(target.segment, origin.segment)
}

inline clear_message(cleared) {
	cleared.kind = 0; cleared.from = 0; cleared.to = 0; cleared.term = 0; cleared.lineage = 0;
	cleared.position = 0; cleared.previous_term = 0; cleared.outdated = 0;
	clear_segment(cleared.segment)
}

/* SEND and REPLY are macros because Spin rejects conditional expressions as inline arguments. */
#define SEND(sent_kind, sent_position) \
	message.position = sent_position; message.kind = sent_kind; message.from = actor; message.to = peer; \
	message.lineage = disk[actor].lineage; message.term = (sent_kind == POLL -> 0 : disk[actor].term)

/* Turns `message` into its reply, which echoes the incarnation and the epoch. */
#define REPLY(reply_kind, reply_position) \
	message.position = reply_position; message.kind = reply_kind; message.term = disk[RECEIVER].term; \
	message.lineage = disk[RECEIVER].lineage; previous = message.to; message.to = message.from; message.from = previous; \
	message.previous_term = 0; clear_segment(message.segment)

inline become_follower(r) {
	memory[r].role = FOLLOWER; memory[r].unsynced_count = 0; memory[r].grants = 0;
	memory[r].match[0] = 0; memory[r].match[1] = 0; memory[r].match[2] = 0
}

inline campaign(r) {
	printf("%d campaigns in term %d\n", r, disk[r].term + 1);
	become_follower(r);
	disk[r].term++; disk[r].vote = r; memory[r].role = CANDIDATE
}

/* Starts a process on the disk of r. Its new incarnation outdates its requests. */
inline start_process(r) {
	printf("%d starts: term=%d last=%d recovering=%d\n", r, disk[r].term, disk[r].last, disk[r].recovering);
	drop_covered_entries(r);
	become_follower(r);
	memory[r].commit = disk[r].flushed;
	memory[r].report[0] = 0; memory[r].report[1] = 0; memory[r].report[2] = 0;
	memory[r].awaited = (disk[r].recovering -> PEERS_OF(r) : 0);
	memory[r].is_polling = disk[r].recovering; memory[r].reported_term = 0; memory[r].empty_disks = 0;
	disk[r].vote = (disk[r].recovering -> SPENT : disk[r].vote); /* Unused until the poll ends, which spends it. */
	if /* Lineages only discard messages, so runs without stale witnesses omit them. */
	:: ((FAULT_KINDS) & STALE_WITNESS) && disk[r].recovering ->
		last_lineage++; disk[r].lineage = last_lineage;
#ifdef FORGET_PEER_LINEAGES
		for (j : 0 .. REPLICA_COUNT - 1) { disk[r].peer_lineage[j] = 0 }
#endif
	:: else
	fi;
	if
#ifndef IGNORE_INCARNATION
	:: delayed.kind != 0 && (IS_REPLY(delayed) -> delayed.to : delayed.from) == r -> delayed.outdated = 1
#endif
	:: else
	fi
}

#ifdef COMMIT_BEFORE_OWN_SYNC
#define HAS_QUORUM(r, index) \
	((SYNCED(r) >= index) + (memory[r].match[0] >= index) + (memory[r].match[1] >= index) + (memory[r].match[2] >= index) >= 2)
#else
#define HAS_QUORUM(r, index) \
	(SYNCED(r) >= index && (memory[r].match[0] >= index || memory[r].match[1] >= index || memory[r].match[2] >= index))
#endif

inline advance_commit(r) {
	for (i : memory[r].commit + 1 .. disk[r].last) {
		if
		:: ENTRY(r, i) == disk[r].term && HAS_QUORUM(r, i) ->
			for (j : memory[r].commit + 1 .. i) {
				if
				:: j <= disk[r].flushed /* Only with COMPACT_UNCOMMITTED. */
				:: else ->
					commit_term[j - 1] = (committed[j - 1] == 0 -> disk[r].term : commit_term[j - 1]);
					assert(committed[j - 1] == 0 || committed[j - 1] == POSITION(ENTRY(r, j), j));
					committed[j - 1] = POSITION(ENTRY(r, j), j)
				fi
			}
			memory[r].commit = i
		:: else
		fi
	}
	/* A match index at or below the commit index has no further effect. */
	for (i : 0 .. REPLICA_COUNT - 1) {
		memory[r].match[i] = (memory[r].match[i] > memory[r].commit -> memory[r].match[i] : 0)
	}
	skip
}

inline finish_recovery_if_current(r) {
	if
	:: disk[r].recovering && !memory[r].is_polling && COVERS_REPORTS(r, LAST_POSITION(r)) ->
		disk[r].recovering = 0;
		memory[r].report[0] = 0; memory[r].report[1] = 0; memory[r].report[2] = 0;
		lossy_replica = (lossy_replica == r -> NOBODY : lossy_replica)
	:: else
	fi
}

inline handle_request_vote() {
	if
	:: (disk[RECEIVER].vote == NOBODY || disk[RECEIVER].vote == message.from) &&
#ifndef VOTE_BELOW_REPORTS
	   COVERS_REPORTS(RECEIVER, message.position) &&
#endif
	   message.position >= LAST_POSITION(RECEIVER) ->
		disk[RECEIVER].vote = message.from; REPLY(GRANT, 0)
	:: else -> clear_message(message)
	fi
}

#if FOUNDING && !defined(ELECT_FIRST_BY_MAJORITY)
#define HAS_WON(r) (disk[r].last == 0 -> memory[r].grants == PEERS_OF(r) : memory[r].grants != 0)
#else
#define HAS_WON(r) (memory[r].grants != 0)
#endif

inline handle_grant() {
	memory[RECEIVER].grants = memory[RECEIVER].grants | (memory[RECEIVER].role == CANDIDATE -> 1 << message.from : 0);
	if
	:: HAS_WON(RECEIVER) ->
		assert((terms_with_leader & (1 << message.term)) == 0); /* Election safety. */
		terms_with_leader = terms_with_leader | (1 << message.term);
		memory[RECEIVER].role = LEADER; memory[RECEIVER].grants = 0
	:: else
	fi;
	clear_message(message)
}

inline handle_append() {
	become_follower(RECEIVER);
	if
	:: MESSAGE_INDEX <= memory[RECEIVER].commit -> REPLY(ACKNOWLEDGE, MESSAGE_INDEX)
#ifdef COMPACT_UNCOMMITTED
	:: MESSAGE_INDEX > memory[RECEIVER].commit && MESSAGE_INDEX <= disk[RECEIVER].flushed ->
		if /* A segment cannot be cut, so a conflict drops all of it. */
		:: MESSAGE_INDEX == disk[RECEIVER].flushed && MESSAGE_ENTRY_TERM != TERM_AT(RECEIVER, MESSAGE_INDEX) ->
			disk[RECEIVER].flushed = SEGMENT_AT(RECEIVER, MESSAGE_INDEX).first - 1;
			clear_segment(SEGMENT_AT(RECEIVER, MESSAGE_INDEX));
			truncate_after(RECEIVER, disk[RECEIVER].flushed);
			memory[RECEIVER].commit = (memory[RECEIVER].commit > disk[RECEIVER].last -> disk[RECEIVER].last : memory[RECEIVER].commit)
		:: else
		fi;
		clear_message(message)
#endif
	:: MESSAGE_INDEX > memory[RECEIVER].commit && MESSAGE_INDEX > disk[RECEIVER].flushed &&
	   MESSAGE_INDEX - 1 <= disk[RECEIVER].last && TERM_AT(RECEIVER, MESSAGE_INDEX - 1) == message.previous_term ->
		if
		:: ENTRY(RECEIVER, MESSAGE_INDEX) != MESSAGE_ENTRY_TERM ->
			truncate_after(RECEIVER, MESSAGE_INDEX);
			ENTRY(RECEIVER, MESSAGE_INDEX) = MESSAGE_ENTRY_TERM
		:: else
		fi;
		finish_recovery_if_current(RECEIVER);
		REPLY(ACKNOWLEDGE, MESSAGE_INDEX)
	:: else -> clear_message(message)
	fi
}

inline handle_commit() {
	become_follower(RECEIVER);
	if
	:: MESSAGE_INDEX > memory[RECEIVER].commit && MESSAGE_INDEX >= disk[RECEIVER].flushed &&
	   MESSAGE_INDEX <= disk[RECEIVER].last && TERM_AT(RECEIVER, MESSAGE_INDEX) == MESSAGE_ENTRY_TERM ->
		memory[RECEIVER].commit = MESSAGE_INDEX
	:: else
	fi;
	clear_message(message)
}

inline handle_segment() {
	become_follower(RECEIVER);
	if
	:: MESSAGE_INDEX <= memory[RECEIVER].commit -> REPLY(ACKNOWLEDGE, MESSAGE_INDEX)
	:: message.segment.first - 1 <= memory[RECEIVER].commit && memory[RECEIVER].commit < MESSAGE_INDEX &&
	   disk[RECEIVER].flushed <= memory[RECEIVER].commit ->
		if
#ifdef DROP_BEFORE_SWITCH
		:: crash_in_install && disk[RECEIVER].last >= message.segment.first && disk[RECEIVER].flushed < message.segment.first ->
			truncate_after(RECEIVER, message.segment.first - 1)
#endif
		:: else -> switch_manifest(RECEIVER, MESSAGE_INDEX)
		fi;
		if
		:: crash_in_install -> start_process(RECEIVER); clear_message(message)
		:: else ->
			drop_covered_entries(RECEIVER);
			memory[RECEIVER].commit = MESSAGE_INDEX;
			finish_recovery_if_current(RECEIVER);
			REPLY(ACKNOWLEDGE, MESSAGE_INDEX)
		fi
	:: else -> clear_message(message)
	fi
}

inline handle_acknowledge() {
	if
	:: memory[RECEIVER].role == LEADER && MESSAGE_INDEX > memory[RECEIVER].match[message.from] ->
		memory[RECEIVER].match[message.from] = MESSAGE_INDEX;
		advance_commit(RECEIVER)
	:: else
	fi;
	clear_message(message)
}

inline handle_poll() {
	memory[RECEIVER].match[message.from] = 0;
	if /* The leader increments the epoch of this follower. */
	:: delayed.kind == ACKNOWLEDGE && delayed.from == message.from && delayed.to == RECEIVER -> delayed.outdated = 1
	:: (delayed.kind == APPEND || delayed.kind == SEGMENT) && delayed.from == RECEIVER && delayed.to == message.from -> delayed.outdated = 1
	:: else
	fi;
	if
	:: memory[RECEIVER].unsynced_count > 0 -> memory[RECEIVER].unsynced_count = 0; advance_commit(RECEIVER)
	:: else
	fi;
	REPLY(REPORT, LAST_POSITION(RECEIVER))
}

/* Faults follow the first election, so a disk in term 0 is not the one that the first cluster map names. */
#ifdef FOUND_AGAIN
#define ARE_ALL_REPLACED(r) false
#else
#define ARE_ALL_REPLACED(r) (disk[r].term == 0 && memory[r].empty_disks == PEERS_OF(r))
#endif

/* Two of the three disks are in term 0, and the poll shows a log or that the third is too. */
#if !FOUNDING || defined(RECOVER_EMPTY_MAJORITY)
#define IS_MAJORITY_LOST(r) false
#else
#define IS_MAJORITY_LOST(r) (memory[r].is_polling && \
	(disk[r].term == 0 -> memory[r].empty_disks != 0 : memory[r].empty_disks == PEERS_OF(r)) && \
	(disk[r].last > 0 || !COVERS_REPORTS(r, 0) || ARE_ALL_REPLACED(r)))
#endif

inline end_poll(r) {
	if
	:: memory[r].reported_term > disk[r].term -> disk[r].term = memory[r].reported_term; disk[r].vote = SPENT
	:: else
	fi;
	memory[r].is_polling = 0; memory[r].reported_term = 0; memory[r].empty_disks = 0;
	finish_recovery_if_current(r)
}

inline handle_report() {
	if
	:: disk[RECEIVER].recovering ->
		memory[RECEIVER].report[message.from] = message.position;
		memory[RECEIVER].reported_term = (message.term > memory[RECEIVER].reported_term && message.term > disk[RECEIVER].term ->
			message.term : memory[RECEIVER].reported_term);
		memory[RECEIVER].empty_disks = memory[RECEIVER].empty_disks & PEERS_OF(message.from) | (FOUNDING && message.term == 0 -> 1 << message.from : 0);
		memory[RECEIVER].awaited = memory[RECEIVER].awaited & PEERS_OF(message.from);
		if
		/* One empty disk alone never makes its replica wait for the operator. */
		:: IS_MAJORITY_LOST(RECEIVER) -> assert(has_lost_majority || disk[RECEIVER].term != 0)
		:: memory[RECEIVER].awaited == 0 && !IS_MAJORITY_LOST(RECEIVER) -> end_poll(RECEIVER)
		:: else
		fi
	:: else
	fi;
	clear_message(message)
}

inline deliver() {
	printf("%d -> %d %e term=%d entry=(%d,%d) outdated=%d\n", message.from, RECEIVER, message.kind, message.term, MESSAGE_ENTRY_TERM, MESSAGE_INDEX, message.outdated);
	if
	:: IS_REPLY(message) && message.outdated -> clear_message(message)
#ifndef TRUST_STALE_WITNESS
	:: !IS_FROM_LEADER(message) && message.lineage < disk[RECEIVER].peer_lineage[message.from] -> clear_message(message)
#endif
	:: else ->
		if
		:: !IS_FROM_LEADER(message) -> disk[RECEIVER].peer_lineage[message.from] = message.lineage
		:: else
		fi;
		if
		:: message.kind == POLL -> handle_poll()
		:: message.kind == REPORT -> handle_report()
		:: message.kind != POLL && message.kind != REPORT && (message.term < disk[RECEIVER].term || memory[RECEIVER].is_polling) ->
			clear_message(message)
		:: else ->
			if
			:: message.term > disk[RECEIVER].term ->
				become_follower(RECEIVER); disk[RECEIVER].term = message.term; disk[RECEIVER].vote = NOBODY
			:: else
			fi;
			if
			:: message.kind == REQUEST_VOTE -> handle_request_vote()
			:: message.kind == GRANT -> handle_grant()
			:: message.kind == APPEND -> handle_append()
			:: message.kind == COMMIT -> handle_commit()
			:: message.kind == SEGMENT -> handle_segment()
			:: message.kind == ACKNOWLEDGE -> handle_acknowledge()
			fi
		fi
	fi
}
