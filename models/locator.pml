/*
 * An erasure, and the nodes that write the archive's locators. A locator has the hashes of the subjects in the runs that it names.
 *
 * There is one run. It is dirty until the erasure has it rewritten, which gives it another name. One builder is a member that used
 * to lead, and the other has been removed from the set and hears of nothing. Either may pause anywhere.
 *
 * The checks are that no locator of the dirty run is in the archive once the erasure is done, and that a lookup goes
 * by a locator only for the very run that it was made from.
 *
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE        0
#define ASK_FIRST   1 /* a builder asks, and then begins its upload */
#define NO_ASKING   2 /* a builder goes by its own ledger alone */
#define NO_LEDGER   3 /* a member only asks a peer, which may not have heard */
#define LIST_FIRST  4 /* the erasure lists the objects, and then aborts the uploads */
#define BY_EXTENT   5 /* a locator names a run by its stretch of the log */

#define DIRTY 1
#define CLEAN 2
#define MEMBER 0

byte current = DIRTY;
byte upload[2], stored[2]; /* by builder: the run that its unfinished upload, and its object, were made from */
bool memberKnows, done;

#define allowed(me, source) (source == CLEAN || \
	(me == MEMBER -> (FLAW == NO_LEDGER || !memberKnows) : (FLAW == NO_ASKING || !memberKnows)))

proctype builder(byte me) {
	byte source;
	source = current;
	if
	:: FLAW == ASK_FIRST ->
end1:		allowed(me, source);
		upload[me] = source
	:: else ->
		upload[me] = source;
end2:		allowed(me, source)
	fi;
end3:	atomic { upload[me] != 0 -> stored[me] = upload[me]; upload[me] = 0 }
}

#define drop(what) d_step { what[0] = (what[0] == DIRTY -> 0 : what[0]); what[1] = (what[1] == DIRTY -> 0 : what[1]) }

proctype erasure() {
	memberKnows = true; /* it has ended on every member's disk */
	current = CLEAN;
	if
	:: FLAW == LIST_FIRST -> drop(stored); drop(upload)
	:: else -> drop(upload); drop(stored)
	fi;
	done = true
}

proctype lookup() {
	byte known;
	if
	:: known = stored[0]
	:: known = stored[1]
	fi;
end:	atomic { known == current || known != 0 && FLAW == BY_EXTENT -> assert(known == current) }
}

proctype watch() {
end:	atomic { done && (stored[0] == DIRTY || stored[1] == DIRTY) -> assert(false) }
}

init { atomic { run builder(0); run builder(1); run erasure(); run lookup(); run watch() } }
