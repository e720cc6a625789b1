/*
 * Membership change in one group: learners, promotion, joint memberships, removal,
 * elections and crashes in mid-move, and the recovery of members and of removed replicas that
 * return on old or empty disks. README.md lists the abstractions and the bounds.
 *
 * All entries ever appended form a tree, and a log is the path to one of them.
 * Entry 0 is the empty log, whose membership is the three founders.
 */

#ifndef REPLICA_COUNT
#define REPLICA_COUNT 4 /* The founders, and those that may join. At most 5. */
#endif
#ifndef MAX_TERM
#define MAX_TERM 1 /* The election of the next term is checked too. */
#endif
#ifndef MAX_ENTRIES
#define MAX_ENTRIES 5 /* Over all terms. At most 14. */
#endif
#ifndef MIN_VOTERS
#define MIN_VOTERS 2
#endif
#ifndef CANCELS
#define CANCELS 1 /* 0 promotes every learner, which leaves room for two moves. */
#endif
#ifndef JOINT
#define JOINT 0 /* 1 makes each promotion into an odd number of voters joint. 2 allows both kinds of promotion. */
#endif
#ifndef REVERTS
#define REVERTS 0 /* 1 ends the first move by removing its new voter. It does not replace replica 2, which is symmetric to replica 1. */
#endif
#ifndef SLOW_POLLS
#define SLOW_POLLS 0 /* 1 lets one poll at a time overlap other steps. */
#endif

#ifndef SLOW_ELECTIONS
#define SLOW_ELECTIONS 0 /* 1 lets elections overlap other steps, and fail. */
#endif

#define FOUNDERS 7
#define NOBODY 7
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Entry {
	unsigned parent : 4;
	unsigned membership : 4;   /* The last membership entry of this log. */
	unsigned term : 3;
	unsigned joined_count : 3; /* The replicas that have ever been members in this log. */
	unsigned voters : 5;
	unsigned learners : 5;
	unsigned index : 4;
	unsigned outgoing : 3      /* In a joint membership, 1 + the voter that the newest voter replaces; otherwise 0. */
};

typedef Replica {
	unsigned log : 4;
	unsigned term : 3;
	unsigned has_voted : 1;
	unsigned role : 2;
	unsigned replies : 5;         /* Who granted a candidate's vote, or acknowledged a leader's last entry. */
	unsigned membership_acks : 5; /* Who acknowledged the leader's last membership entry. */
	unsigned is_unsynced : 1;     /* These two describe the leader's last entry. */
	unsigned is_committed : 1;
	unsigned is_recovering : 1;
	unsigned is_polling : 1;
	unsigned reporters : 5;       /* Of the poll that has ended. A repeated poll replaces their reports. */
	unsigned reported_commit : 4;
	unsigned floor : 4
};

Entry entry[MAX_ENTRIES + 1];
Replica replica[REPLICA_COUNT];
byte entry_count;

/* History variables, which no replica reads. */
byte committed;
byte terms_with_leader;

/* Temporary values; zero between steps. */
byte choice, peers;
hidden byte i, peer, ancestor, next;

#define actor _pid
#define LAST(r) entry[replica[r].log]
#define MEMBERS(e) (entry[e].voters | entry[e].learners)
#define OUTGOING(e) (BIT(entry[e].outgoing) >> 1)
#define INCOMING(e) (entry[e].outgoing == 0 -> 0 : (HAS(entry[e].voters, 4) -> BIT(4) : BIT(3)))
#if defined(COUNT_ONLY_NEW_VOTERS)
#define IS_QUORUM(set, e) IS_MAJORITY(set, entry[e].voters & ~OUTGOING(e))
#elif defined(COUNT_ONLY_OLD_VOTERS)
#define IS_QUORUM(set, e) IS_MAJORITY(set, entry[e].voters & ~INCOMING(e))
#elif JOINT
#define IS_QUORUM(set, e) (IS_MAJORITY(set, entry[e].voters & ~OUTGOING(e)) && IS_MAJORITY(set, entry[e].voters & ~INCOMING(e)))
#else
#define IS_QUORUM(set, e) IS_MAJORITY(set, entry[e].voters)
#endif
#define POSITION(e) (entry[e].term * 16 + entry[e].index)
#define IS_REMOVED(r) ((r) < entry[committed].joined_count && !HAS(MEMBERS(committed), r))

