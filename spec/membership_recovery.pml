/* Data loss and the recovery poll of membership.pml. */

typedef Poll {
	byte log[REPLICA_COUNT];
	unsigned reported : 5;
	unsigned trusted : 5;   /* The reporters that were not recovering. */
	unsigned leader_term : 3; /* The greatest in which a reporter led and had committed. */
	unsigned term : 3       /* The greatest that was reported. */
};

#define ATOMIC 0 /* A poll that starts and ends within one step. */
#define SLOW 1   /* The poll of slow_poller. */
Poll poll[1 + SLOW_POLLS];
byte slow_poller = NOBODY;
hidden byte known, latest, awaited, listed_voters, needs_placement, new_floor, is_confirmed_learner;

inline clear_poll(p) {
	for (i : 0 .. REPLICA_COUNT - 1) { poll[p].log[i] = 0 }
	poll[p].reported = 0; poll[p].trusted = 0; poll[p].term = 0; poll[p].leader_term = 0;
	slow_poller = (p == SLOW -> NOBODY : slow_poller)
}

/* Removed replicas may lose data at any time. Of the others, only one at a time has lost data and not recovered. */
#define IS_IMPAIRED(r) (r < REPLICA_COUNT && r != actor && replica[r % REPLICA_COUNT].is_recovering && !IS_REMOVED(r))
#define MAY_LOSE_DATA ((replica[actor].log != 0 || replica[actor].term > 1) && \
	(IS_REMOVED(actor) || !(IS_IMPAIRED(0) || IS_IMPAIRED(1) || IS_IMPAIRED(2) || IS_IMPAIRED(3) || IS_IMPAIRED(4))))

/* Restarts actor without a witness. If it is polling already, its disk goes back to the next older log, on any branch. */
inline lose_data() {
	next = (replica[actor].is_polling -> 0 : replica[actor].log);
	for (i : 1 .. entry_count) { next = (POSITION(next) < POSITION(i) && POSITION(i) < POSITION(replica[actor].log) -> i : next) }
	printf("%d returns on a disk with the log through entry %d\n", actor, next);
	become_follower(actor);
	replica[actor].log = next; replica[actor].term = (next == 0 -> 1 : entry[next].term); replica[actor].has_voted = 1;
	replica[actor].is_recovering = 1; replica[actor].is_polling = 1;
	replica[actor].floor = 0; replica[actor].reporters = 0; replica[actor].reported_commit = 0;
	if
	:: slow_poller == actor -> clear_poll(SLOW)
	:: else
	fi
}

inline finish_recovery_if_current(r) {
	if
	:: replica[r].is_recovering && POSITION(replica[r].log) >= POSITION(replica[r].floor) ->
		printf("%d has recovered\n", r);
		replica[r].is_recovering = 0; replica[r].floor = 0; replica[r].reporters = 0; replica[r].reported_commit = 0;
		if
		:: slow_poller == r -> clear_poll(SLOW)
		:: else
		fi
	:: else
	fi
}

#define HAS_COMMITTED_IN_TERM(r) (replica[r].is_committed || entry[LAST(r).parent].term == replica[r].term)

/* The reporter syncs, and forgets the acknowledgments of actor. */
inline collect_report(p, reporter) {
	printf("%d reports entry %d to %d: recovering=%d\n", reporter, replica[reporter].log, actor, replica[reporter].is_recovering);
	replica[reporter].is_unsynced = 0;
	if
	:: replica[reporter].role == LEADER ->
		poll[p].leader_term = (HAS_COMMITTED_IN_TERM(reporter) && !HAS(LAST(reporter).voters, actor) && replica[reporter].term > poll[p].leader_term ->
			replica[reporter].term : poll[p].leader_term);
		replica[reporter].replies = replica[reporter].replies & ~BIT(actor);
		replica[reporter].membership_acks = replica[reporter].membership_acks & ~BIT(actor)
	:: else
	fi;
	poll[p].log[reporter] = replica[reporter].log;
	poll[p].reported = poll[p].reported | BIT(reporter);
	poll[p].trusted = poll[p].trusted & ~BIT(reporter) | (replica[reporter].is_recovering -> 0 : BIT(reporter));
	poll[p].term = (replica[reporter].term > poll[p].term -> replica[reporter].term : poll[p].term)
}

/* The placement is read after the last report. The map lists the committed voters, or those before a promotion
 * whose move was canceled meanwhile. If it lists three or more, the placement omits one that a move will remove. */
#define COVERS(reporters, listed) (COUNT((listed) & ~(reporters)) <= (COUNT(listed) >= 3))
#define PREVIOUS_VOTERS entry[entry[entry[committed].membership].parent].voters
#ifdef SKIP_PLACEMENT
#define CONFIRMS_PLACEMENT(reporters) true
#else
#define CONFIRMS_PLACEMENT(reporters) (COVERS(reporters, entry[committed].voters) || COVERS(reporters, entry[committed].voters & PREVIOUS_VOTERS))
#endif

