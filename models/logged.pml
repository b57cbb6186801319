/*
 * The servers' own set, whose events lie in the Raft log until they are sealed.
 *
 * Raft keeps the committed entries in one order, so a log is a range of indexes. Any server may send what it has, which
 * covers changes of leader. A snapshot has no events, so a server that began from one copies them from its peers, in its
 * own time. A server may learn of a seal from its peers before its log has it. The servers that are not yet voters are learners.
 *
 * There are two checks, of each entry that is committed and not sealed. A majority of the voters has its events, less the
 * disks that were emptied. And no server that has them ever drops them.
 *
 * -DENTRIES  the length of the log
 * -DVOTERS   how many of the three servers vote at the start
 * -DWIPES    how many disks may be emptied
 * -DFLAW     NONE, or one of the rejected rules
 */
#define NONE             0
#define DROP_AT_SNAPSHOT 1 /* a log drops whatever its snapshot covers */
#define LATE_SNAPSHOT    2 /* a fetched snapshot replaces a log that has grown since the fetch began */
#define NO_RESCUE        3 /* a fetched snapshot replaces a log whose events have not been saved elsewhere */
#define EAGER_SNAPSHOT   4 /* the same, and a server that is behind takes one though its peer still has the entries */
#define EARLY_VOTE       5 /* a learner votes once it has the log, without the events from before its snapshot */

#define N 3
#define HOLDS(n, i) (base[n] < i && i <= last[n] || (copied[n] >> i) & 1)
#define COPIES(i) (HOLDS(0, i) + (voters > 1 && HOLDS(1, i)) + (voters > 2 && HOLDS(2, i)))
#define ACKS(i) ((last[0] >= i) + (voters > 1 && last[1] >= i) + (voters > 2 && last[2] >= i))
#define MAJORITY (voters / 2 + 1)

/* An emptied disk makes many more states, so those runs begin with one entry in every snapshot, as a new cluster does. */
#define FIRST (WIPES > 0)

byte proposed = FIRST, committed = FIRST, sealed = FIRST, wipes, voters = VOTERS;
/* copied has a bit for each entry whose events are in the server's bundle log. */
byte base[N] = FIRST, last[N] = FIRST, snapshot[N] = FIRST, copied[N];
/* A fetch: its peer plus 1, the log's end when it began, and the snapshot's index once the file is open. */
byte from[N], began[N], opened[N];
hidden byte k, had;

/* unsealed sets a bit for each unsealed entry whose events this server has. */
inline unsealed(bits) {
	bits = 0;
	for (k : sealed + 1 .. committed) {
		bits = bits | (HOLDS(n, k) << k)
	}
}

inline check() {
	for (k : sealed + 1 .. committed) {
		assert(COPIES(k) + wipes >= MAJORITY);
		assert(HOLDS(n, k) || !((had >> k) & 1))
	}
	for (k : 1 .. sealed) { /* these no longer matter */
		copied[n] = copied[n] & ~(1 << k)
	}
}

inline meet(p) {
	if
	:: base[p] <= last[n] && last[n] < last[p] -> last[n]++
	:: from[n] == 0 && (last[n] < base[p] || FLAW == EAGER_SNAPSHOT && last[n] < snapshot[p]) -> from[n] = p + 1; began[n] = last[n]
	:: true -> /* it copies the first events that it lacks and the peer has */
		for (k : sealed + 1 .. committed) {
			if
			:: k <= base[n] && !HOLDS(n, k) && HOLDS(p, k) -> copied[n] = copied[n] | (1 << k); break
			:: else
			fi
		}
	fi
}

active [N] proctype server() {
	byte n = _pid;
end:	do
	:: atomic {
		unsealed(had);
		if
		:: n < voters && last[n] == proposed && proposed < ENTRIES -> proposed++; last[n]++
		:: ACKS(committed + 1) >= MAJORITY -> committed++
		:: sealed < committed -> sealed++
		:: snapshot[n] < committed && snapshot[n] < last[n] -> snapshot[n]++
		:: base[n] < snapshot[n] && (base[n] < sealed || FLAW == DROP_AT_SNAPSHOT) -> base[n]++
		:: meet((n + 1) % N)
		:: meet((n + 2) % N)
		:: n == voters && last[n] >= committed ->
			if
			:: FLAW == EARLY_VOTE || had == (2 << committed) - (2 << sealed) -> voters++
			:: else
			fi
		:: wipes < WIPES ->
			wipes++; had = 0;
			base[n] = 0; last[n] = 0; snapshot[n] = 0; copied[n] = 0; from[n] = 0; began[n] = 0; opened[n] = 0
		:: from[n] != 0 && opened[n] == 0 ->
			opened[n] = snapshot[from[n] - 1];
			if
			:: FLAW != NO_RESCUE && FLAW != EAGER_SNAPSHOT && last[n] < opened[n] -> copied[n] = copied[n] | had
			:: else
			fi
		:: opened[n] != 0 ->
			if
			:: last[n] < opened[n] && (last[n] == began[n] || FLAW == LATE_SNAPSHOT) ->
				base[n] = opened[n]; last[n] = opened[n]; snapshot[n] = opened[n]
			:: else
			fi;
			from[n] = 0; began[n] = 0; opened[n] = 0
		fi;
		check()
	}
	od
}
