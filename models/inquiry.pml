/*
 * How long a leader that has started without its witness must ask. halt.pml lets that time run out at any step.
 *
 * All servers reboot in no time, and no reset reaches the nodes that had connections to them. The check is that a gateway, or a storage
 * node that the old log does not list, is heard before the inquiry ends, also if it is cut off for the first 5 s. A new connection takes up to 0.2 s.
 *
 * Times are in units of 10 ms. In each step a true clock moves by 10, and the caller's and the leader's each by 9 or 11, chosen anew.
 *
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE         0
#define POLLS_ONLY   1 /* the inquiry allows only for the leader's own polls */
#define GATEWAY_ONLY 2 /* it allows for a gateway's timeout, and not for a storage node's */
#define NO_CUT       3 /* it allows for both timeouts, and not for the next dial after a cut */

#define INQUIRY (FLAW == POLLS_ONLY -> 300 : (FLAW == GATEWAY_ONLY -> 450 : (FLAW == NO_CUT -> 600 : 825)))
#define CONNECT 20
/* A gateway hangs up after 31 silent beats, and pauses for 50 ms. */
#define REDIAL 315
/* A storage node rests for a second, waits 2 s on the dead connection, and rests again. The leader visits callers twice a second. */
#define CALL_AGAIN 400
#define VISIT 50
/* A node that is cut off dials, or repeats its first packet, about once a second. */
#define CUT 500
#define NEXT_DIAL 105

short asked, waited;
hidden byte ofCaller, ofLeader;

inline wait(time, rate) {
	do
	:: atomic { waited < time ->
		if :: ofCaller = 9 :: ofCaller = 11 fi;
		if :: ofLeader = 9 :: ofLeader = 11 fi;
		asked = asked + ofLeader; waited = waited + rate }
	:: atomic { waited >= time -> waited = 0; break }
	od
}

active proctype caller() {
	if
	:: wait(REDIAL, ofCaller); wait(3 * CONNECT, 10)
	:: wait(CALL_AGAIN, ofCaller); wait(CONNECT, 10); wait(VISIT, ofLeader); wait(CONNECT, 10)
	:: wait(CUT, 10); wait(NEXT_DIAL, ofCaller); wait(3 * CONNECT, 10)
	:: wait(CUT, 10); wait(NEXT_DIAL, ofCaller); wait(CONNECT, 10); wait(VISIT, ofLeader); wait(CONNECT, 10)
	fi;
	assert(asked <= INQUIRY)
}
