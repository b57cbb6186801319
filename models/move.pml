/*
 * One stream whose slot moves between two sets: reads and the feed must give every event once, in order.
 *
 * Each step of the log either moves the slot or offers the stream's next event through one of the sets,
 * since a door may have any older map. The node that answers for a set may lag by any amount.
 *
 * -DENTRIES the length of the log
 * -DFLAW    NONE, or one of the rejected rules
 */
#define NONE          0
#define ANY_SET       1 /* an append counts in a set that no longer has the slot */
#define NO_BARRIER    2 /* a set's part of the feed passes a move before the other has reached it */
#define PRESENT_ONLY  3 /* a read asks only the set that has the slot now */
#define LAGGING_READ  4 /* a node says "not here" before it is complete */
#define LAGGING_FEED  5 /* a node gives a page before it is complete */
#define PASS_FORMER   6 /* the feed passes over a silent set that no longer has the slot */

#define MOVE 2

/* The log. entry[i] is MOVE, or the set that holds the event numbered seq[i]. */
byte entry[ENTRIES + 1], seq[ENTRIES + 1], last, numbered, owner;
byte holders = 1;       /* a bit for each set that has had the slot */
byte appended, asked;   /* the index of the stream's last append, and the holders as of then */
byte complete[2];       /* the index through which a set's node has everything */
byte place[2], fed;     /* the feed's position, and the last number that it gave */
hidden byte i, found;

#define me _pid
#define WAITS (entry[place[me]] == MOVE && place[1 - me] < place[me] && FLAW != NO_BARRIER)

active [2] proctype set() {
end:	do
	:: d_step { last < ENTRIES && (owner == me || FLAW == ANY_SET) -> last++; numbered++; entry[last] = me; seq[last] = numbered;
		appended = last; asked = holders }
	:: d_step { last < ENTRIES && owner != me -> last++; entry[last] = MOVE; owner = me; holders = holders | 1 << me }
	:: d_step { complete[me] < last -> complete[me]++ }
	:: d_step { /* the feed goes on in this set */
		place[me] < (FLAW == LAGGING_FEED -> last : complete[me]) && !WAITS ->
		place[me]++;
		if
		:: entry[place[me]] == me && place[me] <= complete[me] -> fed++; assert(seq[place[me]] == fed)
		:: else
		fi }
	:: d_step { /* the feed passes over this set, which does not answer */
		place[me] < last && (FLAW == PASS_FORMER -> owner != me : !(holders & 1 << me)) -> place[me] = last }
	od
}

#define ASKED(s) (FLAW == PRESENT_ONLY -> s == owner : asked & 1 << s)
#define ANSWERS(s) (!ASKED(s) || complete[s] >= appended || FLAW == LAGGING_READ)

active proctype reader() {
end:	do
	:: d_step { ANSWERS(0) && ANSWERS(1) ->
		found = 0;
		for (i : 1 .. last) { found = found + (entry[i] != MOVE && ASKED(entry[i]) && i <= complete[entry[i] % 2]) }
		assert(found == numbered) }
	od
}
