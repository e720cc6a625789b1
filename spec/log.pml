/*
 * One shard's replicated log on three replicas: elections, commit, entries and
 * segments, seal, merge, install, crashes, and recovery of old and empty disks.
 * README.md lists the abstractions, the bounds and the broken variants.
 *
 * One iteration of the loop in `init` is one step: a replica acts, and the
 * message that it sends is lost, delayed or delivered, as is the reply.
 */

#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 2 /* At most 3: see POSITION. */
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 1
#endif
#ifndef MAX_DELAYED
#define MAX_DELAYED 0 /* Messages that can be delayed at one time: 0 or 1. */
#endif
#ifndef COMPACTION
#define COMPACTION 1 /* 0 disables seals, which leaves room for more faults. */
#endif
#ifndef FOUNDING
/* 1 adds the unanimous first election and the wait after two empty disks. Both only remove
 * behavior, and without them index 0 also stands for any prefix that all replicas share. */
#define FOUNDING 0
#endif

#define RESTART 1        /* The process dies. Disk and witness survive. */
#define REBOOT 2         /* One machine or all lose power, and so their witnesses. */
#define EMPTY_DISK 4
#define OLD_DISK 8       /* The disk returns to a copy. The witness does not. */
#define STALE_WITNESS 16 /* A node runs on another host, then returns to its old disk and witness. */
#define TWO_EMPTY_DISKS 32 /* Needs FOUNDING. The group must wait if the third disk has a log. */
#define THREE_EMPTY_DISKS 64 /* Needs FOUNDING. The group must not be founded again. */
#ifndef FAULT_KINDS
#define FAULT_KINDS 31
#endif

#define REPLICA_COUNT 3
#define KEY_COUNT 2
#define NOBODY 3 /* As a replica ID. */
#define SPENT 4  /* As a vote: given to an unknown replica. */

/* An entry is identified by its position, which orders by term, then index.
 * It writes that position as the value of one key. Zero is no value. */
#define POSITION(term, index) ((term) * 4 + (index))
#define TERM_OF(position) ((position) / 4)
#define INDEX_OF(position) ((position) % 4)
#define KEY_OF(position) ((TERM_OF(position) + INDEX_OF(position)) % KEY_COUNT)

mtype = { FOLLOWER, CANDIDATE, LEADER, REQUEST_VOTE, GRANT, APPEND, COMMIT, SEGMENT, ACKNOWLEDGE, POLL, REPORT };

/* The net effect of the entries [first, last]. first == 0 means no segment. */
typedef Segment { byte first; byte term; byte value[KEY_COUNT] };

typedef Disk {
	byte term;
	byte vote;
	byte flushed;                /* The greatest last index in the manifest. */
	byte last;                   /* The last index of the log. */
	byte entry_term[MAX_INDEX];  /* The WAL; 0 for a dropped or absent entry. */
	Segment segment[MAX_INDEX];  /* The manifest, by last index. */
	bit recovering;
	byte lineage;                /* Rises with each recovery of this replica. */
	byte peer_lineage[REPLICA_COUNT] /* The greatest that each peer has sent. */
};

typedef Memory {
	mtype role;
	byte commit;                 /* Also the applied index. */
	byte unsynced_count;         /* The leader's last entries, which a crash drops. */
	byte match[REPLICA_COUNT];
	byte report[REPLICA_COUNT];  /* The log position that each peer reported. */
	byte reported_term;          /* The greatest in the reports, if above the replica's own. */
	byte awaited;                /* Bit set of the peers that have not reported. */
	byte empty_disks;            /* Bit set of the peers that reported term 0. */
	byte grants;                 /* Bit set of the peers that voted for this candidate. */
	bit is_polling
};

typedef Message {
	mtype kind;
	byte from; byte to; byte term;
	byte lineage;
	byte position;
	byte previous_term;
	Segment segment;
	bit outdated                 /* Its incarnation or poll epoch is not the requester's current one. */
};

#define COPY REPLICA_COUNT
Disk disk[REPLICA_COUNT + 1];    /* disk[COPY] is an old copy of the disk of copy_owner. */
Memory memory[REPLICA_COUNT];
Message delayed;
byte fault_count;
byte copy_owner = NOBODY;
bit copy_has_witness;            /* The copy and a matching witness remain on a former host. */
byte last_lineage;               /* A recovery ends only with a lineage above all that peers hold. */

/* History variables, which no replica reads. */
byte committed[MAX_INDEX];       /* The position of each committed entry. */
byte commit_term[MAX_INDEX];     /* The term in which it was first committed. */
byte terms_with_leader;          /* Bit set. */
byte lossy_replica = NOBODY;     /* Lost data and has not recovered. There is at most one. */
bit has_lost_majority;

/* Temporary values; zero between steps. */
Message message;
byte actor, peer, choice;
bit crash_in_install;
hidden byte i, j, k, previous;
hidden byte state[KEY_COUNT];
hidden byte expected[KEY_COUNT];

#define ENTRY(r, index) disk[r].entry_term[(index) - 1]
#define SEGMENT_AT(r, index) disk[r].segment[(index) - 1]
/* Defined for flushed <= index <= last. */
#define TERM_AT(r, index) ((index) == 0 -> 0 : ((index) == disk[r].flushed -> SEGMENT_AT(r, index).term : ENTRY(r, index)))
#define LAST_POSITION(r) POSITION(TERM_AT(r, disk[r].last), disk[r].last)
#define SYNCED(r) (disk[r].last - memory[r].unsynced_count)
#define COVERS_REPORTS(r, position) \
	((position) >= memory[r].report[0] && (position) >= memory[r].report[1] && (position) >= memory[r].report[2])
