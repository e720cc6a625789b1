/* One log range of a shard moves to the object store, and its object is exchanged and deleted, while leaders change and a disk is lost.
 * The log is taken to be correct; log.pml covers it. README.md has the results. */

#ifndef MAX_OBJECTS
#define MAX_OBJECTS 2
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef DISK_LOSS
#define DISK_LOSS 0
#endif

#define COUNT 3
#define LOCAL 0 /* In place of an object: the replica's own segment, or nothing. */
#define ABSENT 0
#define INTACT 1
#define DAMAGED 2

/* The store. An expired object lacks readings that final rollups replace. */
byte object_count, stored[MAX_OBJECTS + 1];
bit is_expired[MAX_OBJECTS + 1];
/* The committed listings from index 1, each object's index there or 0, and the leader's listing that has yet to commit. */
byte listed[MAX_OBJECTS + 1], listing_count, listing_index[MAX_OBJECTS + 1], pending;
byte term = 1;
#define leader ((term - 1) % COUNT)
/* Each replica: the listings in its segments, the object of its stub, the stub that waits for its install, and its final rollups. */
byte known[COUNT], stub[COUNT], fetched[COUNT];
bit has_finals[COUNT], has_lost_disk[COUNT];
/* The job of each term's leader, which continues after its term: an upload, or a deletion with the members that have agreed. */
byte uploading[MAX_TERM + 1], deleting[MAX_TERM + 1], asked_count[MAX_TERM + 1];
bit is_verified[MAX_TERM + 1];
byte r, t, o;

#define CAN_READ(r) (stub[r] == LOCAL || stored[stub[r]] == INTACT)
#define IS_WHOLE(r) (CAN_READ(r) && (has_finals[r] || !is_expired[stub[r]]))
#define HAS_LOST_DISK (has_lost_disk[0] || has_lost_disk[1] || has_lost_disk[2])
#define IS_IDLE (uploading[term] == 0 && deleting[term] == 0)

#ifdef LIST_UNVERIFIED
#define MAY_LIST(t) true
#else
#define MAY_LIST(t) is_verified[t]
#endif
#ifdef LIST_IN_LATER_TERM
#define LEADS(t) (pending == 0 && IS_IDLE || t == term)
#else
#define LEADS(t) (t == term)
#endif
#ifdef INSTALL_WITHOUT_FINALS
#define HAS_FINALS_FOR(r, o) true
#else
#define HAS_FINALS_FOR(r, o) (has_finals[r] || !is_expired[o])
#endif
#ifdef DELETE_BESIDE_PENDING_LISTING
#define SEES_WHOLE_LIST (known[leader] == listing_count)
#else
#define SEES_WHOLE_LIST (known[leader] == listing_count && pending == 0)
#endif
#ifdef IGNORE_MEMBER_STUBS
#define USES(r, o) false
#else
#define USES(r, o) (stub[r] == o || fetched[r] == o)
#endif
#ifdef IGNORE_MEMBER_INDEX
#define KNOWS_REPLACEMENT(r, o) true
#else
#define KNOWS_REPLACEMENT(r, o) (listing_index[o] == 0 || known[r] > listing_index[o])
#endif

inline commit_pending() {
	listing_count++;
	listed[listing_count] = pending;
	listing_index[pending] = listing_count;
	pending = 0
}

inline step_leader() {
	if
	:: term < MAX_TERM -> /* The next replica is elected. */
		if
		:: pending != 0 -> commit_pending()
		:: pending = 0
		fi;
		term++;
		known[leader] = listing_count
	:: pending != 0 -> commit_pending()
	:: IS_IDLE && pending == 0 && known[leader] == listing_count && object_count < MAX_OBJECTS && CAN_READ(leader) ->
		object_count++;
		uploading[term] = object_count;
		if
		:: is_expired[object_count] = is_expired[stub[leader]]
		:: has_finals[leader] -> is_expired[object_count] = 1
		fi;
		if
		:: stored[object_count] = INTACT
		:: stored[object_count] = DAMAGED
		fi
	:: IS_IDLE && SEES_WHOLE_LIST && object_count > 0 ->
		select(o : 1 .. object_count);
		deleting[term] = (stored[o] != ABSENT && o != listed[listing_count] -> o : 0)
	:: skip
	fi
}

inline step_job() {
	if
	:: uploading[t] != 0 && stored[uploading[t]] == INTACT -> is_verified[t] = 1
	:: uploading[t] != 0 && MAY_LIST(t) && LEADS(t) -> pending = uploading[t]; uploading[t] = 0; is_verified[t] = 0
	:: deleting[t] != 0 && asked_count[t] < COUNT && !USES(asked_count[t], deleting[t]) && KNOWS_REPLACEMENT(asked_count[t], deleting[t]) -> asked_count[t]++
	:: deleting[t] != 0 && asked_count[t] == COUNT -> stored[deleting[t]] = ABSENT; deleting[t] = 0; asked_count[t] = 0
	:: uploading[t] = 0; is_verified[t] = 0; deleting[t] = 0; asked_count[t] = 0 /* It fails. */
	fi
}

inline step_replica() {
	if
	:: known[r] < listing_count -> known[r]++
	:: fetched[r] == 0 && listed[known[r]] != stub[r] && stored[listed[known[r]]] != ABSENT -> fetched[r] = listed[known[r]]
	:: fetched[r] != 0 && fetched[r] != listed[known[r]] -> fetched[r] = 0
	:: fetched[r] != 0 && fetched[r] == listed[known[r]] && HAS_FINALS_FOR(r, fetched[r]) -> stub[r] = fetched[r]; fetched[r] = 0
	:: CAN_READ(r) && !is_expired[stub[r]] || has_finals[(r + 1) % COUNT] || has_finals[(r + 2) % COUNT] -> has_finals[r] = 1
	:: r != leader && DISK_LOSS && !HAS_LOST_DISK -> /* It loses its disk, and receives the leader's files. */
		has_lost_disk[r] = 1;
		known[r] = known[leader];
		stub[r] = stub[leader];
		fetched[r] = 0;
		has_finals[r] = is_expired[stub[r]]
	:: skip
	fi
}

active proctype model() {
	do
	:: atomic {
		if
		:: step_leader()
		:: select(t : 1 .. term); step_job()
		:: select(r : 0 .. COUNT - 1); step_replica()
		fi;
		t = 0;
		o = 0;
		/* 1. The listed object is intact. */
		assert(listing_count == 0 || stored[listed[listing_count]] == INTACT);
		/* 2. Each replica that has kept its disk can read everything by itself, and so can survive a forced recovery. */
		for (r : 0 .. COUNT - 1) {
			assert(has_lost_disk[r] || IS_WHOLE(r))
		}
		r = 0
	}
	od
}
