/* Which restarted disks a group may trust: lineages, machines, vouching, and two designs for a restart beside a dead peer.
 * The log is abstracted to one bit per disk, which says that it holds the last committed entry. README.md has the results. */

#ifndef MAX_STARTS
#define MAX_STARTS 3 /* Restarts of any kind in one execution. */
#endif
#ifndef FAULTY_COUNT
#define FAULTY_COUNT 1 /* The first replicas restart; the others only become unreachable. */
#endif
#ifndef TOKENS
#define TOKENS 0 /* The design that is built: a clean stop leaves a token with one peer. */
#endif
#ifndef DEMOTION
#define DEMOTION 0 /* The alternative: two voters demote the third, and a poll does not await it. */
#endif
#ifndef MOVES
#define MOVES 0 /* Replica 3 may replace replica 2. */
#endif
#ifndef VOUCHES
#define VOUCHES 0
#endif
#ifndef TWO_LOSSES
#define TWO_LOSSES 0 /* Replicas 0 and 1 may fall behind their witnesses together. */
#endif

#define COUNT (3 + MOVES)
#define NOBODY 7
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define COPY(r) (COUNT + (r))

typedef Disk {
	bit is_current;
	bit is_recovering;
	bit has_lost_data;
	unsigned voters : 4;
	unsigned membership : 2; /* Counts the changes of voters. */
	unsigned machine : 3;    /* Where the replica last ran without recovering. */
	unsigned holder : 3;
	unsigned token : 3;
	short lineage;
	short record[FAULTY_COUNT]; /* The lineages of the others. */
	byte held_token[FAULTY_COUNT]
};
typedef Process {
	bit is_stopped;
	bit awaits_holder; /* It has a valid witness, and has left a token. */
	bit saw_current;   /* A report showed the last committed entry. */
	bit is_impaired;   /* The disk has lost data, and has not recovered. */
	bit is_superseded; /* Another copy of the disk has recovered since. */
	bit has_copy;
	bit copy_has_witness;
	bit is_copy_superseded;
	unsigned machine : 3;
	unsigned copy_machine : 3;
	unsigned reported : 4;
	unsigned reported_lost : 4
};

Disk disk[COUNT + FAULTY_COUNT];
Process process[COUNT];
byte start_count, token_count, machine_count, membership;
byte voters = 7;
/* A token message in flight. */
byte sent_owner = NOBODY, sent_holder, sent_token;
short sent_lineage, sent_holder_lineage;
byte a, b;
bit choice;
hidden byte i, j;
hidden short highest;

#define IS_ACTIVE(r) (!disk[r].is_recovering && !process[r].awaits_holder && !process[r].is_stopped)
#define RECORD(p, r) (r < FAULTY_COUNT -> disk[p].record[r % FAULTY_COUNT] : 0)
#define ACCEPTS(p, r) (RECORD(p, r) <= disk[r].lineage)
#define CAN_LEAD(l, f) (l != f && IS_ACTIVE(l) && IS_ACTIVE(f) && ACCEPTS(l, f) && ACCEPTS(f, l) && HAS(disk[l].voters, l) && HAS(disk[l].voters, f) && \
	disk[l].is_current >= disk[f].is_current && disk[l].membership >= disk[f].membership)
#define IS_IMPAIRED_BESIDE(r) (r != 0 && process[0].is_impaired || r != 1 && process[1].is_impaired || r != 2 && process[2].is_impaired)
#define THIRD ((6 - a - b) % 3)
#define MAY_START(r) (r < FAULTY_COUNT && start_count < MAX_STARTS)

inline copy_disk(to, from) {
	disk[to].is_current = disk[from].is_current; disk[to].is_recovering = disk[from].is_recovering; disk[to].has_lost_data = disk[from].has_lost_data;
	disk[to].voters = disk[from].voters; disk[to].membership = disk[from].membership; disk[to].machine = disk[from].machine;
	disk[to].holder = disk[from].holder; disk[to].token = disk[from].token; disk[to].lineage = disk[from].lineage;
	for (i : 0 .. FAULTY_COUNT - 1) { disk[to].record[i] = disk[from].record[i]; disk[to].held_token[i] = disk[from].held_token[i] }
}

