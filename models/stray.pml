/*
 * An archived object whose commit a recovery has lost, beside `archive forget` and an erasure.
 *
 * There are two events. Each has a committed object of its own, which may be damaged or missing, or else the log has lost that commit too.
 * The stray object covers both, and lacks any that a lost trim took. It is sound, and may lie at an address that the archive has left.
 * The check is that no kept event loses its last sound copy, unless the operator forgets an address that does not answer.
 *
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE           0
#define ONLY_COMMITTED 1 /* an address is kept only for an object that overlaps a committed one */
#define COMMITS_ANY    2 /* an erasure commits a stray object without comparing it with the trims */
#define ONLY_FIRST     3 /* it says to delete one if the first object that it overlaps reads back */
#define ONLY_LISTED    4 /* it says so if all of those are listed */

#define BOTH 3

/* Each of these has a bit for each event. */
byte kept = BOTH, committed, listed, sound, stray, onDisk, owed;
/* `left` says that the stray object is at the address that was left. The nodes enter the epoch only once nothing is there. */
bool left, answers, entered;

#define CHECK assert((owed & kept & ~(sound | stray | onDisk)) == 0)
#define NEEDED (committed & (FLAW == ONLY_FIRST -> 1 : BOTH))

active proctype cluster() {
	atomic {
		select (committed : 0 .. BOTH); select (listed : 0 .. BOTH); select (sound : 0 .. BOTH); select (stray : 1 .. BOTH);
		listed = listed & committed; sound = sound & listed; owed = sound | stray;
		if :: left = true :: skip fi
	}
end:	do
	:: d_step { kept != 0 -> kept = kept & (kept - 1) }
	:: d_step { answers = !answers }
	:: d_step { left && answers -> left = false } /* the move */
	:: d_step { left && (!answers || FLAW == ONLY_COMMITTED && (committed & ~listed) == 0) -> /* archive forget */
		owed = (answers -> owed : sound); stray = 0; left = false; CHECK }
	:: d_step { !left && !entered -> entered = true; onDisk = stray & ~committed }

	:: d_step { entered && stray != 0 && ((kept & ~stray) == 0 || FLAW == COMMITS_ANY) -> /* it supersedes every other copy */
		committed = BOTH; listed = BOTH; sound = stray; stray = 0; onDisk = 0; CHECK }
	:: d_step { entered && stray != 0 && (NEEDED & ~(FLAW == ONLY_LISTED -> listed : sound)) == 0 -> /* the operator deletes it, as told */
		stray = 0; CHECK }
	od
}
