/* Shutdown tokens in a group of any size, whose membership changes while the token's owner is down.
 * Replica 0 is the owner. restart.pml covers lineages, vouching and a holder that restarts. README.md has the results. */

#ifndef VOTER_COUNT
#define VOTER_COUNT 4
#endif
#ifndef MAX_CHANGES
#define MAX_CHANGES 2
#endif

#ifndef JOINT
#define JOINT 0 /* 1 lets an addition to an odd number of voters be joint. */
#endif

#define COUNT (VOTER_COUNT + 1)
#define OWNER 0
#define NOBODY 7
#define BIT(r) (1 << (r))
#define HAS(set, r) (((set) >> (r)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define IS_MAJORITY(set, members) (2 * SIZE((set) & (members)) > SIZE(members))
#define IS_QUORUM(set, n) (IS_MAJORITY(set, voters[n] & ~outgoing[n]) && IS_MAJORITY(set, voters[n] & ~INCOMING(n)))
#define INCOMING(n) (outgoing[n] != 0 -> BIT(VOTER_COUNT) : 0)

/* The committed memberships, and the last one that each disk holds. Removed replicas keep running. */
byte voters[MAX_CHANGES + 1];
/* The bit of the voter that a joint membership replaces, or 0. */
byte outgoing[MAX_CHANGES + 1];
byte change_count, former_voters;
byte known[COUNT];
/* Removed replicas on old disks. They are recovering, so they report that and hold no token. */
byte restored;
byte holder = NOBODY, copy_known;
bit is_stopped, is_token_held;
/* The owner has worked since the disk with the token was copied. */
bit is_copy_outdated;
byte a, peers, replaced;
hidden byte i, newest, next_voters;

inline find_newest(own) {
	newest = own;
	for (i : 1 .. COUNT - 1) { newest = (HAS(peers, i) && known[i] > newest -> known[i] : newest) }
}

#ifdef REDEEM_WITH_HOLDER_ALONE
#define HAS_REPORTS true
#else
#define HAS_REPORTS IS_QUORUM(peers & ~restored | BIT(OWNER), newest)
#endif
#ifdef REDEEM_FROM_REMOVED_HOLDER
#define IS_HOLDER_A_VOTER true
#else
#define IS_HOLDER_A_VOTER HAS(voters[newest], holder)
#endif

/* Before any voter but its outgoing or incoming one changes, a joint membership becomes a plain one of the same voters. */
#define NEXT_VOTERS (outgoing[change_count] != 0 && !HAS(outgoing[change_count] | INCOMING(change_count), a) -> voters[change_count] : voters[change_count] ^ BIT(a))
#define NEXT_OUTGOING (a == VOTER_COUNT && !HAS(voters[change_count], a) && SIZE(voters[change_count]) % 2 == 1 -> BIT(replaced) >> 1 & voters[change_count] : 0)

inline step() {
	if
	/* peers commit the addition or removal of a. The rules that delay a removal are left out, which only adds behavior. */
	:: d_step {
		change_count < MAX_CHANGES && a != OWNER && !HAS(former_voters, a) && !(peers & restored) && !(is_stopped && HAS(peers, OWNER)) &&
		IS_MAJORITY(peers, NEXT_VOTERS & ~NEXT_OUTGOING) && (NEXT_OUTGOING == 0 || IS_MAJORITY(peers, voters[change_count])) ->
		next_voters = NEXT_VOTERS; outgoing[change_count + 1] = NEXT_OUTGOING;
		printf("%d changes: voters=%d peers=%d\n", a, next_voters, peers);
		former_voters = former_voters | voters[change_count] & ~next_voters;
		change_count++; voters[change_count] = next_voters;
		/* A removed replica need not hear of its removal. */
		for (i : 0 .. COUNT - 1) { known[i] = (HAS(peers & next_voters, i) -> change_count : known[i]) }
		skip
	}
	:: d_step {
		a != OWNER && HAS(former_voters, a) && known[a] > 0 -> printf("%d returns on an older disk\n", a);
		known[a]--; restored = restored | BIT(a); is_token_held = is_token_held && a != holder
	}
	:: d_step {
		holder == NOBODY && a != OWNER && HAS(voters[known[OWNER]], a) && !HAS(restored, a) -> printf("0 stops, and leaves a token with %d\n", a);
		holder = a; is_token_held = 1; is_stopped = 1; copy_known = known[OWNER]
	}
	/* An empty disk polls every present member. */
	:: d_step {
		is_stopped -> printf("0 is rebuilt\n");
		is_token_held = is_token_held && !HAS(voters[change_count], holder);
		is_stopped = 0; is_copy_outdated = 1; known[OWNER] = change_count
	}
	/* With a valid witness, one report ends the wait: the holder's, or one that shows its removal. */
	:: d_step {
		is_stopped && (a == holder || a != OWNER && !HAS(voters[known[a]], holder) && known[a] > known[OWNER]) -> printf("0 restarts with a report of %d\n", a);
		is_token_held = is_token_held && a != holder; is_stopped = 0; is_copy_outdated = 1
	}
	/* The copy reboots, and has the reports of peers. */
	:: d_step {
		is_token_held && HAS(peers, holder) ->
		find_newest(copy_known);
		if
		:: HAS_REPORTS && IS_HOLDER_A_VOTER ->
			printf("0 redeems its token: peers=%d\n", peers);
			assert(!is_copy_outdated);
			is_token_held = 0; is_stopped = 0; is_copy_outdated = 1
		:: else
		fi
	}
#ifdef CHECK_AVAILABILITY
	/* In the founding membership, all voters but a dead one let the owner return. */
	:: d_step {
		is_stopped && change_count == 0 && a != OWNER && a != holder && peers == (voters[0] & ~BIT(a) & ~BIT(OWNER)) ->
		find_newest(copy_known); assert(is_token_held && HAS_REPORTS && IS_HOLDER_A_VOTER)
	}
#endif
	:: true
	fi
}

active proctype group() {
	voters[0] = BIT(VOTER_COUNT) - 1;
	do
	:: atomic {
		select (a : 0 .. COUNT - 1); select (peers : 0 .. BIT(COUNT) - 1);
#if JOINT
		select (replaced : 0 .. VOTER_COUNT);
#endif
		step();
		a = 0; peers = 0; replaced = 0
	}
	od
}