inline clear_disk(d) {
	disk[d].is_current = 0; disk[d].is_recovering = 0; disk[d].has_lost_data = 0; disk[d].voters = 7; disk[d].membership = 0;
	disk[d].machine = 0; disk[d].holder = NOBODY; disk[d].token = 0; disk[d].lineage = 0;
	for (i : 0 .. FAULTY_COUNT - 1) { disk[d].record[i] = 0; disk[d].held_token[i] = 0 }
}

/* A higher lineage voids the token of r. */
inline record_lineage(p, r, lineage_of_r) {
	if
	:: r < FAULTY_COUNT && RECORD(p, r) < lineage_of_r ->
		disk[p].record[r % FAULTY_COUNT] = lineage_of_r;
#ifndef POLL_KEEPS_TOKEN
		disk[p].held_token[r % FAULTY_COUNT] = 0
#endif
	:: else
	fi
}

/* The increase is random: choice says whether it passes every other lineage of r. It never hits one. */
inline raise_lineage(r) {
	highest = (disk[COPY(r)].lineage > disk[r].lineage -> disk[COPY(r)].lineage : disk[r].lineage);
	for (i : 0 .. COUNT + FAULTY_COUNT - 1) { highest = (disk[i].record[r] > highest -> disk[i].record[r] : highest) }
	disk[r].lineage = (choice -> highest : disk[r].lineage) + (256 >> start_count)
}

inline start_recovery(r) {
	raise_lineage(r);
	disk[r].is_recovering = 1; process[r].awaits_holder = 0; process[r].is_stopped = 0;
	process[r].reported = 0; process[r].reported_lost = 0; process[r].saw_current = 0;
	for (i : 0 .. FAULTY_COUNT - 1) { disk[r].held_token[i] = 0 }
	skip
}

inline start_with_witness(r) {
	process[r].is_stopped = 0; process[r].awaits_holder = 0;
	if
	:: disk[r].is_recovering -> start_recovery(r)
#ifndef WITNESS_SKIPS_HOLDER
	:: !disk[r].is_recovering && disk[r].holder != NOBODY ->
		process[r].awaits_holder = 1;
#ifndef RESTART_KEEPS_LINEAGE
		disk[r].lineage++
#endif
#endif
	:: else -> disk[r].holder = NOBODY; disk[r].token = 0; process[r].reported = 0; process[r].reported_lost = 0; process[r].saw_current = 0
	fi
}

inline end_recovery(r) {
	printf("%d has recovered\n", r);
	disk[r].is_current = disk[r].is_current || process[r].saw_current;
	disk[r].is_recovering = 0; disk[r].has_lost_data = 0; disk[r].machine = process[r].machine; disk[r].holder = NOBODY; disk[r].token = 0;
	process[r].is_copy_superseded = process[r].has_copy;
	process[r].is_impaired = 0; process[r].is_superseded = 0; process[r].reported = 0; process[r].reported_lost = 0; process[r].saw_current = 0
}

inline replicate(leader, follower) {
#ifndef OMIT_MEMBER_LINEAGES
	if
	:: disk[follower].membership < membership && follower != leader ->
		for (j : 0 .. FAULTY_COUNT - 1) { record_lineage(follower, j, disk[leader].record[j]) }
		record_lineage(follower, leader, disk[leader].lineage)
	:: else
	fi;
#endif
	disk[follower].is_current = 1; disk[follower].voters = voters; disk[follower].membership = membership
}

/* An election and the commit of one entry, which sets the voters. */
inline commit(leader, follower, next_voters) {
	printf("%d commits with %d: voters=%d\n", leader, follower, next_voters);
	assert(disk[leader].is_current);
	record_lineage(leader, follower, disk[follower].lineage); record_lineage(follower, leader, disk[leader].lineage);
	membership = membership + (voters != (next_voters)); voters = next_voters;
	for (j : 0 .. COUNT + FAULTY_COUNT - 1) { disk[j].is_current = 0 }
	for (j : 0 .. COUNT - 1) { process[j].saw_current = 0 }
	replicate(leader, leader); replicate(leader, follower)
}

inline collect_report(r, p) {
	if
	:: disk[p].holder != NOBODY /* The report is provisional. */
	:: else ->
		process[r].reported = process[r].reported | BIT(p);
		process[r].reported_lost = process[r].reported_lost & ~BIT(p) | disk[p].has_lost_data << p;
		process[r].saw_current = process[r].saw_current || disk[p].is_current;
		if
		:: disk[p].membership > disk[r].membership -> disk[r].membership = disk[p].membership; disk[r].voters = disk[p].voters
		:: else
		fi
	fi
}