/* Sets ancestor to the entry at the index of `other` in the log that ends at `end`; that is `other` if the log holds it. */
inline find_ancestor(end, other) {
	ancestor = end;
	do
	:: entry[ancestor].index > entry[other].index -> ancestor = entry[ancestor].parent
	:: else -> break
	od;
	skip
}

inline choose(variable, low, high) {
	variable = low;
	do
	:: variable < high -> variable++
	:: break
	od;
	skip
}

inline become_follower(r) {
	replica[r].role = FOLLOWER; replica[r].replies = 0; replica[r].membership_acks = 0;
	replica[r].is_unsynced = 0; replica[r].is_committed = 0
}

inline adopt_term(r, new_term) {
	if
	:: new_term > replica[r].term -> become_follower(r); replica[r].term = new_term; replica[r].has_voted = 0
	:: else
	fi
}

#include "membership_recovery.pml"

inline append_entry(r) {
	entry_count++;
	entry[entry_count].parent = replica[r].log; entry[entry_count].membership = LAST(r).membership;
	entry[entry_count].term = replica[r].term; entry[entry_count].index = LAST(r).index + 1;
	entry[entry_count].voters = LAST(r).voters; entry[entry_count].learners = LAST(r).learners;
	entry[entry_count].joined_count = LAST(r).joined_count; entry[entry_count].outgoing = LAST(r).outgoing;
	replica[r].log = entry_count;
	replica[r].replies = BIT(r); replica[r].is_unsynced = 1; replica[r].is_committed = 0
}

inline apply_change(is_promotion, new_outgoing) {
	LAST(actor).outgoing = (is_promotion || HAS(LAST(actor).voters, peer) -> new_outgoing : LAST(actor).outgoing);
	if
	:: is_promotion -> LAST(actor).voters = LAST(actor).voters | BIT(peer); LAST(actor).learners = 0
	:: !is_promotion && peer == LAST(actor).joined_count -> LAST(actor).learners = BIT(peer); LAST(actor).joined_count++
	:: else -> LAST(actor).voters = LAST(actor).voters & ~BIT(peer); LAST(actor).learners = LAST(actor).learners & ~BIT(peer)
	fi
}

#ifdef CHANGE_ANY_VOTER_WHILE_JOINT
#define MUST_LEAVE_JOINT(r) false
#else
#define MUST_LEAVE_JOINT(r) (LAST(actor).outgoing != 0 && !HAS(OUTGOING(replica[actor].log) | INCOMING(replica[actor].log), r))
#endif

/* Adds, promotes or removes peer. A promotion is joint unless new_outgoing is 0. */
inline change_membership(is_promotion, new_outgoing) {
	append_entry(actor);
	if
	:: (is_promotion || HAS(LAST(actor).voters, peer)) && MUST_LEAVE_JOINT(peer) -> LAST(actor).outgoing = 0
	:: else -> apply_change(is_promotion, new_outgoing)
	fi;
	LAST(actor).membership = entry_count; replica[actor].membership_acks = BIT(actor);
	printf("%d appends entry %d: voters=%x learners=%x outgoing=%x\n", actor, entry_count, LAST(actor).voters, LAST(actor).learners, OUTGOING(entry_count))
}

#define MAY_CHANGE (replica[actor].role == LEADER && replica[actor].is_committed && entry_count < MAX_ENTRIES)

#ifdef REMOVE_WHILE_VOTER_LAGS
#define MAY_REMOVE_VOTER(r) true
#else
#define MAY_REMOVE_VOTER(r) (HAS(INCOMING(replica[actor].log), r) || (LAST(actor).voters & ~BIT(r) & ~replica[actor].membership_acks) == 0)
#endif

#ifdef PROMOTE_LAGGING_LEARNER
#define MAY_PROMOTE(r) true
#else
#define MAY_PROMOTE(r) HAS(replica[actor].membership_acks, r)
#endif

#define WOULD_VOTE(r, vote_term) (!replica[r].is_polling && \
	(replica[r].term < vote_term || replica[r].term == vote_term && !replica[r].has_voted) && \
	POSITION(replica[actor].log) >= POSITION(replica[r].log) && POSITION(replica[actor].log) >= POSITION(replica[r].floor))

