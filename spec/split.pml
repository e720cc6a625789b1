/* A split: nodes on old disks resume from an old cluster map, and later meet the present cluster.
 * Node 0 is the present controller, node 1 the stale one, and node 2 any other node. README.md has the results. */

#ifndef EPOCH_VERSIONS
#define EPOCH_VERSIONS 4 /* Versions before a forced recovery, whose first version is this number. */
#endif
#ifndef FORCED_VERSIONS
#define FORCED_VERSIONS 1 /* Versions from the forced recovery on. */
#endif
#define KEPT_TIMELINES 2 /* With DROP_OLD_TIMELINES. */

#define LAST_VERSION (EPOCH_VERSIONS + FORCED_VERSIONS - 1)
#define PRESENT 0
#define STALE 1
#define OTHER 2
/* The ancestry that node n shows: its own map, or the one that has outranked it. */
#define OUTRANKING(n) (3 + (n))
#define SHOWN(n) (is_stopped[n] -> OUTRANKING(n) : n)
#define NONE 255
#define HAS(set, v) (((set) >> (v)) & 1)

typedef Map {
	byte version;
	short first_versions; /* Bit v: a timeline begins at version v. */
	byte metadata_version;
	byte parent_version;
	/* The stale controller wrote the last version. The rules see this only as the random IDs of the timelines after fork_version. */
	bit is_stale_side
};

Map map[6];
bit is_stopped[3];
byte fork_version = NONE;
/* had_moved: the present metadata group had moved when the stale side resumed. A move in the first version after the fork counts only
 * if its controller also wrote the next version. is_clock_wrong: the stale side's timelines seem to be the earlier ones. */
bit had_moved, is_clock_wrong, has_stale_side_moved;
byte a, b;
hidden byte v, count, older, newer, compared, older_id, newer_id, own_branch, other_branch, is_forked, is_stale, is_same_side, is_tied, shown;

#define TIMELINE_ID(m, first) (2 * (first) + (map[m].is_stale_side && (first) > fork_version))
/* The truth: both sides have written the version after fork_version, and no forced recovery has given it up. */
#define IS_PAST_FORK(m) (!map[m].is_stale_side && (map[m].version < EPOCH_VERSIONS -> map[m].version : map[m].parent_version) > fork_version)
#define ARE_SPLIT(m, n) (map[m].is_stale_side && IS_PAST_FORK(n) || map[n].is_stale_side && IS_PAST_FORK(m))

inline copy_map(to, from) {
	map[to].version = map[from].version; map[to].first_versions = map[from].first_versions; map[to].is_stale_side = map[from].is_stale_side;
	map[to].metadata_version = map[from].metadata_version; map[to].parent_version = map[from].parent_version
}

inline begin_timeline(m) {
	map[m].first_versions = map[m].first_versions | 1 << map[m].version;
#ifdef DROP_OLD_TIMELINES
	count = 0;
	for (v : 0 .. LAST_VERSION) {
		count = count + HAS(map[m].first_versions, LAST_VERSION - v);
		map[m].first_versions = map[m].first_versions & ~((count > KEPT_TIMELINES) << (LAST_VERSION - v))
	}
#endif
	skip
}

inline find_timeline(m, last_version, id) {
	id = NONE;
	for (v : 0 .. LAST_VERSION) { id = (v <= last_version && HAS(map[m].first_versions, v) -> TIMELINE_ID(m, v) : id) }
}

/* The first version after the last timeline of m that n shares. */
inline find_branch(m, n, branch) {
	branch = map[m].version + 1;
	for (v : 0 .. LAST_VERSION) {
		if
		:: !HAS(map[m].first_versions, v)
		:: HAS(map[m].first_versions, v) && HAS(map[n].first_versions, v) && TIMELINE_ID(m, v) == TIMELINE_ID(n, v) -> branch = map[m].version + 1
		:: else -> branch = (branch < v -> branch : v)
		fi
	}
}

/* The last version before a branch may have been uncommitted. One before a forced recovery never is. */
#ifdef TRUST_LAST_VERSION
#define ARE_APART (own_branch != other_branch)
#else
#define ARE_APART (own_branch > other_branch + 1 || other_branch > own_branch + 1 || (own_branch == EPOCH_VERSIONS) != (other_branch == EPOCH_VERSIONS) && map[newer].version >= EPOCH_VERSIONS)
#endif

/* Sets is_forked, and is_stale if own is the stale side. */
inline compare_maps(own, other) {
	older = (map[own].version <= map[other].version -> own : other); newer = own + other - older;
	compared = map[older].version;
	if
	:: compared < EPOCH_VERSIONS && map[newer].version >= EPOCH_VERSIONS ->
#ifdef IGNORE_EARLIER_EPOCH
		compared = 0
#else
		compared = (compared < map[newer].parent_version -> compared : map[newer].parent_version)
#endif
	:: else
	fi;
	find_timeline(older, compared, older_id); find_timeline(newer, compared, newer_id);
	is_forked = older_id != NONE && newer_id != NONE && older_id != newer_id;
	find_branch(own, other, own_branch); find_branch(other, own, other_branch);
	if
	:: !is_forked -> is_stale = 0
#ifdef PREFER_HIGHER_VERSION
	:: is_forked && map[own].version != map[other].version -> is_stale = own == older
#endif
	:: is_forked && ARE_APART -> is_stale = own_branch < other_branch
#ifndef BREAK_TIES_BY_CLOCK
	:: is_forked && !ARE_APART && (map[own].metadata_version >= own_branch) != (map[other].metadata_version >= other_branch) -> is_stale = map[own].metadata_version < own_branch
#endif
#ifdef BREAK_TIES_BY_CLOCK
	:: else -> is_stale = map[own].is_stale_side != is_clock_wrong
#else
	:: else -> is_stale = 1
#endif
	fi
}

