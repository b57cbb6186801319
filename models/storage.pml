/*
 * One set of storage nodes and its ledger: when a bundle gets numbers, and when a copy may be dropped.
 *
 * The check is that every numbered event is on a majority of the members. A node that has lost data counts
 * as a copy until status calls it whole again, since until then it is the operator's one allowed failure.
 *
 * The log is the only authority, so each entry is one step. Whatever a node has said, as a receipt or in a
 * report, can be applied at any later time and any number of times. That covers late messages, changes of
 * leader and resent heads. A node acts on the ledger at any time after the log has, which covers its lag.
 * Bundles do not affect each other, so there is one, named in window 0. Each of its appends can get a verdict.
 *
 * -DAPPENDS  in the bundle: 1 or 2
 * -DCUTS     windows that can end
 * -DRESTARTS how many times a node starts again, with its disk, an older one or an empty one
 * -DCHANGES  how many changes of members begin. The set has nodes 0, 1 and 2, and can change to OTHER and back.
 * -DFLAW     NONE, or one of the rejected rules
 */
#define NONE             0
#define ANY_INCARNATION  1  /* a receipt counts whichever run of the node gave it */
#define BLIND_RESTART    2  /* a reported incarnation replaces whichever the log has */
#define ANY_WINDOW       3  /* a bundle is taken however old its name is */
#define DROP_AT_OWN_SEAL 4  /* a bundle is dropped once the window in its name is sealed */
#define SEAL_ON_ONE      5  /* one node's run seals a window */
#define STALE_SEAL       6  /* a report of a run counts whichever run of the node gave it */
#define OLD_MAJORITY     7  /* during a change, a bundle needs only the present members */
#define OLD_SEAL         8  /* during a change, a seal needs only the present members */
#define NO_COPYING       9  /* a change ends without the next members being complete */
#define DELETE_UNLISTED  10 /* a node deletes a set that does not list it */
#define DELETE_ANEW      11 /* it takes a new incarnation first, but may hear of being unlisted late */
#define WHOLE_EARLY      12 /* status calls a restarted node whole without the latest verdicts */
#define FORGET_UNLISTED  13 /* a node that is listed again takes any incarnation that it once reported */

#define N     4
#define FIRST 7
#ifndef OTHER
#define OTHER 14
#endif

#define BIT(i)   (1 << (i))
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1))
#define MAJORITY(of, nodes) (2 * COUNT((of) & (nodes)) > COUNT(of))
#define JOINT(nodes) (MAJORITY(members, nodes) && (next == 0 || MAJORITY(next, nodes)))
#define WHO(test) ((test(0) -> 1 : 0) | (test(1) -> 2 : 0) | (test(2) -> 4 : 0) | (test(3) -> 8 : 0))
#define LISTED(n) ((members | next) & BIT(n))

/* The ledger. verdict[a] is 1 more than the window in which an append counted, or 0. */
byte members = FIRST, next, open, sealed, verdict[2];
byte known[N] = {1, 1, 1, 0};        /* the incarnations */
byte beforeChange;                   /* a bit for each append that had counted when the change began */

/* The nodes. runs[n] is the number of windows for which it has runs. */
byte incarnation[N] = 1, runs[N];
byte bundle, unlisted;               /* a bit for each node: it has the bundle; some state has left it out */

/* What the nodes have said: a bit for each incarnation. sealable is by node and number of windows. */
byte receipt[N], copied[N], sealable[N * (CUTS + 1)];

byte damaged;                        /* a bit for each node that has lost data and is not yet called whole */
byte restarts, changes;
hidden byte k;

#define COUNTED (verdict[0] > 0 | (verdict[1] > 0) << 1)
#define CURRENT(said, n) (known[n] != 0 && (said & BIT(known[n])))