inline campaign(new_term) {
	adopt_term(actor, new_term);
	replica[actor].has_voted = 1; replica[actor].role = CANDIDATE; replica[actor].replies = BIT(actor)
}

inline grant_vote(r) {
	printf("%d votes for %d in term %d\n", r, actor, replica[actor].term);
	adopt_term(r, replica[actor].term);
	replica[r].has_voted = 1; replica[actor].replies = replica[actor].replies | BIT(r)
}

/* Sends the first entry that peer lacks, if any, and receives the acknowledgment. */
inline replicate() {
	adopt_term(peer, replica[actor].term); become_follower(peer);
	next = replica[actor].log;
	do
	:: find_ancestor(replica[peer].log, entry[next].parent);
		if
		:: ancestor == entry[next].parent -> break
		:: else -> next = entry[next].parent
		fi
	od;
	printf("%d sends entry %d to %d\n", actor, next, peer);
	find_ancestor(replica[peer].log, next);
	replica[peer].log = (ancestor == next -> replica[peer].log : next);
	finish_recovery_if_current(peer);
	replica[actor].replies = replica[actor].replies | (next == replica[actor].log && !replica[actor].is_committed -> BIT(peer) : 0);
	replica[actor].membership_acks = replica[actor].membership_acks |
		(entry[next].index >= entry[LAST(actor).membership].index -> BIT(peer) : 0)
}

inline check_leader_completeness() {
	for (i : 0 .. REPLICA_COUNT - 1) {
		find_ancestor(replica[i].log, committed);
		assert(replica[i].role != LEADER || replica[i].term < entry[committed].term || ancestor == committed)
	}
	skip
}

inline commit() {
	printf("%d commits entry %d\n", actor, replica[actor].log);
	replica[actor].is_unsynced = 0; replica[actor].is_committed = 1; replica[actor].replies = 0;
	find_ancestor(committed, replica[actor].log);
	if
	:: ancestor != replica[actor].log ->
		find_ancestor(replica[actor].log, committed);
		assert(ancestor == committed); /* An index never commits two different entries. */
		committed = replica[actor].log;
		check_leader_completeness()
	:: else
	fi
}

inline become_leader() {
	printf("%d leads term %d with the log through entry %d\n", actor, replica[actor].term, replica[actor].log);
	assert(!HAS(terms_with_leader, replica[actor].term)); /* Election safety. */
	terms_with_leader = terms_with_leader | BIT(replica[actor].term);
	replica[actor].role = LEADER; replica[actor].replies = 0; replica[actor].membership_acks = BIT(actor);
	check_leader_completeness();
	if
	:: entry_count < MAX_ENTRIES -> append_entry(actor)
	:: else
	fi
}

#define MAY_CAMPAIGN (!replica[actor].is_recovering && HAS(LAST(actor).voters, actor))
/* The first leader needs the vote of every founder. */
#define WINS_WITH(grants) (IS_QUORUM(grants, replica[actor].log) && (replica[actor].log != 0 || (grants) == FOUNDERS))

/* Sets peers to actor and the voters that would vote for it. */
inline find_supporters(new_term) {
	peers = BIT(actor);
	for (i : 0 .. REPLICA_COUNT - 1) { peers = peers | (HAS(LAST(actor).voters, i) && WOULD_VOTE(i, new_term) -> BIT(i) : 0) }
	skip
}

/* Leader completeness for the term after the last one. */
inline check_next_election() {
	next = MAX_TERM + 1;
	find_supporters(next); find_ancestor(replica[actor].log, committed);
	assert(!WINS_WITH(peers) || ancestor == committed);
	peers = 0
}

/* Campaigns in term `choice`, and wins with the votes of `peers`. */
inline run_election() {
	campaign(choice);
	for (i : 0 .. REPLICA_COUNT - 1) {
		if
		:: i != actor && HAS(peers, i) -> grant_vote(i)
		:: else
		fi
	}
	become_leader()
}

#define DROP_VOTE(r) :: r != actor && HAS(peers, r) && WINS_WITH(peers & ~BIT(r)) -> peers = peers & ~BIT(r)