#ifdef AWAIT_VOTERS_ONLY
#define AWAITED_IN(e) entry[e].voters
#else
#define AWAITED_IN(e) MEMBERS(e)
#endif

inline list_membership(p, e) {
	awaited = awaited | AWAITED_IN(e) | MEMBERS(e) & BIT(actor);
	is_confirmed_learner = is_confirmed_learner && !HAS(entry[e].voters, actor) && IS_QUORUM(poll[p].trusted, e);
	listed_voters = listed_voters | entry[e].voters;
	needs_placement = needs_placement || !IS_QUORUM(poll[p].trusted, e)
}

/* Ends the poll if its reports suffice. If `choice` is set, they carry every commit position that they can. */
inline evaluate_reports(p) {
	poll[p].log[actor] = replica[actor].log;
	known = 0;
	for (i : 0 .. REPLICA_COUNT - 1) {
		latest = (choice -> poll[p].log[i] : 0);
		do
		:: find_ancestor(committed, latest);
			if
			:: ancestor == latest -> break
			:: else -> latest = entry[latest].parent
			fi
		od;
		known = (POSITION(latest) > POSITION(known) -> latest : known);
		/* The membership before the last one in a log is committed. */
		latest = entry[entry[entry[poll[p].log[i]].membership].parent].membership;
		known = (POSITION(latest) > POSITION(known) -> latest : known)
	}
	awaited = 0; listed_voters = 0; needs_placement = 0;
	is_confirmed_learner = poll[p].leader_term >= poll[p].term && poll[p].leader_term >= replica[actor].term;
	list_membership(p, known);
	for (i : 0 .. REPLICA_COUNT - 1) {
		latest = entry[poll[p].log[i]].membership;
		if
#ifndef AWAIT_COMMITTED_ONLY
		:: POSITION(latest) > POSITION(known) -> list_membership(p, latest)
#endif
		:: else
		fi
	}
#ifdef TRUST_COMMITTED_MAJORITY
	needs_placement = !IS_QUORUM(poll[p].trusted, known);
#endif
	new_floor = (POSITION(known) > POSITION(replica[actor].reported_commit) -> known : replica[actor].reported_commit);
	next = new_floor;
	for (i : 0 .. REPLICA_COUNT - 1) {
		new_floor = (i != actor && HAS(listed_voters & (entry[known].voters | entry[poll[p].log[i]].voters), i) &&
			POSITION(poll[p].log[i]) > POSITION(new_floor) -> poll[p].log[i] : new_floor)
	}
#ifdef LOWER_FLOOR_WITHOUT_PLACEMENT
	needs_placement = needs_placement && replica[actor].is_polling;
#else
	needs_placement = needs_placement && (replica[actor].is_polling || POSITION(new_floor) < POSITION(replica[actor].floor));
#endif
	if
	:: ((awaited & ~poll[p].reported) == BIT(actor) || is_confirmed_learner && HAS(awaited, actor)) && (replica[actor].reporters & ~poll[p].reported) == 0 &&
	   (!needs_placement || CONFIRMS_PLACEMENT(poll[p].reported | BIT(actor))) ->
		replica[actor].reporters = poll[p].reported & awaited; replica[actor].reported_commit = next; replica[actor].floor = new_floor;
		printf("%d ends its poll: committed=%d floor=%d\n", actor, known, replica[actor].floor);
		replica[actor].has_voted = replica[actor].has_voted || poll[p].term > replica[actor].term;
		replica[actor].term = (poll[p].term > replica[actor].term -> poll[p].term : replica[actor].term);
		replica[actor].is_polling = 0;
		clear_poll(p);
		finish_recovery_if_current(actor)
	:: else -> poll[p].log[actor] = 0
	fi
}

#define POLL_IF_CHOSEN(r) \
	if \
	:: r != actor && r < REPLICA_COUNT -> peers = peers | BIT(r) \
	:: !HAS(replica[actor].reporters, r) \
	fi

/* Any replica can be polled, since any may have addressed actor. A poll that has ended may be repeated. */
inline recover() {
	if
	:: slow_poller != actor ->
		POLL_IF_CHOSEN(0); POLL_IF_CHOSEN(1); POLL_IF_CHOSEN(2); POLL_IF_CHOSEN(3); POLL_IF_CHOSEN(4);
		choose(choice, 0, 1);
		d_step {
			for (i : 0 .. REPLICA_COUNT - 1) {
				if
				:: HAS(peers, i) -> collect_report(ATOMIC, i)
				:: else
				fi
			}
			evaluate_reports(ATOMIC);
			clear_poll(ATOMIC); choice = 0; peers = 0
		}
#if SLOW_POLLS
	:: slow_poller == NOBODY || slow_poller == actor ->
		choose(peers, 1, REPLICA_COUNT - 1);
		d_step { slow_poller = actor; peer = (actor + peers) % REPLICA_COUNT; collect_report(SLOW, peer); peers = 0 }
	:: slow_poller == actor -> choose(choice, 0, 1); d_step { evaluate_reports(SLOW); choice = 0 }
#endif
	fi
}
