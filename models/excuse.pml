/*
 * A service that puts off the end of a silent session while it has an excuse for the silence: other sessions straggle in, or a
 * door keeps connections waiting. Excuses come at any time, and may be false. lease.pml has the clocks, which are exact here.
 * Fencing has no part in it: an append is judged by its token alone, which changes only once the session has ended.
 *
 * It checks that
 *   - the holder never believes in a lease that the service has ended (promise 5),
 *   - a session does not end while an excuse lasts, unless it is MOST past its deadline (promise 8),
 *   - a silent session ends MOST after its deadline whatever is said, and at its deadline if no excuse lasts until then.
 *
 * -DFLAW picks one wrong design, each of which must be found unsafe.
 */
#define NONE        0
#define NO_EXCUSE   1
#define NO_BOUND    2 /* one door's word holds a lease for ever */
#define ADDS_UP     3 /* service time stands still for an excuse, so one that is long over still delays the end */
#define TELLS       4 /* a holder is given the time that an excuse may add */

#define HOLD  4
#define WAIT  5
#define LASTS 2
#define MOST  6

#define LESS(a) (a > 0 -> a - 1 : 0)
#define MIN(a, b) ((a) < (b) -> (a) : (b))

mtype = { idle, sent, logged };

mtype renewal;
byte sinceSent, left = HOLD; /* the holder's */
byte silence, counted;       /* the time since the last renewal, and what the service counts of it */
byte excuse;                 /* how much longer it lasts */
byte endsAt = WAIT;          /* as a value of counted */
bool ended;
bool excused;                /* an excuse has reached past the deadline */

active proctype world() {
end:	do
	:: d_step { /* a tick */
		left = LESS(left);
		sinceSent = (renewal == idle -> 0 : MIN(sinceSent + 1, HOLD + MOST));
		if
		:: !ended ->
			silence++;
			counted = counted + (FLAW == ADDS_UP && excuse > 0 -> 0 : 1);
			excuse = LESS(excuse);
			excused = excused || silence >= WAIT && excuse > 0;
			if
			:: counted >= endsAt && excuse > 0 && FLAW != NO_EXCUSE ->
				endsAt = (FLAW == NO_BOUND -> counted + excuse : MIN(counted + excuse, WAIT + MOST))
			:: else
			fi;
			ended = counted >= endsAt;
			assert(!ended || left == 0);
			assert(!ended || excuse == 0 || silence == WAIT + MOST);
			assert(ended || silence < WAIT + MOST);
			assert(ended || silence < WAIT || excused)
		:: else -> excuse = LESS(excuse)
		fi }

	:: d_step { excuse = MIN(excuse + 1, LASTS) } /* a straggler */
	:: d_step { excuse = LASTS }                  /* a door's word */

	:: d_step { renewal != sent -> renewal = sent; sinceSent = 0 }
	:: d_step { renewal != idle -> renewal = idle; sinceSent = 0 }
	:: d_step { renewal == sent && !ended -> renewal = logged; silence = 0; counted = 0; endsAt = WAIT; excused = false }
	:: d_step { renewal == logged ->
		left = HOLD + (FLAW == TELLS && excuse > 0 -> MOST : 0);
		left = left - MIN(left, sinceSent);
		renewal = idle; sinceSent = 0;
		assert(!ended || left == 0) }
	od
}
