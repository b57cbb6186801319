/*
 * One server's writes: its log, the copy of the witness in its record, and the acknowledgement.
 *
 * A power cut takes the witness, and the data folder may once come back from an image, on the same machine or on one with no record.
 * The record's disk may hang, or fail and be unmounted, but it does not go back, and it is mounted at each start. A write that does not
 * fit the disk goes in parts. The checks are:
 *
 * 1. The server acknowledges only what it has synced, and its disk names no commit that it lacks.
 * 2. If its log lacks an entry that it acknowledged, it counts as having lost writes. Only two images escape that: one from just before
 *    the server went on without its record, if that stays as it was, and one from before its first acknowledgement, on a new machine.
 * 3. A plain power cut never looks like lost writes, unless the server was going on without its record.
 * 4. The record's list of members never goes back.
 *
 * -DENTRIES, -DLISTS  bounds
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE         0
#define LATE_RECORD  1 /* the record is synced in the background */
#define OVERLAP      2 /* it is synced at the same time as the log */
#define SILENT_HANG  3 /* the server stops waiting for a record that hangs, and the status does not say so */
#define NEW_FILE     4 /* after a failure the record's file is created again, though its disk may be unmounted */
#define SECOND_WRITE 5 /* a write of the members begins while an earlier one hangs */
#define WHOLE_ACK    6 /* a part of a write is acknowledged like the whole */
#define WHOLE_COMMIT 7 /* it has the commit index of the whole */
#define SPLIT_TRUST  8 /* the write by which a server trusts its log again may go in parts too */
#define NONE_AGREES  9 /* a missing record passes for one that agrees */
#define NO_NOTE     10 /* the data folder does not say that the server goes on without its record */
#define LATE_NOTE   11 /* it says so only after the acknowledgement */
#define EARLY_FILE  12 /* a server in doubt begins a new record */
#define NOTE_STAYS  13 /* the note stays once the record has caught up */

#define MIN(a, b) (a < b -> a : b)
#define MAX(a, b) (a > b -> a : b)

/* The disks. `lost` is the log's note that it has lost writes, and `note` is what the data folder says of the record. */
#define KEPT   1
#define BEHIND 2
byte log, commit, record, members, note;
bool lost, gone, mounted = true;

/* The image, and whether the server had by then acknowledged anything, or anything that its record lacked. */
byte oldLog, oldCommit, oldNote;
bool imaged, oldUsed, oldBehind;

/* The server's memory. Its present write ends at `part`, and would end at `whole` if it had not been split. */
#define IDLE    0
#define SYNCING 1
#define WAITING 2
#define NOTED   3
byte step, got, gotCommit, part, whole, partCommit;
bool doubts, trusts, without;
byte latest, saved, saving;
bool busy, degraded, gaveUp;
byte newMembers, writing[2];

/* What the others have been told. */
byte acked, promised; /* the second leaves out what was acknowledged while the status named the record */
bool wentBack, excused;

inline endWrite() { step = IDLE; part = 0; whole = 0; partCommit = 0; trusts = false }

inline start() {
	endWrite(); got = log; gotCommit = commit; latest = record; saved = record; saving = 0;
	busy = false; degraded = false; gaveUp = false; mounted = true; writing[0] = 0; writing[1] = 0;
	lost = lost || record > log;
	doubts = lost || note == BEHIND || note == KEPT && gone && FLAW != NONE_AGREES;
	assert(wentBack || without || !doubts);
	assert(doubts || log >= acked || excused)
}

active proctype server() {
end:	do
	:: d_step { got < ENTRIES -> got++ }
	:: d_step { gotCommit < got -> gotCommit++ }
	:: d_step { step == IDLE && (got > log || doubts) ->
		step = SYNCING; part = got; whole = got; partCommit = gotCommit; trusts = doubts && got >= acked;
		latest = (FLAW == OVERLAP -> part : latest) }
	:: d_step { step == SYNCING && part - log >= 2 && (!doubts || FLAW == SPLIT_TRUST) ->
		part = log + (part - log) / 2; partCommit = (FLAW == WHOLE_COMMIT -> partCommit : MIN(partCommit, part)) }
	:: d_step { step == SYNCING ->
		log = part; commit = partCommit; doubts = doubts && !trusts; lost = lost && doubts; step = WAITING;
		latest = (doubts && FLAW != EARLY_FILE -> latest : log);
		assert(commit <= log) }
	:: d_step { step == WAITING && (saved == latest || degraded || gaveUp || FLAW == LATE_RECORD) ->
		if
		:: !doubts && saved != latest && degraded -> without = true; note = (FLAW == NO_NOTE || FLAW == LATE_NOTE -> note : BEHIND)
		:: !doubts && saved == latest -> without = false; note = (FLAW == NOTE_STAYS && note == BEHIND -> BEHIND : KEPT)
		:: else
		fi;
		step = NOTED }
	:: d_step { FLAW == LATE_NOTE && step == IDLE && without -> note = BEHIND }
	:: d_step { step == NOTED ->
		part = (FLAW == WHOLE_ACK -> whole : part);
		assert(part <= log);
		if
		:: !doubts -> acked = MAX(acked, part); promised = (without -> promised : MAX(promised, part))
		:: else
		fi;
		endWrite() }

	:: d_step { !busy && (saved != latest || degraded) -> busy = true; saving = latest }
	:: d_step { busy && (mounted || FLAW == NEW_FILE) ->
		record = (mounted -> saving : record); gone = gone && !saving; saved = saving; saving = 0; busy = false; degraded = false; gaveUp = false }
	:: d_step { busy && !mounted -> saving = 0; busy = false; degraded = true }
	:: d_step { busy -> if :: FLAW == SILENT_HANG -> gaveUp = true :: else -> degraded = true fi } /* it has hung for 5 s */

	:: d_step { newMembers < LISTS && (writing[0] == 0 || FLAW == SECOND_WRITE) -> newMembers++; writing[writing[0] != 0] = newMembers }
	:: d_step { writing[0] -> assert(writing[0] > members); members = writing[0]; writing[0] = 0 }
	:: d_step { writing[1] -> assert(writing[1] > members); members = writing[1]; writing[1] = 0 }

	:: d_step { mounted = !mounted }
	:: d_step { start() }
	:: d_step { !imaged -> imaged = true; oldLog = log; oldCommit = commit; oldNote = note; oldUsed = acked > 0; oldBehind = acked > record }
	:: atomic { imaged && !wentBack ->
		if
		:: excused = !oldBehind && oldLog >= promised
		:: gone = true; record = 0; excused = !oldUsed
		fi;
		d_step { wentBack = true; log = oldLog; commit = oldCommit; note = oldNote; start() } }
	od
}
