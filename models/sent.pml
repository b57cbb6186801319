/*
 * A group of windows on its way into the archive, when the follower that has merged it may upload it.
 *
 * There are two checks. Some node's disk or the archive always has the right events. And no run is committed on the word of its
 * merger alone, unless that is the leader.
 *
 * Node 0 leads. Any node may merge, copy and upload at any time, so every timeout and every fallback is covered. A follower's merge may
 * be wrong and pass its own check. It then has another name. Any upload may be spoiled, and may replace a sound object long after it began.
 * A node that is uploading gives nothing up. Any node may restart.
 *
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE          0
#define ONLY_SUMS     1 /* the leader checks a peer's object by its checksums */
#define SENDER_TRUSTS 2 /* a node that has uploaded a run gives it up at the commit */
#define READ_OUTLASTS 3 /* the leader's reading for the commit still counts after it has uploaded that name itself */

#define RIGHT   0
#define WRONG   1
#define WINDOWS 2
#define INDEX   3

#define ABSENT  0
#define SOUND   1
#define SPOILED 2

byte has[3] = WINDOWS, object[2];
bool committed[2], sent[2], compared[2];

#define HOLDS(n) (has[n] == WINDOWS || has[n] == RIGHT)
#define CHECK assert(!committed[WRONG] && (HOLDS(0) || HOLDS(1) || HOLDS(2) || object[RIGHT] == SOUND))
#define LEADS (_pid == 0)

active [3] proctype node() {
	byte name;
	bool uploaded;
end:	do
	:: atomic { has[_pid] == WINDOWS -> has[_pid] = RIGHT } /* by a merge, or by a copy that it has compared */
	:: atomic { has[_pid] == WINDOWS && _pid == 1 -> has[_pid] = WRONG }
	:: atomic { has[_pid] <= WRONG && object[has[_pid]] != SOUND ->
		name = has[_pid];
		compared[name] = compared[name] && (!LEADS || FLAW == READ_OUTLASTS) }
		atomic {
			if
			:: object[name] = SOUND
			:: object[name] = SPOILED
			fi;
			sent[name] = sent[name] || !LEADS; uploaded = FLAW == SENDER_TRUSTS; name = 0; CHECK
		}
	:: atomic { LEADS && has[0] == RIGHT && object[RIGHT] == SOUND } atomic { committed[RIGHT] = true }
	:: atomic { LEADS && HOLDS(0) ->
		if
		:: sent[RIGHT] && object[RIGHT] == SOUND -> name = RIGHT
		:: sent[WRONG] && object[WRONG] == SOUND && FLAW == ONLY_SUMS -> name = WRONG
		:: else -> goto end
		fi;
		compared[name] = true }
		atomic { committed[name] = true; name = 0; CHECK }
	:: atomic { committed[RIGHT] && has[_pid] != INDEX && (object[RIGHT] == SOUND || LEADS && compared[RIGHT] || uploaded) }
		atomic { has[_pid] = INDEX; CHECK }
	:: atomic { LEADS -> compared[RIGHT] = false; compared[WRONG] = false }
	od
}