/* Once its verdict is sealed, nothing says that a bundle's append counted, so only a run holds it. */
#define HOLDS(n, a) (verdict[a] == 0 || runs[n] >= verdict[a] || (bundle & BIT(n)) && sealed < verdict[a])
#define HOLDS0(n) HOLDS(n, 0)
#define HOLDS1(n) HOLDS(n, 1)
#define COMPLETE(n, appends) (runs[n] >= sealed && (!((appends) & 1) || HOLDS0(n)) && (!((appends) & 2) || HOLDS1(n)))

#define RECEIPTED(n) (FLAW == ANY_INCARNATION -> receipt[n] : CURRENT(receipt[n], n))
#define COPIED(n)    CURRENT(copied[n], n)
#define SORTED(said, n) (FLAW == STALE_SEAL -> said : CURRENT(said, n))
#define SEALS1(n)    SORTED(sealable[n * (CUTS + 1) + 1], n)
#define SEALS2(n)    SORTED(sealable[n * (CUTS + 1) + CUTS], n)

/* Leaving out what can never count again saves many states. */
#define FORGETS (FLAW != ANY_INCARNATION && FLAW != BLIND_RESTART && FLAW != STALE_SEAL && FLAW != FORGET_UNLISTED)
#define LIVE(n) (FORGETS -> 256 - BIT((known[n] > 0 -> known[n] : incarnation[n])) : 255)
#define WANTS_RECEIPTS (verdict[APPENDS - 1] == 0 && (open <= 1 || FLAW == ANY_WINDOW))

/* Reports and status follow from the rest at once. Anything later would be no worse. */
inline settle() {
	for (k : 0 .. N - 1) {
		if
		:: (next & BIT(k)) && COMPLETE(k, beforeChange) -> copied[k] = copied[k] | BIT(incarnation[k])
		:: else
		fi;
		if
		:: LISTED(k) && known[k] == incarnation[k] && COMPLETE(k, (FLAW == WHOLE_EARLY -> 0 : 3)) -> damaged = damaged & ~BIT(k)
		:: else
		fi;
		receipt[k] = (WANTS_RECEIPTS -> receipt[k] & LIVE(k) : 0); copied[k] = copied[k] & LIVE(k)
	}
	for (k : 0 .. N * (CUTS + 1) - 1) { sealable[k] = (k % (CUTS + 1) > sealed -> sealable[k] & LIVE(k / (CUTS + 1)) : 0) }
	assert(MAJORITY(members, WHO(HOLDS0) | damaged));
	assert(MAJORITY(members, WHO(HOLDS1) | damaged))
}

inline relist(present, coming) {
	unlisted = (FLAW == DELETE_ANEW -> unlisted | (members | next) & ~(present | coming) : 0);
	members = present; next = coming; beforeChange = (next != 0 -> COUNTED : 0);
	for (k : 0 .. N - 1) { copied[k] = 0; known[k] = (LISTED(k) -> known[k] : 0) }
	settle()
}

#define TAKES(a) (a < APPENDS && verdict[a] == 0 && (open <= 1 || FLAW == ANY_WINDOW) && \
	(FLAW == OLD_MAJORITY -> MAJORITY(members, WHO(RECEIPTED)) : JOINT(WHO(RECEIPTED))))
#define SEALS(w, nodes) (sealed < w && w <= open && \
	(FLAW == SEAL_ON_ONE -> nodes != 0 : (FLAW == OLD_SEAL -> MAJORITY(members, nodes) : JOINT(nodes))))

#define me _pid
#define PEER_HAS_RUN (runs[0] > runs[me] || runs[1] > runs[me] || runs[2] > runs[me] || runs[3] > runs[me])
#define HAS_SEALED(n) (n != me && runs[n] >= sealed)
#define NEEDS_BUNDLE (verdict[0] == runs[me] + 1 || verdict[1] == runs[me] + 1)

inline restart() { restarts++; incarnation[me]++ }
inline lose(windows) { bundle = bundle & ~BIT(me); runs[me] = windows }

