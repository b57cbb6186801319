/*
 * Retired ids. A recovery does without a listed server whose id is retired, so no member's id may ever be.
 *
 * The log holds only memberships, each a bit for each server. An earlier release may add a removed id again. From
 * the upgrade on, leaders refuse a retired id, and the first of them marks the index of its membership. Servers 0 and 1
 * each have a prefix of the log, and retire the ids that have left in it. They pass on what they know, as rosters
 * do, and their disks can go back. All three servers are founders.
 *
 * -DCHANGES  how many times the members change
 * -DMIXED    leaders of the earlier release may still come until the upgrade is finished, which is marked too
 * -DFLAW     NONE, or one of the rejected rules
 */
#define NONE     0
#define REUSE    1 /* a leader of this release accepts a retired id too */
#define NO_MARK  2 /* ids are retired from the start */
#define ANY_LOG  3 /* a server that has heard of the mark retires ids, however old its log is */
#define NO_END   4 /* with MIXED, a recovery does without a retired id though its log ends before the second mark */

#define BIT(i) (1 << (i))
#define NO_INDEX 255

byte members[CHANGES + 1] = 7;
byte last, mark = NO_INDEX, finished = NO_INDEX;
byte at[2], retired[2], knowsMark;

#define LEFT(i) (7 & ~members[i])
#ifdef MIXED
#define STRICT (finished != NO_INDEX)
#define EXCUSED(i) (FLAW == NO_END || at[i] >= finished -> retired[i] & LEFT(at[i]) : 0)
#else
#define STRICT (mark != NO_INDEX)
#define EXCUSED(i) retired[i]
#endif
#define REFUSES(id) (STRICT && FLAW != REUSE && (LEFT(last) & BIT(id)))
#define MAY_CHANGE(id) (last < CHANGES && members[last] != BIT(id) && !REFUSES(id))

inline check() { assert(((EXCUSED(0) | EXCUSED(1)) & members[last]) == 0) }
inline change(id) { members[last + 1] = members[last] ^ BIT(id); last++; check() }

active proctype leader() {
end:	do
	:: d_step { MAY_CHANGE(0) -> change(0) }
	:: d_step { MAY_CHANGE(1) -> change(1) }
	:: d_step { MAY_CHANGE(2) -> change(2) }
	:: d_step { mark == NO_INDEX -> mark = last }
#ifdef MIXED
	:: d_step { mark != NO_INDEX && finished == NO_INDEX -> finished = last }
#endif
	od
}

#define me (_pid - 1)
#define MAY_RETIRE (FLAW == NO_MARK || (knowsMark & BIT(me)) && (FLAW == ANY_LOG || at[me] >= mark))

active [2] proctype server() {
end:	do
	:: d_step { at[me] < last -> at[me]++ }
	:: d_step { at[me] > 0 -> at[me]--; retired[me] = 0; knowsMark = knowsMark & ~BIT(me) }
	:: d_step { mark != NO_INDEX -> knowsMark = knowsMark | BIT(me) }
	:: d_step { retired[me] = retired[me] | retired[1 - me] }
	:: d_step { MAY_RETIRE -> retired[me] = retired[me] | LEFT(at[me]); check() }
	od
}
