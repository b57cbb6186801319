/*
 * The fork after a late halt, and the reads that may resume with no mark.
 *
 * The log goes back once, to any beginning of itself, and new leaders go on from there. A node then shows a commit of the lost
 * history. The check is that both histories have the same entries up to the last index after which such a read may resume.
 *
 * An entry is known by the leader that made it, as it is by its lineage. The halted epoch begins at index 0.
 *
 * -DENTRIES  a bound
 * -DFLAW     NONE, or one of the rejected rules
 */
#define NONE         0
#define LOG_END      1 /* the fork is the end of the halted log, as after any other vouch */
#define TRUSTS_GUESS 2 /* where the last leader began counts as the fork, if the log lacks the node's leader */
#define SEEN_INDEX   3 /* the fork is the node's commit, if the log has its leader */

#define MIN(a, b) (a < b -> a : b)

byte log[ENTRIES + 1], size, leaders = 1;
byte right[ENTRIES + 1], seen;
bool wentBack;

hidden byte k, lastOfSeen, beforeLast, bound;

active proctype cluster() {
end:	do
	:: d_step { size < ENTRIES -> size++; log[size] = leaders }
	:: d_step { size > 0 && log[size] == leaders -> leaders++ }
	:: d_step { !wentBack -> seen = size }
	:: atomic { !wentBack && seen > 0 ->
		d_step { for (k : 1 .. ENTRIES) { right[k] = log[k] }; wentBack = true; leaders++ }
		do
		:: size > 0 -> log[size] = 0; size--
		:: break
		od }
	:: d_step { wentBack && log[size] == leaders && log[seen] != right[seen] -> /* the halt, and the recovery */
		lastOfSeen = 0; beforeLast = 0;
		for (k : 1 .. size) {
			lastOfSeen = (log[k] == right[seen] -> k : lastOfSeen);
			beforeLast = (log[k] != leaders -> k : beforeLast)
		}
		if
		:: FLAW == LOG_END -> bound = size
		:: FLAW != LOG_END && lastOfSeen > 0 -> bound = MIN((FLAW == SEEN_INDEX -> size : lastOfSeen), seen)
		:: else -> bound = (FLAW == TRUSTS_GUESS -> MIN(beforeLast, seen) : 0)
		fi;
		for (k : 1 .. bound) { assert(log[k] == right[k]) }
		skip }
	od
}