inline poll(r, p) {
	printf("%d polls %d\n", r, p);
	if
	:: !ACCEPTS(p, r) -> disk[r].lineage = RECORD(p, r); start_recovery(r)
	:: else ->
		j = disk[r].holder == p && disk[p].held_token[r] == disk[r].token;
#ifdef POLL_KEEPS_TOKEN
		disk[p].held_token[r] = (j -> 0 : disk[p].held_token[r]);
#endif
		record_lineage(p, r, disk[r].lineage); record_lineage(r, p, disk[p].lineage);
		if
		:: !ACCEPTS(r, p)
		:: ACCEPTS(r, p) && process[r].awaits_holder ->
			if
			:: disk[r].holder == p -> process[r].awaits_holder = 0; disk[r].holder = NOBODY; disk[r].token = 0
			:: else
			fi
		:: ACCEPTS(r, p) && !process[r].awaits_holder && j && IS_ACTIVE(p) -> printf("%d redeems its token\n", r); end_recovery(r)
		:: else ->
			if
			:: disk[r].holder == p && !process[p].awaits_holder -> disk[r].holder = NOBODY; disk[r].token = 0
			:: else
			fi;
			collect_report(r, p)
		fi
	fi
}

#ifdef IGNORE_PROVEN_LOSS
#define IS_MAJORITY_LOST(r) false
#else
#define LOST_SET(r) (process[r].reported_lost | disk[r].has_lost_data << r)
#define IS_MAJORITY_LOST(r) ((LOST_SET(r) & (LOST_SET(r) - 1)) != 0)
#endif

#ifdef VOUCH_ON_ANY_MACHINE
#define IS_SAME_MACHINE(r) true
#else
#define IS_SAME_MACHINE(r) (disk[r].machine == process[r].machine)
#endif
#ifdef VOUCH_BYPASSES_HOLDER
#define HAS_NO_TOKEN(r) true
#else
#define HAS_NO_TOKEN(r) (disk[r].holder == NOBODY)
#endif
#ifdef VOUCH_WITHOUT_REPORT
#define HAS_REPORT(r) true
#else
#define HAS_REPORT(r) (process[r].reported & disk[r].voters)
#endif
#ifdef READ_UNCONFIRMED
#define CONFIRMS(p, r) true
#else
#define CONFIRMS(p, r) (ACCEPTS(p, r) && HAS(voters, p) && !process[p].is_stopped && !disk[p].has_lost_data)
#endif

inline leave_machine(r) {
	start_count++;
	copy_disk(COPY(r), r);
	process[r].has_copy = 1; process[r].copy_has_witness = 1; process[r].is_copy_superseded = process[r].is_superseded;
	process[r].copy_machine = process[r].machine;
	machine_count++; process[r].machine = machine_count
}

inline restart() {
	if
	:: d_step { printf("%d restarts\n", a); start_count++; start_with_witness(a) }
	:: d_step { printf("%d reboots\n", a); start_count++; start_recovery(a) }
	:: d_step { !process[a].has_copy -> printf("%d moves with its disk\n", a); leave_machine(a); start_recovery(a) }
	:: d_step {
		!process[a].has_copy && !IS_IMPAIRED_BESIDE(a) -> printf("%d is rebuilt on another machine\n", a);
		leave_machine(a); clear_disk(a); disk[a].has_lost_data = 1; process[a].is_impaired = 1; start_recovery(a)
	}
	:: d_step {
		!IS_IMPAIRED_BESIDE(a) -> printf("%d restarts on an empty disk\n", a);
		start_count++; clear_disk(a); disk[a].has_lost_data = 1; process[a].is_impaired = 1; start_recovery(a)
	}
	:: d_step {
		process[a].has_copy && !IS_IMPAIRED_BESIDE(a) -> printf("%d returns on its copy: has_witness=%d\n", a, process[a].copy_has_witness);
		start_count++; copy_disk(a, COPY(a)); process[a].is_impaired = 1;
		if
		:: process[a].copy_has_witness ->
			process[a].machine = process[a].copy_machine; process[a].is_superseded = process[a].is_copy_superseded; start_with_witness(a)
		:: else -> start_recovery(a)
		fi;
		clear_disk(COPY(a));
		process[a].has_copy = 0; process[a].copy_has_witness = 0; process[a].copy_machine = 0; process[a].is_copy_superseded = 0
	}
#if TWO_LOSSES
	:: d_step {
		a == 0 && !process[2].is_impaired -> printf("0 and 1 fall behind their witnesses\n"); start_count++;
		for (j : 0 .. 1) { disk[j].is_current = 0; disk[j].has_lost_data = 1; process[j].is_impaired = 1; start_recovery(j) }
		skip
	}
#endif
	fi
}

