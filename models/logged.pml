/*
 * The servers' own set, whose events lie in the Raft log and nowhere else until they are sealed.
 *
 * The check is that every committed entry is sealed, or is still in the logs of a majority. Raft keeps the
 * committed entries in one order, so a log is a range of indexes. Any server may send what it has, which
 * covers changes of leader. A snapshot has no events.
 *
 * -DENTRIES  the length of the log
 * -DFLAW     NONE, or one of the rejected rules
 */
#define NONE             0
#define DROP_AT_SNAPSHOT 1 /* a log drops whatever its snapshot covers */
#define LATE_SNAPSHOT    2 /* a fetched snapshot replaces a log that has grown since the fetch began */
#define EAGER_SNAPSHOT   3 /* a server that is behind takes a snapshot though its peer still has the entries */

#define N 3
#define HOLDS(n, i) (base[n] < i && i <= last[n])
#define COPIES(i) (HOLDS(0, i) + HOLDS(1, i) + HOLDS(2, i))
#define ACKS(i) ((last[0] >= i) + (last[1] >= i) + (last[2] >= i))

byte proposed, committed, sealed;
byte base[N], last[N], snapshot[N];
/* A fetch: its peer plus 1, the log's end when it began, and the snapshot's index once the file is open. */
byte from[N], began[N], opened[N];
hidden byte k;

inline check() {
	for (k : sealed + 1 .. committed) {
		assert(COPIES(k) >= 2)
	}
}

inline meet(p) {
	if
	:: base[p] <= last[n] && last[n] < last[p] -> last[n]++
	:: from[n] == 0 && (last[n] < base[p] || FLAW == EAGER_SNAPSHOT && last[n] < snapshot[p]) -> from[n] = p + 1; began[n] = last[n]
	:: skip
	fi
}

active [N] proctype server() {
	byte n = _pid;
end:	do
	:: atomic {
		if
		:: last[n] == proposed && proposed < ENTRIES -> proposed++; last[n]++
		:: ACKS(committed + 1) >= 2 -> committed++
		:: sealed < committed -> sealed++
		:: snapshot[n] < committed && snapshot[n] < last[n] -> snapshot[n]++
		:: base[n] < snapshot[n] && (base[n] < sealed || FLAW == DROP_AT_SNAPSHOT) -> base[n]++
		:: meet((n + 1) % N)
		:: meet((n + 2) % N)
		:: from[n] != 0 && opened[n] == 0 -> opened[n] = snapshot[from[n] - 1]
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