active [N] proctype node() {
end:	do
	:: d_step { /* store the bundle for a door, which may send it again at any time */
		LISTED(me) && (!(bundle & BIT(me)) || WANTS_RECEIPTS && !(receipt[me] & BIT(incarnation[me]))) ->
		bundle = bundle | BIT(me); receipt[me] = receipt[me] | BIT(incarnation[me]); settle() }
	:: d_step { /* fetch it for a verdict */
		LISTED(me) && bundle != 0 && !(bundle & BIT(me)) && (verdict[0] > sealed || verdict[1] > sealed) ->
		bundle = bundle | BIT(me); settle() }
	:: d_step { /* sort the next window, or check another's run of it */
		LISTED(me) && runs[me] < open && runs[me] >= sealed && (!NEEDS_BUNDLE || (bundle & BIT(me))) ->
		runs[me]++; k = me * (CUTS + 1) + runs[me]; sealable[k] = sealable[k] | BIT(incarnation[me]); settle() }
	:: d_step { /* after a restart, report a run again */
		LISTED(me) && runs[me] > sealed && !(sealable[me * (CUTS + 1) + runs[me]] & BIT(incarnation[me])) ->
		k = me * (CUTS + 1) + runs[me]; sealable[k] = sealable[k] | BIT(incarnation[me]) }
	:: d_step { /* copy a sealed run */
		LISTED(me) && runs[me] < sealed && PEER_HAS_RUN -> runs[me]++; settle() }
	:: d_step { /* drop the bundle. A node whose disk is full leaves the runs to a majority of others. */
		(bundle & BIT(me)) && sealed >= (FLAW == DROP_AT_OWN_SEAL -> 1 : 2) &&
		(runs[me] >= sealed || MAJORITY(members, WHO(HAS_SEALED))) ->
		bundle = bundle & ~BIT(me); settle() }

	:: d_step { restarts < RESTARTS -> restart(); settle() }
	:: d_step { restarts < RESTARTS -> restart(); damaged = damaged | BIT(me); lose(0); settle() }
	:: d_step { restarts < RESTARTS && runs[me] > 0 -> restart(); damaged = damaged | BIT(me); lose(runs[me] - 1); settle() }
	:: d_step { restarts < RESTARTS && runs[me] > 0 -> restart(); damaged = damaged | BIT(me); runs[me]--; settle() }
	:: d_step { FLAW == DELETE_UNLISTED && !LISTED(me) -> lose(0); settle() }
	:: d_step { FLAW == DELETE_ANEW && (unlisted & BIT(me)) -> unlisted = unlisted & ~BIT(me); incarnation[me]++; lose(0); settle() }

	/* The log takes a reported incarnation if it still has the one that it had before the leader asked.
	 * So it can take a dead one, but never goes back. */
	:: d_step { LISTED(me) && known[me] < incarnation[me] && known[me] > 0 -> known[me]++; settle() }
	:: d_step { LISTED(me) && known[me] < incarnation[me] -> known[me] = incarnation[me]; settle() }
	:: d_step { LISTED(me) && FLAW == FORGET_UNLISTED && known[me] == 0 -> known[me] = 1; settle() }
	:: d_step { FLAW == BLIND_RESTART && known[me] > 1 -> known[me]--; settle() }
	od
}

active proctype ledger() {
end:	do
	:: d_step { TAKES(0) -> verdict[0] = open + 1; settle() }
	:: d_step { TAKES(1) && verdict[0] > 0 -> verdict[1] = open + 1; settle() }
	:: d_step { open < CUTS -> open++; settle() }
	:: d_step { SEALS(1, WHO(SEALS1)) -> sealed = 1; settle() }
	:: d_step { SEALS(CUTS, WHO(SEALS2)) -> sealed = CUTS; settle() }
	:: d_step { changes < CHANGES && next == 0 -> changes++; relist(members, (members == FIRST -> OTHER : FIRST)) }
	:: d_step { next != 0 && changes < CHANGES -> relist(members, 0) } /* call the change off */
	:: d_step { next != 0 && (MAJORITY(next, WHO(COPIED)) || FLAW == NO_COPYING) -> relist(next, 0) }
	od
}