inline step() {
	if
	:: d_step { CAN_LEAD(a, b) -> commit(a, b, disk[a].voters) }
	:: d_step { a != b && !IS_ACTIVE(a) && !process[a].is_stopped && !process[b].is_stopped -> poll(a, b) }
	:: d_step { disk[a].is_recovering && (disk[a].voters & ~process[a].reported & ~BIT(a)) == 0 && !IS_MAJORITY_LOST(a) -> end_recovery(a) }
	/* A follower read. A disk that another copy has superseded must serve none. */
#ifndef SKIP_READS
	:: d_step { a != b && IS_ACTIVE(a) && process[a].is_superseded && CONFIRMS(b, a) && !process[b].is_impaired -> printf("%d serves a read\n", a); assert(false) }
#endif
	:: MAY_START(a) && b == 0 -> restart()
	:: d_step {
		MAY_START(a) && !process[a].has_copy -> printf("%d is copied\n", a);
		copy_disk(COPY(a), a); process[a].has_copy = 1; process[a].copy_machine = process[a].machine;
#ifdef WITNESS_ON_VOLUME
		process[a].copy_has_witness = 1
#endif
	}
#if VOUCHES
	/* The operator tells the truth. */
	:: d_step {
		disk[a].is_recovering && !process[a].is_impaired && IS_SAME_MACHINE(a) && HAS_NO_TOKEN(a) && HAS_REPORT(a) ->
		printf("%d is vouched for\n", a); end_recovery(a)
	}
#endif
#if MOVES
	/* Replica 1 leads, so that replica 3 never hears from replica 0. Both remaining voters sync the move. */
	:: d_step { membership == 0 && CAN_LEAD(1, 0) -> commit(1, 0, 11); replicate(1, 3) }
#endif
#if TOKENS
	:: d_step {
		MAY_START(a) && a != b && IS_ACTIVE(a) && HAS(disk[a].voters, b) && ACCEPTS(b, a) && !process[b].is_stopped ->
		printf("%d stops, and sends a token to %d\n", a, b);
		record_lineage(b, a, disk[a].lineage);
		token_count++; disk[a].holder = b; disk[a].token = token_count; process[a].is_stopped = 1;
		sent_owner = a; sent_holder = b; sent_token = token_count; sent_lineage = disk[a].lineage; sent_holder_lineage = disk[b].lineage
	}
	/* The message may arrive at any time, and any number of times. */
	:: d_step {
		sent_owner == a && sent_holder == b && IS_ACTIVE(b) && RECORD(b, a) <= sent_lineage && disk[b].lineage == sent_holder_lineage ->
		printf("%d stores the token of %d\n", b, a); disk[b].held_token[a] = sent_token
	}
#endif
#if DEMOTION
	:: d_step { CAN_LEAD(a, b) && voters == 7 && membership < 3 -> commit(a, b, BIT(a) | BIT(b)) }
	:: d_step { CAN_LEAD(a, b) && voters != 7 && IS_ACTIVE(THIRD) && ACCEPTS(a, THIRD) && membership < 3 -> commit(a, b, 7); replicate(a, THIRD) }
#endif
#ifdef CHECK_AVAILABILITY
	/* Two nodes whose processes never restarted can commit. */
	:: d_step { a != b && a >= FAULTY_COUNT && b >= FAULTY_COUNT && !CAN_LEAD(a, b) && !CAN_LEAD(b, a) -> printf("%d and %d cannot commit\n", a, b); assert(false) }
#endif
	:: true
	fi
}

active proctype group() {
	d_step {
		for (j : 0 .. COUNT + FAULTY_COUNT - 1) { clear_disk(j); disk[j].is_current = j < 3 }
		skip
	}
	do
	:: atomic {
		select (a : 0 .. COUNT - 1); select (b : 0 .. COUNT - 1);
		if
		:: choice = 0
		:: choice = 1
		fi;
		step();
		a = 0; b = 0; choice = 0
	}
	od
}
