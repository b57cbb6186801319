/*
 * How the nodes of a storage set follow a recovery: the trims that roll forward, and the cut at the fork.
 *
 * There is one stream. The log goes back once, to any earlier state. A node may enter the new epoch at any time or never,
 * may crash at any step of that, and until then goes on with the lost history's ledger. The checks are:
 *
 * 1. A node that has entered the epoch holds no event of the lost history, and has freed nothing that the log keeps.
 * 2. Each event that the log keeps is on some disk, or some disk still shows that it was freed.
 * 3. No event of the new epoch is trimmed unless somebody has asked for that in the new epoch.
 *
 * On a full disk a node punches a run before it rewrites it, and the run's index does not show that. A note in the run does.
 *
 * storage.pml has the windows, seals and changes of members, which a recovery leaves as they are.
 *
 * -DEVENTS  the highest number
 * -DPUNCH   nodes may punch runs
 * -DFLAW    NONE, or one of the rejected rules
 */
#define NONE         0
#define NO_ROLL      1 /* lost trims stay lost */
#define PRESENT_END  2 /* a trim rolls forward as far as the stream goes now, and not as it did at the fork */
#define CUT_FIRST    3 /* a node cuts its files before the trims are committed */
#define JOB_SURVIVES 4 /* the set stays open, so a rewrite that the lost history began may end in the new one */
#define ANY_PEER     5 /* a node copies from a peer of another epoch */
#define OLD_RECEIPTS 6 /* a node's receipts count before it has entered the epoch */
#define PUNCH_KEPT   7 /* a node punches a run that also keeps events */
#define NO_NOTE      8 /* a punched run looks like a damaged one */
#define UNMARKED     9 /* a trim with a number from the lost history passes, though the stream has grown since the fork */

#define N 3
#define me _pid
#define BIT(i)   (1 << (i))
#define BELOW(i) (BIT(i) - 1)

/* The log, and the copy of it that comes back. Events are numbered from 0. `asked` is the highest trim that may hold. */
byte first, next, oldFirst, oldNext, lostFirst, asked;
bool lostAnEvent;
bool recovered;

/* A node's disk. `has` has a bit for each event, and `lost` for each of those that the lost history stored past the fork. */
byte has[N], lost[N], freed[N];
bool entered[N];
/* The events that share a run with punched blocks. The cut cannot read such a run, and may set it aside. */
byte torn[N];

/* Its memory: a rewrite under way, and how far it has come with entering. */
#define OPEN      0
#define CLOSED    1
#define COMMITTED 2
#define CUT       3
byte job[N], step[N], found[N];

hidden byte k;

#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)
#define SHOWN(n) (has[n] & ~lost[n] | BELOW(freed[n]))
#define KEPT (BELOW(next) & ~BELOW(first))
#define COUNTS(n) (step[n] == OPEN && (!recovered || entered[n] || FLAW == OLD_RECEIPTS))

inline check() {
	for (k : 0 .. N - 1) { assert(!entered[k] || lost[k] == 0 && freed[k] <= first) }
	assert(((SHOWN(0) | SHOWN(1) | SHOWN(2)) & KEPT) == KEPT);
	assert(!recovered || first <= MAX(asked, oldNext));
	k = 0
}

/* The spans that reach into unsealed windows are in no run after the cut. Only the commit remembers them. */
inline cut() { has[me] = has[me] & BELOW(oldNext) & ~torn[me]; torn[me] = 0; lost[me] = 0; freed[me] = MIN(freed[me], first) }
inline roll() { first = (FLAW == NO_ROLL -> first : MAX(first, MIN(found[me], (FLAW == PRESENT_END -> next : oldNext)))) }

#define PEER ((me + 1) % N)

active [N] proctype node() {
end:	do
	:: d_step { step[me] == OPEN && job[me] == 0 -> job[me] = (recovered && !entered[me] -> lostFirst : first) }
	:: d_step { step[me] == OPEN && job[me] > 0 ->
		freed[me] = MAX(freed[me], job[me]); has[me] = has[me] & ~BELOW(job[me]); lost[me] = lost[me] & has[me]; job[me] = 0; torn[me] = 0; check() }
#ifdef PUNCH
	:: d_step { step[me] == OPEN && (has[me] & BELOW(job[me])) != 0 ->
		has[me] = has[me] & ~BELOW(job[me]); lost[me] = lost[me] & has[me]; torn[me] = (FLAW == PUNCH_KEPT -> has[me] : 0);
		freed[me] = (FLAW == NO_NOTE -> freed[me] : MAX(freed[me], job[me])); check() }
#endif
	:: d_step { /* it copies a peer's runs */
		step[me] == OPEN && step[PEER] == OPEN && (entered[me] == entered[PEER] || FLAW == ANY_PEER && entered[me]) ->
		freed[me] = MAX(freed[me], freed[PEER]); has[me] = (has[me] | has[PEER]) & ~BELOW(freed[me]);
		lost[me] = (lost[me] | lost[PEER]) & has[me]; check() }

	:: d_step { recovered && !entered[me] && step[me] == OPEN ->
		step[me] = CLOSED; found[me] = freed[me]; job[me] = (FLAW == JOB_SURVIVES -> job[me] : 0) }
	:: d_step { step[me] == CLOSED -> if :: FLAW == CUT_FIRST -> cut() :: else -> roll() fi; step[me] = COMMITTED; check() }
	:: d_step { step[me] == COMMITTED -> if :: FLAW == CUT_FIRST -> roll() :: else -> cut() fi; step[me] = CUT; check() }
	:: d_step { step[me] == CUT -> entered[me] = true; step[me] = OPEN; found[me] = 0; check() }
	:: d_step { step[me] = OPEN; job[me] = 0; found[me] = 0 } /* it crashes */
	od
}

inline store(a, b) {
	has[a] = has[a] | BIT(next); has[b] = has[b] | BIT(next); lost[a] = lost[a] & ~BIT(next); lost[b] = lost[b] & ~BIT(next);
	next++; check()
}

active proctype log() {
end:	do
	:: d_step { next < EVENTS && COUNTS(0) && COUNTS(1) -> store(0, 1) }
	:: d_step { next < EVENTS && COUNTS(1) && COUNTS(2) -> store(1, 2) }
	:: d_step { next < EVENTS && COUNTS(0) && COUNTS(2) -> store(0, 2) }
	:: d_step { first < next -> first++; asked = (recovered -> first : 0) }
	:: d_step { lostAnEvent && first < next && (next == oldNext || FLAW == UNMARKED) -> first++; check() }
	:: d_step { !recovered -> oldFirst = first; oldNext = next }
	:: d_step { !recovered ->
		recovered = true; lostAnEvent = (next > oldNext); lostFirst = first; first = oldFirst; next = oldNext; oldFirst = 0;
		for (k : 0 .. N - 1) { lost[k] = has[k] & ~BELOW(next) }
		check() }
	od
}