#define IS_LEADING (replica[actor].role == LEADER && LAST(actor).term == replica[actor].term)

#define HAS_ODD_VOTER_COUNT (COUNT(LAST(actor).voters) % 2 == 1)

#define MUST_REVERT (REVERTS && LAST(actor).joined_count == 4)

#define STEPS_WITH_PEER(r) \
	:: d_step { SLOW_ELECTIONS && replica[actor].role == CANDIDATE && HAS(LAST(actor).voters, r) && WOULD_VOTE(r, replica[actor].term) -> grant_vote(r) } \
	:: d_step { \
		IS_LEADING && r != actor && HAS(MEMBERS(replica[actor].log), r) && !replica[r].is_polling && replica[r].term <= replica[actor].term -> \
		peer = r; replicate() \
	} \
	:: d_step { MAY_CHANGE && r == LAST(actor).joined_count && LAST(actor).learners == 0 && !(MUST_REVERT && HAS(LAST(actor).voters, 3)) -> peer = r; change_membership(false, 0) } \
	:: d_step { MAY_CHANGE && HAS(LAST(actor).learners, r) && MAY_PROMOTE(r) && (JOINT != 1 || !HAS_ODD_VOTER_COUNT) -> peer = r; change_membership(true, 0) } \
	:: d_step { \
		JOINT && MAY_CHANGE && HAS_ODD_VOTER_COUNT && !(MUST_REVERT && r == 2) && \
		HAS(LAST(actor).voters, r) && LAST(actor).learners != 0 && MAY_PROMOTE(LAST(actor).joined_count - 1) -> \
		peer = LAST(actor).joined_count - 1; change_membership(true, r + 1) \
	} \
	:: d_step { \
		MAY_CHANGE && r != actor && (!MUST_REVERT || r == 3) && \
		(CANCELS && HAS(LAST(actor).learners, r) || HAS(LAST(actor).voters, r) && COUNT(LAST(actor).voters) > MIN_VOTERS && MAY_REMOVE_VOTER(r)) -> \
		peer = r; change_membership(false, 0) \
	}

active [REPLICA_COUNT] proctype run_replica() {
	do
	/* Replica 0 has won the first election. */
	:: d_step {
		actor == 0 && entry_count == 0 ->
		entry[0].voters = FOUNDERS; entry[0].joined_count = 3;
		for (i : 0 .. REPLICA_COUNT - 1) { replica[i].term = 1; replica[i].has_voted = 1 }
		become_leader()
	}
#if SLOW_ELECTIONS
	:: d_step { MAY_CAMPAIGN && replica[actor].term < MAX_TERM -> next = replica[actor].term + 1; campaign(next) }
	:: d_step { replica[actor].role == CANDIDATE && WINS_WITH(replica[actor].replies) -> become_leader() }
#else
	:: atomic {
		MAY_CAMPAIGN && replica[actor].term < MAX_TERM ->
		choose(choice, replica[actor].term + 1, MAX_TERM);
		d_step { find_supporters(choice) }
		do
		DROP_VOTE(0) DROP_VOTE(1) DROP_VOTE(2) DROP_VOTE(3) DROP_VOTE(4)
		:: break
		od;
		skip;
		d_step {
			if
			:: WINS_WITH(peers) -> run_election()
			:: else
			fi;
			choice = 0; peers = 0
		}
	}
#endif
	:: d_step { MAY_CAMPAIGN -> check_next_election() }
	:: d_step { IS_LEADING && IS_QUORUM(replica[actor].replies, replica[actor].log) -> commit() }
	:: d_step {
		replica[actor].is_unsynced ->
		printf("%d crashes before it syncs entry %d\n", actor, replica[actor].log);
		replica[actor].log = LAST(actor).parent; become_follower(actor)
	}
	:: d_step { MAY_LOSE_DATA -> lose_data() }
	:: atomic { replica[actor].is_recovering -> recover() }
	STEPS_WITH_PEER(0)
	STEPS_WITH_PEER(1)
	STEPS_WITH_PEER(2)
	STEPS_WITH_PEER(3)
#if REPLICA_COUNT > 4
	STEPS_WITH_PEER(4)
#endif
	od
}
