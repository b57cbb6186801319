/*
 * Raft's elections and commits, on disks that can go back in time, under the rule for unsure servers.
 *
 * A log is named by its last entry, term * 4 + place in that term, so comparing names compares
 * freshness. A vote or an ack counts from the moment that it is given. That covers its being late:
 * the candidate may wait any time before it takes office, and the giver may lose its disk meanwhile.
 * A leader's entries can arrive at any later time, also after it has died.
 *
 * -DN          servers
 * -DTERMS      the highest term
 * -DCANDIDATES how many of the servers may stand for election
 * -DROLLBACKS  how many times a disk goes back or is wiped
 * -DREBOOTS    how many more times a server loses only its witness
 * -DRULE       CHOSEN, or one of the rejected rules
 * -DFALLIBLE   a bit for each server that these can happen to; by default all
 * -DWIPES      a disk that goes back goes all the way
 * -DNO_NONCE   leave out rule 2
 * -DNO_RECOVERY  leave out rule 3
 * -DIN_ORDER   a recovery hears the members from the last to the first, which saves many states
 * -DLATE_SYNC  a leader syncs its entries at any later time or never, and the others may commit without it
 * -DSELF_COUNT with LATE_SYNC, a rejected rule: the leader counts itself before it has synced
 * -DFIRST      the cluster begins with so many voters, and leaders add the others in order. A change takes effect
 *              once it is in the log. Every config lists all N. Without KNOWN, no disk goes back until all N vote
 * -DLOG_ONLY   with FIRST, a rejected rule: a recovery hears only the voters of the freshest log so far.
 *              That is also how an old disk would treat removed servers if their ids could be added again
 * -DKNOWN      a server knows that its disk went back, and its witness may know how far its log had come
 * -DANY_LOSS   with KNOWN, a rejected rule: a recovery ends unless every voter has lost writes
 * -DNO_TERM    with KNOWN, a rejected rule: the witness does not keep the term
 * -DSILENT     with KNOWN, a bit for each server that loses its witness with its writes, and so knows of no loss. The
 *              others keep theirs. A leader's witness knows what it has committed, and need not wait for more
 * -DNO_LAST_ACKED     with SILENT, a rejected rule: a server with no witness is taken to have all that it acknowledged
 * -DVOUCH      with KNOWN, an operator vouches for each server that has lost writes, which then ends its recovery
 *              in spite of them. Disks go back only while the last server has the latest entry, so nothing may be lost
 * -DAT_ONCE    with VOUCH, a rejected rule: a vouch takes effect before the freshest log is copied
 * -DREDO       a write may be under way in a reboot. The start finishes it from the record, and nobody is told (record.pml)
 * -DONLY_LEADERS  check only that no term has two leaders
 */
#define CHOSEN    0 /* two rounds of every member; a leader does not answer */
#define MAJORITY  1 /* one round, which ends once a majority of the others has answered */
#define PLUS_ONE  2 /* abstain up to the highest term heard from a quorum, plus one */
#define TRUSTING  3 /* plain Raft: a disk is always believed */
#define ONE_ROUND 4 /* every member answers once */
#define FORGETFUL 5 /* two rounds, but the terms heard in the first are dropped */
#define TWO_ROUNDS (RULE == CHOSEN || RULE == FORGETFUL)

#ifndef FALLIBLE
#define FALLIBLE 31
#endif

#ifdef FIRST
byte size[(TERMS + 1) * 4] = FIRST; /* the voters as of each entry */
bit grown;                          /* an entry at which all N vote is committed */
#define SIZE(l) size[l]
#else
#define SIZE(l) N
#endif

#if defined(FIRST) && !defined(KNOWN)
#define MAY_GO_BACK grown
#elif defined(VOUCH)
#define MAY_GO_BACK (log[N - 1] >= MAX(last[1], last[TERMS]))
#else
#define MAY_GO_BACK true
#endif

#define QUORUM   (N / 2 + 1)
#define MOST(m, l) (2 * COUNT((m) & (BIT(SIZE(l)) - 1)) > SIZE(l))
#define TERM(l)  ((l) / 4)
#define NOBODY   32 /* an entry that waits for acks, and has none */
#define BIT(i)   (1 << (i))
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#if RULE == MAJORITY
#define ENOUGH ((N - 1) / 2 + 1)
#elif RULE == PLUS_ONE
#define ENOUGH (QUORUM - 1)
#else
#define ENOUGH (ASKED - 1)
#endif

