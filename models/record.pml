/*
 * One server's writes: its log, its record, and the acknowledgement.
 *
 * The record has a copy of the witness, and two slots for the entries of plain writes, which it syncs at the same time as the log.
 * A power cut takes the witness, and the data folder may once come back from an image, on the same machine or on one with no record.
 * The record's disk may hang, or fail and be unmounted, and its slots may be damaged, but it does not go back, and it is mounted at each start. A write that does not
 * fit the log's disk goes in parts. The checks are:
 *
 * 1. The server acknowledges only what it has synced, and its log has no gap and names no commit that it lacks.
 * 2. If its log lacks an entry that it acknowledged, it counts as having lost writes.
 * 3. A plain power cut never looks like lost writes.
 *
 * -DENTRIES  a bound
 * -DFLAW     NONE, or one of the rejected rules
 */
#define NONE          0
#define GOES_ON       1 /* the server stops waiting for a record that is late, hangs or fails */
#define ONLY_NAMES    2 /* a slot names its write, and a start cannot add the entries */
#define ONE_SLOT      3 /* each plain write replaces the one before */
#define ANY_LOG       4 /* a start adds a slot's entries to any older log */
#define CLEARS_FIRST  5 /* the slots are cleared without first syncing the copy */
#define NEW_FILE      6 /* after a failure the record's file is created again, though its disk may be unmounted */
#define WHOLE_ACK     7 /* a part of a write is acknowledged like the whole */
#define WHOLE_COMMIT  8 /* it has the commit index of the whole */
#define SPLIT_TRUST   9 /* the write by which a server trusts its log again may go in parts too */
#define NONE_AGREES  10 /* a missing record passes for one that agrees */
#define EARLY_FILE   11 /* a server in doubt begins a new record */
#define SILENT_START 12 /* a server that trusts its log at the start acknowledges it before the record has been written */
#define SKIPS_DAMAGE 13 /* a record whose slots are damaged passes for one that has none */

#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)

/* The disks. A slot has the entries after `from` and through `to`, which is zero if it is torn or empty. */
byte log, commit, copy, from[2], to[2];
bool lost, gone, mounted = true;
#define COUNTS(s) (to[s] > 0 && from[s] >= copy)

byte oldLog, oldCommit;
bool imaged, wentBack;

/* The server's memory. Its present write ends at `part`, and would end at `whole` if it had not been split. */
#define IDLE     0
#define SYNCING  1
#define WAITING  2
#define CLEARING 3
#define CUTTING  4
byte step, got, gotCommit, before, part, whole, partCommit, slot;
bool doubts, trusts, plain, saved, busy, hasCopied;

byte acked;
hidden byte latest;

inline endWrite() { step = IDLE; before = 0; part = 0; whole = 0; partCommit = 0; trusts = false; plain = false; saved = false }

inline start() {
	latest = (COUNTS(1) && (!COUNTS(0) || from[1] > from[0]) -> 1 : 0);
	if
	:: COUNTS(latest) && log < to[latest] && !lost && FLAW != ONLY_NAMES && (log == from[latest] || FLAW == ANY_LOG) ->
		assert(log >= from[latest]); log = to[latest]
	:: else
	fi;
	lost = lost || (COUNTS(latest) -> to[latest] : copy) > log;
	doubts = lost || gone && FLAW != NONE_AGREES;
	assert(wentBack || !doubts);
	assert(doubts || log >= acked);
	endWrite(); got = log; gotCommit = commit; slot = 0; busy = false; hasCopied = false; mounted = true
}

/* The first copy of a run ends the slots of the run before. */
inline saveCopy() {
	if
	:: mounted -> copy = log; gone = false; to[0] = (hasCopied -> to[0] : 0); to[1] = (hasCopied -> to[1] : 0)
	:: else
	fi;
	hasCopied = true
}

#define WRITABLE (mounted || FLAW == NEW_FILE)

active proctype server() {
end:	do
	:: d_step { got < ENTRIES -> got++ }
	:: d_step { gotCommit < got -> gotCommit++ }
	:: atomic { step == IDLE && !busy && (got > log || doubts) ->
		step = SYNCING; before = log; part = got; whole = got; partCommit = gotCommit; trusts = doubts && got >= acked;
		if
		:: plain = !doubts && hasCopied
		:: skip
		fi }
	:: d_step { step == SYNCING && !plain && part - log >= 2 && (!doubts || FLAW == SPLIT_TRUST) ->
		part = log + (part - log) / 2; partCommit = (FLAW == WHOLE_COMMIT -> partCommit : MIN(partCommit, part)) }
	:: d_step { step == SYNCING ->
		log = part; commit = partCommit; doubts = doubts && !trusts; lost = lost && doubts; step = WAITING;
		assert(commit <= log) }
	:: d_step { step == WAITING && !busy && (saved || doubts || FLAW == GOES_ON) ->
		part = (FLAW == WHOLE_ACK -> whole : part);
		assert(part <= log);
		acked = (doubts -> acked : MAX(acked, part));
		endWrite() }

	:: d_step { plain && !saved && !busy && WRITABLE -> busy = true; to[slot] = (mounted -> 0 : to[slot]) }
	:: d_step { busy && WRITABLE ->
		if
		:: mounted -> from[slot] = before; to[slot] = part
		:: else
		fi;
		busy = false; saved = true; slot = (FLAW == ONE_SLOT -> 0 : 1 - slot) }
	:: d_step { busy -> busy = false }
	:: d_step { step == WAITING && !saved && !busy && WRITABLE && (!doubts || FLAW == EARLY_FILE) -> saveCopy(); saved = true }

	/* A leader with no new entry asks how far the log has come. */
	:: d_step { step == IDLE && !doubts && !hasCopied && WRITABLE -> saveCopy() }
	:: d_step { step == IDLE && !doubts && (hasCopied || FLAW == SILENT_START) -> acked = MAX(acked, log) }

	/* An erasure, a stop, or a plain write that did not fit the log's disk. */
	:: d_step { (step == IDLE || step == SYNCING && plain) && !busy && hasCopied && !doubts -> endWrite(); step = CLEARING }
	:: d_step { step == CLEARING && WRITABLE -> if :: FLAW != CLEARS_FIRST -> saveCopy() :: else fi; step = CUTTING }
	:: d_step { step == CUTTING && mounted -> to[0] = 0 }
	:: d_step { step == CUTTING && mounted -> to[1] = 0 }
	:: d_step { step == CUTTING && !to[0] && !to[1] -> step = IDLE }

	:: d_step { mounted = !mounted }
	:: d_step { start() }
	:: d_step { !imaged -> imaged = true; oldLog = log; oldCommit = commit }
	:: atomic { imaged && !wentBack ->
		if
		:: skip
		:: gone = true; copy = 0; to[0] = 0; to[1] = 0
		:: gone = gone || FLAW != SKIPS_DAMAGE; to[0] = 0; to[1] = 0
		fi;
		d_step { wentBack = true; log = oldLog; commit = oldCommit; start() } }
	od
}
