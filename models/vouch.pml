/*
 * Whose majority a vouch needs. The same list decides when a vouch lapses. epoch.pml has what follows a vouch, among fixed members.
 *
 * The cluster has had three lists of members. Server 0 is vouched for, and reaches any of the others. Each log is empty, or from any
 * time, or that of a deposed leader. The check is that the servers in reach are a majority of the latest list that any of their logs, or
 * the record of server 0, has had. A record is taken to know of a commit in the term that set its members.
 *
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE       0
#define NO_RECORD  1 /* the server's record does not count */
#define NO_REPORTS 2 /* the others' logs do not count */
#define ANY_INDEX  3 /* a fresher log overrules the record though it ends before the record's change */
#define ANY_TERM   4 /* it does so whatever its term */

#define N 5

/* The logs, from the stalest to the freshest. A server with an empty one goes by its config, which has the founders. */
#define EMPTY   0
#define FOUNDED 1
#define DEPOSED 2
#define GROWN   3
#define SHRUNK  4
#define END(log)    (log == DEPOSED -> 4 : (log >= GROWN -> log - 1 : log))
#define TERM(log)   (log >= GROWN -> 2 : log > EMPTY)
#define SET_AT(log) (log >= GROWN -> log - 1 : log > EMPTY)
#define VOTERS(log) (log == SHRUNK -> 25 : (log == GROWN -> 31 : 7))

#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define MAJORITY(log) (2 * COUNT(reached & VOTERS(log)) > COUNT(VOTERS(log)))
#define MAX(a, b) (a > b -> a : b)

byte own, record, heard, reached = 1, list, latest;

active proctype server() {
	byte s, log;
	select (own : EMPTY .. SHRUNK);
	if :: record = EMPTY :: record = FOUNDED :: record = GROWN :: record = SHRUNK fi;
	for (s : 1 .. N - 1) {
		if
		:: select (log : EMPTY .. SHRUNK); reached = reached | 1 << s; heard = MAX(heard, log); log = 0
		:: skip
		fi
	}
	atomic {
		latest = MAX(MAX(own, record), heard);
		list = own;
		if
		:: SET_AT(record) > SET_AT(own) && FLAW != NO_RECORD ->
			list = record;
			heard = (END(heard) < SET_AT(record) && FLAW != ANY_INDEX || TERM(heard) < TERM(record) && FLAW != ANY_TERM -> EMPTY : heard)
		:: else
		fi;
		list = (heard > own && FLAW != NO_REPORTS -> heard : list);
		assert(!MAJORITY(list) || MAJORITY(latest))
	}
}