#define FRESHEST MAX(log[me], topLog[me])
#ifdef LOG_ONLY
#define ASKED SIZE(FRESHEST)
#else
#define ASKED N
#endif

/* On disk. A server votes only in terms above voted, and only for logs at least as fresh as floor. */
byte term[N], voted[N], log[N], floor[N];

/* In memory. */
byte unsure, secondRound;                  /* a bit for each server */
byte heard[N], topTerm[N], topLog[N];      /* an unsure server's recovery */
byte nonce[N];                             /* the entry that holds its boot nonce */
byte votes[CANDIDATES];                    /* not zero while it is a candidate */
byte leading;                              /* a bit for each server */
byte acks[CANDIDATES * 4];                 /* for each entry of a leader's term */

/* History. base[t] is the log that term t's leader began with, and last[t] its last entry. */
byte base[TERMS + 1], last[TERMS + 1], committed[TERMS + 1];
byte rollbacks, reboots;

#ifdef KNOWN
#define NO_WITNESS 255
byte lost;        /* a bit for each server that has lost writes */
byte witness[N];  /* such a server's last entry when it was last sure */
byte witnessTerm[N], kept;
byte saidLost[N]; /* whose reports said so, in this round */
#if defined(SILENT) && !defined(NO_LAST_ACKED)
#define SUSPECT (lost | unsure & SILENT)
#else
#define SUSPECT lost
#endif
#ifdef VOUCH
#define PROVEN true
#elif defined(ANY_LOSS)
#define PROVEN (COUNT(saidLost[me] | lost & BIT(me)) < N)
#else
#define PROVEN !MOST(saidLost[me] | SUSPECT & BIT(me), FRESHEST)
#endif
#else
#define PROVEN true
#endif

hidden byte k, at;

inline stepDown(i) {
	if
	:: i < CANDIDATES ->
		votes[i] = 0; leading = leading & ~BIT(i);
		acks[i * 4 + 1] = 0; acks[i * 4 + 2] = 0; acks[i * 4 + 3] = 0
	:: else
	fi
}

inline adopt(i, t) {
	if
	:: t > term[i] -> term[i] = t; voted[i] = MAX(voted[i], t - 1); stepDown(i)
	:: else
	fi
}

inline setUnsure(i, is) {
	unsure = (is -> unsure | BIT(i) : unsure & ~BIT(i));
	secondRound = secondRound & ~BIT(i); heard[i] = 0; topTerm[i] = 0; topLog[i] = 0; nonce[i] = 0;
#ifdef KNOWN
	saidLost[i] = 0; lost = (is -> lost : lost & ~BIT(i)); witness[i] = (is -> witness[i] : 0); witnessTerm[i] = (is -> witnessTerm[i] : 0)
#endif
}

/* Every leader holds every entry committed in an earlier term. */
inline checkCommits() {
#ifndef ONLY_LEADERS
	for (k : 2 .. TERMS) {
		at = k - 1;
		do
		:: at > 0 && last[k] > 0 ->
			assert(committed[at] == 0 || base[k] >= committed[at]);
			assert(committed[at] == 0 || TERM(base[k]) == at || base[TERM(base[k])] >= committed[at]);
			at--
		:: else -> break
		od
	}
#endif
	skip
}

inline append(i) {
#ifdef FIRST
	size[last[term[i]] + 1] = size[(last[term[i]] % 4 == 0 -> log[i] : last[term[i]])];
#endif
	last[term[i]]++;
#ifndef LATE_SYNC
	log[i] = last[term[i]];
#endif
#if defined(LATE_SYNC) && !defined(SELF_COUNT)
	acks[i * 4 + last[term[i]] % 4] = NOBODY
#else
	acks[i * 4 + last[term[i]] % 4] = BIT(i)
#endif
}

