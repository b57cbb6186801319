/*
 * One lease, one holder, and a service that counts ticks across pauses and changes of leader.
 * It checks promise 5: the holder never believes in a lease that the service has ended.
 *
 * In each step of real time a true clock moves by 4, and the holder's and the leader's each by
 * 3, 4 or 5, chosen anew. So the drift bound is 1/4. Any message can take any time, or be lost.
 *
 * -DFLAW picks one wrong design, each of which must be found unsafe.
 */
#define NONE              0
#define NO_HOLDER_MARGIN  1
#define NO_SERVICE_MARGIN 2
#define NO_EXTRA_CAP      3
#define UNCAPPED_TICKS    4
#define FROM_CONFIRMATION 5 /* the holder counts from when it heard, not from when it sent */
#define STALE_MEASUREMENT 6 /* a tick is measured some time before it enters the log */
#define LEFT_SINCE_TICK   7 /* the time left is counted from the last tick, and not from when the renewal came */

#define T    48
#define CAP  10
#define HOLD (FLAW == NO_HOLDER_MARGIN -> T : T * 3 / 4)
#define WAIT ((FLAW == NO_SERVICE_MARGIN -> T : T * 5 / 4) + (FLAW == NO_EXTRA_CAP -> 0 : CAP))

#define LONG 80 /* durations stop growing here, since all longer ones act alike */
#define MIN(a, b) ((a) < (b) -> (a) : (b))

mtype = { idle, sent, logged };

mtype renewal = sent; /* the one in flight; opening the session is the first */
byte sinceSent;       /* on the holder's clock */
byte left;            /* how long the holder still believes in the lease */

bool open, ended;
bool leader = true;
byte sinceTick;       /* on the leader's clock */
byte measured;        /* a tick that has not entered the log yet */
byte silence;         /* service time since the last renewal */

hidden byte h, s, used, lacks;

active proctype world() {
end:	do
	:: atomic { /* real time passes */
		if :: h = 3 :: h = 4 :: h = 5 fi;
		if :: s = 3 :: s = 4 :: s = 5 fi;
		left = left - MIN(left, h);
		sinceSent = (renewal == idle -> 0 : MIN(sinceSent + h, HOLD));
		sinceTick = (leader -> MIN(sinceTick + s, LONG) : 0) }

	:: d_step { renewal != sent -> renewal = sent; sinceSent = 0 }
	:: d_step { renewal != idle -> renewal = idle; sinceSent = 0 }
	:: d_step { renewal == sent && leader && !ended -> renewal = logged; open = true; silence = 0 }
	/* A renewal that is not logged is told the time left. To keep the model small, what that lacks of HOLD is counted as
	 * already passed. That this leader is the latest, and so knows every tick, is what barrier.pml checks. */
	:: d_step { renewal == sent && leader && open && !ended -> renewal = logged;
		used = MIN(silence + (FLAW == LEFT_SINCE_TICK -> 0 : MIN(sinceTick, CAP)), WAIT);
		lacks = HOLD - MIN((WAIT - used) * 3 / 5, HOLD);
		sinceSent = MIN(sinceSent + lacks, HOLD) }
	:: d_step { renewal == logged ->
		left = (FLAW == FROM_CONFIRMATION -> HOLD : HOLD - sinceSent);
		renewal = idle; sinceSent = 0;
		assert(!ended || left == 0) }

	:: d_step { leader && sinceTick > 0 && measured == 0 ->
		measured = (FLAW == UNCAPPED_TICKS -> sinceTick : MIN(sinceTick, CAP)); sinceTick = 0;
		if
		:: FLAW != STALE_MEASUREMENT -> silence = (open -> MIN(silence + measured, WAIT) : 0); measured = 0
		:: else
		fi }
	:: d_step { measured > 0 -> silence = (open -> MIN(silence + measured, WAIT) : 0); measured = 0 }
	:: d_step { silence >= WAIT && !ended -> ended = true; assert(left == 0) }

	/* Failover. The new leader has the log, and so the silence, but measures afresh. */
	:: d_step { leader -> leader = false; sinceTick = 0; measured = 0 }
	:: d_step { !leader -> leader = true }
	od
}
