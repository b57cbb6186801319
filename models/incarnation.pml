/*
 * Two machines that run as the same server, two other voters that reboot, and no leader.
 *
 * Each machine becomes sure by a recovery. The check is that a voter never counts one of them once another
 * voter has counted the other, unless the first has heard from that voter in a deciding round since.
 * Terms and logs are left to unsure.pml. An entry of the roster is serial * 2 + machine, so it is its own rank.
 * A voter may sync its roster at any time, or never, as with a full disk.
 *
 * -DSERIALS the highest serial
 * -DREBOOTS how many times a voter loses its witness
 * -DFLAW    NONE, or one of the rejected rules
 */
#define NONE       0
#define NO_DISK    1 /* the roster is kept only beside the witness */
#define NO_WAIT    2 /* it is written to the log, but a recovery does not wait for that */
#define SAME_ROUND 3 /* the round that reports the sync may also decide */

#define BIT(i)    (1 << (i))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define NAMES(entry, m) ((entry) > 0 && (entry) % 2 == m)

/* The voters. After a reboot, one waits for the other voter (1) and for either machine (2). */
byte roster[2], disk[2], waits[2], reboots;

/* The machines, and the present round of their recovery. */
byte own[2], announced[2], synced[2], heard[2];
bit sure[2], reported[2];
byte missed[2]; /* a bit for each voter that has counted the other machine since this one heard it */

inline beginRound(m) { announced[m] = own[m]; heard[m] = 0; reported[m] = false }

inline exchange(m, v) {
	own[m] = MAX(own[m], roster[v]); roster[v] = own[m];
	if
	:: sure[m] && !NAMES(own[m], m) -> sure[m] = false; beginRound(m)
	:: else
	fi
}

inline hear(m, v) {
	exchange(m, v);
	heard[m] = heard[m] | BIT(v); missed[m] = missed[m] & ~BIT(v);
	reported[m] = reported[m] || disk[v] == roster[v]
}

#define DECIDES(m) (FLAW == NO_DISK || FLAW == NO_WAIT || synced[m] == announced[m] || FLAW == SAME_ROUND && reported[m])

#define me (_pid % 2)

active [2] proctype machine() {
end:	do
	:: d_step { !sure[me] && !(heard[me] & 1) -> hear(me, 0) }
	:: d_step { !sure[me] && !(heard[me] & 2) -> hear(me, 1) }
	:: d_step { !sure[me] && heard[me] == 3 && !NAMES(own[me], me) && own[me] / 2 < SERIALS ->
		own[me] = (own[me] / 2 + 1) * 2 + me; beginRound(me) }
	:: d_step { !sure[me] && heard[me] == 3 && NAMES(own[me], me) ->
		sure[me] = announced[me] == own[me] && DECIDES(me);
		synced[me] = (reported[me] -> announced[me] : synced[me]);
		beginRound(me) }
	od
}

inline count(m, v) {
	exchange(m, v);
	if
	:: sure[m] -> assert(missed[m] == 0); missed[1 - m] = missed[1 - m] | BIT(v)
	:: else
	fi
}

active [2] proctype voter() {
end:	do
	:: d_step { FLAW != NO_DISK && disk[me] != roster[me] -> disk[me] = roster[me] }
	:: d_step { reboots < REBOOTS -> reboots++; roster[me] = disk[me]; waits[me] = 3 }
	:: d_step { roster[me] = MAX(roster[0], roster[1]); waits[me] = waits[me] & 2 }
	:: d_step { exchange(0, me); waits[me] = waits[me] & 1 }
	:: d_step { exchange(1, me); waits[me] = waits[me] & 1 }
	:: d_step { waits[me] == 0 && sure[0] -> count(0, me) }
	:: d_step { waits[me] == 0 && sure[1] -> count(1, me) }
	od
}