/* j syncs the log of term t's leader. It counts toward a commit only if it is sure. */
inline sync(j, t) {
	log[j] = last[t];
	floor[j] = (log[j] >= floor[j] -> 0 : floor[j]);
	for (k : 0 .. CANDIDATES * 4 - 1) {
		if
		:: acks[k] != 0 && term[k / 4] == t && !(unsure & BIT(j)) ->
			acks[k] = acks[k] | BIT(j);
			if
			:: MOST(acks[k], last[t]) ->
				committed[t] = MAX(committed[t], t * 4 + k % 4); acks[k] = 0;
#ifdef FIRST
				grown = grown || size[committed[t]] == N
#endif
			:: else
			fi
		:: else
		fi
	}
	checkCommits()
}

inline replicate(j, t) { adopt(j, t); stepDown(j); sync(j, t) }

#define me _pid
#define SURE(i) (!(unsure & BIT(i)))
#define LEADS(i) (leading & BIT(i))

#define TAKES(t) (t <= TERMS && last[t % (TERMS + 1)] > 0 && term[me] <= t)

#define VOTES_FOR(c) (c < CANDIDATES && c != me && SURE(me) && votes[c % CANDIDATES] != 0 && \
	term[c] >= term[me] && term[c] > voted[me] && log[c] >= MAX(log[me], floor[me]))
inline vote(c) { adopt(me, term[c]); voted[me] = term[c]; votes[c % CANDIDATES] = votes[c % CANDIDATES] | BIT(me) }

#ifdef IN_ORDER
#define ASKS(o) (o < N && o != me && !LEADS(o) && !SURE(me) && heard[me] == ((BIT(N) - BIT(o + 1)) & ~BIT(me)))
#else
#define ASKS(o) (o < ASKED && o != me && !LEADS(o) && !SURE(me) && !(heard[me] & BIT(o)))
#endif
inline hear(o) {
	heard[me] = heard[me] | BIT(o);
	topTerm[me] = MAX(topTerm[me], term[o % N]); topLog[me] = MAX(topLog[me], log[o % N]);
#ifdef KNOWN
	adopt(me, topTerm[me]);
	saidLost[me] = (secondRound & BIT(me) -> saidLost[me] | SUSPECT & BIT(o) : 0);
#endif
	if
	:: TWO_ROUNDS && !(secondRound & BIT(me)) ->
		topLog[me] = 0; topTerm[me] = (RULE == FORGETFUL -> 0 : topTerm[me]);
		if
		:: COUNT(heard[me]) == ENOUGH -> heard[me] = 0; secondRound = secondRound | BIT(me)
		:: else
		fi
	:: else
	fi
}

#define PROPOSES(c) (c < CANDIDATES && LEADS(c) && !SURE(me) && TERM(nonce[me]) < term[c] && last[term[c]] % 4 < 3)
inline propose(c) { append(c % CANDIDATES); nonce[me] = last[term[c]] }