/* Node n takes an ancestry from a hello, and installs that map if it is newer and its owner runs. */
inline receive(n, ancestry) {
	compare_maps(n, ancestry);
	if
	:: is_stopped[n]
	:: !is_stopped[n] && is_stale ->
		printf("%d stops\n", n);
		assert(ARE_SPLIT(n, ancestry));
		assert(n != PRESENT || !had_moved || has_stale_side_moved);
		is_stopped[n] = 1; copy_map(OUTRANKING(n), ancestry)
	:: !is_stopped[n] && !is_forked && ancestry < OUTRANKING(0) && map[ancestry].version > map[n].version ->
		printf("%d installs version %d\n", n, map[ancestry].version);
		assert(!ARE_SPLIT(n, ancestry));
		copy_map(n, ancestry)
	:: else
	fi
}

inline exchange_hello(caller, callee) {
	printf("%d greets %d\n", caller, callee);
	is_same_side = is_stopped[caller] || is_stopped[callee] || !ARE_SPLIT(caller, callee);
	shown = SHOWN(caller); receive(callee, shown);
	/* In a tie, a stopped callee shows its own map. */
	compare_maps(caller, callee); is_tied = is_stale;
	compare_maps(callee, caller); is_tied = is_tied && is_stale;
	shown = (is_tied -> callee : SHOWN(callee)); receive(caller, shown);
	assert(is_same_side || is_stopped[caller] + is_stopped[callee] == 1 + is_tied)
}

/* A connection or call names the caller's version and last timeline. The callee compares maps unless they fit its own. */
inline admit(caller, callee) {
	find_timeline(caller, map[caller].version, older_id); find_timeline(callee, map[caller].version, newer_id);
	if
#ifndef ADMIT_ANY_TIMELINE
	:: older_id != newer_id -> exchange_hello(callee, caller)
#endif
	:: else -> printf("%d admits %d\n", callee, caller); assert(!ARE_SPLIT(caller, callee))
	fi
}

/* A controller writes while its map is its own side's. */
#define CAN_WRITE(n) (n != OTHER && !is_stopped[n] && map[n].is_stale_side == (n == STALE) && \
	map[n].version != EPOCH_VERSIONS - 1 && map[n].version < LAST_VERSION)
#define IS_RUNNING(n) (n != STALE || fork_version != NONE)

inline write_map(n) {
	if
	:: d_step { printf("%d updates the map\n", n); map[n].version++ }
	:: d_step { printf("%d is elected\n", n); map[n].version++; begin_timeline(n) }
	:: d_step {
		printf("%d moves the metadata group\n", n);
		map[n].version++; map[n].metadata_version = map[n].version; has_stale_side_moved = has_stale_side_moved || n == STALE
	}
	fi
}

inline resume_from_copy() {
	printf("1 resumes from version %d\n", map[STALE].version);
	fork_version = map[STALE].version;
	had_moved = (map[PRESENT].metadata_version > fork_version + 1 ||
		map[PRESENT].metadata_version == fork_version + 1 && map[PRESENT].version > fork_version + 1 && !HAS(map[PRESENT].first_versions, fork_version + 2));
	/* The old disks may end in an update that the next present controller has discarded. */
	map[STALE].version = fork_version + 1 + (b && HAS(map[PRESENT].first_versions, fork_version + 1) && fork_version + 2 < EPOCH_VERSIONS);
	map[STALE].is_stale_side = 1;
#ifndef CONTINUE_TIMELINE
	begin_timeline(STALE)
#endif
}

inline force_recovery(parent) {
	printf("0 is recovered by force from version %d\n", parent);
	map[PRESENT].first_versions = map[PRESENT].first_versions & (2 << parent) - 1;
	map[PRESENT].parent_version = parent; map[PRESENT].version = EPOCH_VERSIONS; map[PRESENT].metadata_version = EPOCH_VERSIONS;
	begin_timeline(PRESENT)
}

inline meet(caller, callee) {
	if
	:: d_step { exchange_hello(caller, callee); skip }
	:: d_step { !is_stopped[caller] && !is_stopped[callee] -> admit(caller, callee); skip }
	fi
}

active proctype cluster() {
	d_step {
		for (v : 0 .. 2) { map[v].first_versions = 1 }
		skip
	}
	do
	:: atomic { CAN_WRITE(PRESENT) -> write_map(PRESENT) }
	:: atomic { CAN_WRITE(STALE) -> write_map(STALE) }
	:: d_step { fork_version == NONE && map[PRESENT].version < EPOCH_VERSIONS - 1 -> printf("1 is a copy of 0\n"); copy_map(STALE, PRESENT) }
	:: atomic { fork_version == NONE -> select (a : 0 .. 1); select (b : 0 .. 1); d_step { is_clock_wrong = a; a = 0; resume_from_copy(); b = 0 } }
	:: atomic {
		FORCED_VERSIONS > 0 && !is_stopped[PRESENT] && !map[PRESENT].is_stale_side && map[PRESENT].version < EPOCH_VERSIONS ->
		select (a : 0 .. map[PRESENT].version); d_step { force_recovery(a); a = 0 }
	}
	:: atomic {
		select (a : 0 .. 2); select (b : 0 .. 2);
		if
		:: a != b && IS_RUNNING(a) && IS_RUNNING(b) -> meet(a, b)
		:: else
		fi;
		a = 0; b = 0
	}
	od
}