#define FAULT_ALLOWED(kind) (((FAULT_KINDS) & (kind)) && fault_count < MAX_FAULTS && terms_with_leader != 0)
#define IS_FROM_LEADER(m) (m.kind == APPEND || m.kind == COMMIT || m.kind == SEGMENT)
#define IS_REPLY(m) (m.kind == GRANT || m.kind == ACKNOWLEDGE || m.kind == REPORT)

#include "storage.pml"
#include "protocol.pml"
#include "faults.pml"

inline check_invariants() {
	for (i : 0 .. REPLICA_COUNT - 1) {
		/* State machine safety: segments overlaid by last index, then the
		 * applied entries, equal the committed entries replayed in order. */
		if
		:: memory[i].commit >= disk[i].flushed ->
			for (k : 0 .. KEY_COUNT - 1) { state[k] = 0; expected[k] = 0 }
			for (j : 1 .. memory[i].commit) {
				assert(committed[j - 1] != 0);
				expected[KEY_OF(committed[j - 1])] = committed[j - 1];
				if
				:: j > disk[i].flushed -> state[KEY_OF(POSITION(ENTRY(i, j), j))] = POSITION(ENTRY(i, j), j)
				:: else ->
					for (k : 0 .. KEY_COUNT - 1) {
						state[k] = (SEGMENT_AT(i, j).value[k] != 0 -> SEGMENT_AT(i, j).value[k] : state[k])
					}
				fi
			}
			assert(state[0] == expected[0] && state[1] == expected[1])
		:: else /* Only with COMPACT_UNCOMMITTED, whose reads are assumed to be correct. */
		fi;
		/* Leader completeness. The assertion above covers the flushed indexes. */
		for (j : disk[i].flushed + 1 .. MAX_INDEX) {
			if
			:: memory[i].role == LEADER && committed[j - 1] != 0 && commit_term[j - 1] <= disk[i].term ->
				assert(POSITION(ENTRY(i, j), j) == committed[j - 1])
			:: else
			fi
		}
	}
}

inline choose_peer() {
	if
	:: peer = (actor + 1) % REPLICA_COUNT
	:: peer = (actor + 2) % REPLICA_COUNT
	fi
}

inline choose_index(low, high) {
	choice = low;
	do
	:: choice < high -> choice++
	:: break
	od
}

inline act() {
	if
	/* By symmetry, replica 0 is the first candidate. */
	:: disk[actor].term < MAX_TERM && !disk[actor].recovering && (actor == 0 || disk[0].term > 0 || fault_count > 0) ->
		d_step { campaign(actor) }
	:: memory[actor].role == CANDIDATE ->
		choose_peer(); SEND(REQUEST_VOTE, LAST_POSITION(actor))
	:: memory[actor].role == LEADER && disk[actor].last < MAX_INDEX ->
		disk[actor].last++; ENTRY(actor, disk[actor].last) = disk[actor].term; memory[actor].unsynced_count++
	:: memory[actor].unsynced_count > 0 ->
		d_step { memory[actor].unsynced_count--; advance_commit(actor) }
	:: memory[actor].role == LEADER && disk[actor].last > disk[actor].flushed ->
		choose_peer(); choose_index(disk[actor].flushed + 1, disk[actor].last);
		SEND(APPEND, POSITION(ENTRY(actor, choice), choice));
		message.previous_term = TERM_AT(actor, choice - 1)
	:: memory[actor].role == LEADER && memory[actor].commit > 0 && memory[actor].commit >= disk[actor].flushed ->
		choose_peer(); SEND(COMMIT, POSITION(TERM_AT(actor, memory[actor].commit), memory[actor].commit))
	:: memory[actor].role == LEADER && disk[actor].flushed > 0 ->
		choose_peer(); choose_index(1, disk[actor].flushed);
		if
		:: SEGMENT_AT(actor, choice).first != 0 && choice <= memory[actor].commit ->
			SEND(SEGMENT, POSITION(SEGMENT_AT(actor, choice).term, choice));
			copy_segment(message.segment, SEGMENT_AT(actor, choice))
		:: else
		fi
	:: COMPACTION && SEAL_LIMIT(actor) > disk[actor].flushed ->
		choose_index(disk[actor].flushed + 1, SEAL_LIMIT(actor));
		skip; d_step { seal(actor, choice); skip }
	:: disk[actor].flushed > 1 ->
		choose_index(2, disk[actor].flushed);
		skip; d_step { merge_with_predecessor(actor, choice) }
	:: disk[actor].recovering ->
		choose_peer(); SEND(POLL, 0)
	:: inject_fault()
	:: skip
	fi
}

init {
	d_step {
		for (i : 0 .. REPLICA_COUNT - 1) { disk[i].vote = NOBODY; memory[i].role = FOLLOWER }
		skip
	}
	do
	:: atomic {
		if
		:: actor = 0; act()
		:: actor = 1; act()
		:: actor = 2; act()
		:: delayed.kind != 0 ->
			d_step { copy_message(message, delayed) }
			if
			:: d_step { clear_message(delayed) }
			:: skip /* The network duplicates it. */
			fi
		fi;
		do
		:: message.kind == 0 -> break
		:: message.kind != 0 ->
			if
			:: d_step { clear_message(message) }
			:: d_step { MAX_DELAYED > 0 && delayed.kind == 0 -> copy_message(delayed, message); clear_message(message) }
			:: d_step { deliver() }
			:: d_step {
				message.kind == SEGMENT && FAULT_ALLOWED(RESTART) ->
				crash_in_install = 1; fault_count++; deliver(); crash_in_install = 0
			}
			fi
		od;
		skip; d_step { check_invariants(); actor = 0; peer = 0; choice = 0 }
	}
	od
}