active [N] proctype server() {
end:	do
	:: d_step { /* stand for election */
		me < CANDIDATES && me < SIZE(log[me]) && SURE(me) && !LEADS(me) && term[me] < TERMS && term[me] >= voted[me] && log[me] >= floor[me] ->
		term[me]++; voted[me] = term[me]; votes[me] = BIT(me) }
	:: d_step { VOTES_FOR(0) -> vote(0) }
	:: d_step { VOTES_FOR(1) -> vote(1) }
	:: d_step { VOTES_FOR(2) -> vote(2) }
	:: d_step { /* take office */
		me < CANDIDATES && MOST(votes[me % CANDIDATES], log[me]) ->
		assert(last[term[me]] == 0);
		votes[me] = 0; leading = leading | BIT(me);
		base[term[me]] = log[me]; last[term[me]] = term[me] * 4; append(me);
		checkCommits() }
	:: d_step { LEADS(me) && log[me] < last[term[me]] -> sync(me, term[me]) }
#ifdef FIRST
	:: d_step { LEADS(me) && SIZE(log[me]) == 1 -> sync(me, term[me]) }
	:: d_step { /* add a voter */
		LEADS(me) && committed[term[me]] == log[me] && log[me] % 4 < 3 && size[log[me]] < N && SURE(size[log[me]]) ->
		append(me); size[log[me]]++ }
#endif
	:: d_step { TAKES(1) -> replicate(me, 1) }
	:: d_step { TAKES(2) -> replicate(me, 2) }
	:: d_step { TAKES(3) -> replicate(me, 3 % (TERMS + 1)) }

	/* Rule 1: after a restart with an agreeing witness, a server only loses its office. */
	:: d_step { me < CANDIDATES && (LEADS(me) || votes[me % CANDIDATES] != 0) -> stepDown(me) }
	:: d_step { reboots < REBOOTS && (FALLIBLE & BIT(me)) -> reboots++; stepDown(me); setUnsure(me, RULE != TRUSTING) }
#ifdef REDO
	:: d_step { reboots < REBOOTS && SURE(me) && log[me] < last[term[me]] ->
		reboots++; stepDown(me); setUnsure(me, true); sync(me, term[me]) }
#endif
	:: atomic { /* the disk goes back to the start of any term, or to an entry before its last */
		rollbacks < ROLLBACKS && (FALLIBLE & BIT(me)) && term[me] > 0 && MAY_GO_BACK -> rollbacks++;
#ifdef KNOWN
#ifdef SILENT
		if
		:: SILENT & BIT(me) -> witness[me] = NO_WITNESS
		:: !(SILENT & BIT(me)) && SURE(me) -> witness[me] = (LEADS(me) && committed[term[me]] > 0 -> committed[term[me]] : log[me])
		:: else
		fi;
		lost = lost | BIT(me) & ~SILENT;
#else
		if
		:: SURE(me) -> witness[me] = log[me]
		:: !SURE(me)
		:: witness[me] = NO_WITNESS
		fi;
		lost = lost | BIT(me);
#endif
		kept = (witness[me] == NO_WITNESS -> 0 : (SURE(me) -> term[me] : witnessTerm[me]));
#endif
#ifdef WIPES
		term[me] = 0; log[me] = 0;
#else
		do
		:: term[me] > 0 -> term[me]--
		:: log[me] > 0 -> log[me] = (log[me] % 4 > 1 -> log[me] - 1 : base[TERM(log[me])])
		:: TERM(log[me]) <= term[me] -> break
		od;
#endif
		d_step {
#ifdef KNOWN
			witnessTerm[me] = kept; kept = 0;
#ifndef NO_TERM
			term[me] = MAX(term[me], witnessTerm[me]);
#endif
#endif
			voted[me] = (term[me] > 0 -> term[me] - 1 : 0); floor[me] = 0;
			stepDown(me); setUnsure(me, RULE != TRUSTING) } }

#if RULE == CHOSEN && !defined(NO_NONCE)
	/* Rule 2: the others commit its boot nonce without it, and it holds that entry. */
	:: d_step { PROPOSES(0) -> propose(0) }
	:: d_step { PROPOSES(1) -> propose(1) }
	:: d_step { PROPOSES(2) -> propose(2) }
	:: d_step { nonce[me] > 0 && committed[TERM(nonce[me])] >= nonce[me] && log[me] >= nonce[me] ->
		voted[me] = MAX(voted[me], term[me]); setUnsure(me, false) }
#endif

#ifdef AT_ONCE
	:: d_step { lost & BIT(me) -> voted[me] = MAX(voted[me], term[me]); setUnsure(me, false) }
#endif

#ifndef NO_RECOVERY
	/* Rule 3: every member tells its term and last entry, one at a time. The floor stands for
	 * copying the freshest log, which refuses the same candidates. */
	:: d_step { ASKS(0) -> hear(0) }
	:: d_step { ASKS(1) -> hear(1) }
	:: d_step { ASKS(2) -> hear(2) }
	:: d_step { ASKS(3) -> hear(3) }
	:: d_step { ASKS(4) -> hear(4) }
#ifdef KNOWN
	/* Its log is again as fresh as the witness saw it. */
	:: d_step { (lost & BIT(me)) && FRESHEST >= witness[me] ->
		adopt(me, topTerm[me]); log[me] = FRESHEST; lost = lost & ~BIT(me) }
#endif
	:: d_step { !SURE(me) && COUNT(heard[me]) >= ENOUGH && PROVEN ->
#if defined(KNOWN) || defined(FIRST)
		log[me] = FRESHEST; /* the copy also brings the members, and may come to be the only one */
#endif
		adopt(me, topTerm[me]); floor[me] = MAX(floor[me], topLog[me]);
		voted[me] = MAX(voted[me], term[me] + (RULE == PLUS_ONE));
		floor[me] = (log[me] >= floor[me] -> 0 : floor[me]);
		setUnsure(me, false) }
#endif
	od
}
