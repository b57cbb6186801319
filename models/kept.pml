/*
 * The verdicts of sealed windows that the state keeps, and the bundles that a node keeps, in case the other nodes' disks are lost.
 *
 * The check is that a node which has stored a bundle that counted has that window's run, or else still has the bundle while the
 * state or its own log still has its verdict. That is promised for a bundle that it stored while it answered the leader, and for any that counted
 * with its receipt. The other nodes are only there to seal windows and to offer runs, which they may do at any time or never.
 *
 * There is one bundle for each name. The leader acts on the node's last report, however old. The bounds on what is kept, the
 * windows that are kept in any case, a window's slack and a disk that is short of space are left out.
 *
 * -DWINDOWS  how many can be sealed
 * -DFLAW     NONE, or one of the rejected rules
 */
#define NONE             0
#define DROP_WHEN_SEALED 1 /* a node drops the bundles of a window that it has let go of */
#define SPARE_OWN_NAMES  2 /* it spares only the bundles that name the windows which it lacks */
#define BLANK_RESTART    3 /* after a restart it spares nothing */
#define CLOSED_REPORT    4 /* its report lists only windows that it has heard of */
#define EARLY_DATE       5 /* a silence is dated from before the first poll that failed */
#define SHORT_SILENCE    6 /* a silent node's bundles are taken to count only in the windows that they name */
#define NO_RECEIPTS      7 /* a silent node is taken to get no bundles */

#define BIT(i)   (1 << (i))
#define BELOW(i) (BIT(i) - 1)

/* The state. verdict[n] is 1 more than the window in which the bundle named n counted, or 0. The rest have a bit for each window. */
byte open, sealed, verdict[WINDOWS], kept, confirmed;

/* The node. It holds the windows from `first` on, and `lacking` are earlier ones. `bundles` and `owed` have a bit for each name. */
byte first, lacking, runs, bundles, owed;
byte noted; /* the windows whose verdicts it has in its bundle log */

/* The leader. `date` is 1 more than the window of a silence, or 0, and `asked` is the same for the poll under way. */
bool silent;
byte needs = 255, date, asked;

hidden byte k;

inline check() {
	for (k : 0 .. WINDOWS - 1) {
		assert(!(owed & BIT(k)) || verdict[k] == 0 || (runs & BIT(verdict[k] - 1)) ||
			(bundles & BIT(k)) && (verdict[k] > sealed || ((kept | noted) & BIT(verdict[k] - 1))))
	}
	k = 0
}

#define me _pid
#define COUNTS (verdict[me] == 0 && me <= open && open <= me + 1 && open < WINDOWS)
#define SPARED (FLAW == DROP_WHEN_SEALED -> 0 : (FLAW == SPARE_OWN_NAMES -> lacking : lacking | lacking >> 1))
#define SILENCE_NEEDS (date == 0 || me <= date - (FLAW == SHORT_SILENCE -> 1 : 0) || FLAW != NO_RECEIPTS && (confirmed & BIT(me)))

/* Each stands for a window, and for the bundle that names it. */
active [WINDOWS] proctype window() {
end:	do
	:: d_step { /* the node stores the bundle, even if the leader cannot reach it */
		!(bundles & BIT(me)) && (COUNTS || verdict[me] > sealed) ->
		bundles = bundles | BIT(me); owed = owed | (silent -> 0 : BIT(me)) }
	:: d_step { COUNTS -> verdict[me] = open + 1; check() }
	:: d_step { COUNTS && (bundles & BIT(me)) -> verdict[me] = open + 1; confirmed = confirmed | BIT(open); owed = owed | BIT(me); check() }
	:: d_step { /* it sorts or copies the run */
		me < open && !(runs & BIT(me)) -> runs = runs | BIT(me); lacking = lacking & ~BIT(me); noted = noted & ~BIT(me) }
	:: d_step { (bundles & BIT(me)) && me + 1 < first && !(SPARED & BIT(me)) -> bundles = bundles & ~BIT(me); check() }
	:: d_step { /* it notes the verdicts of a sealed window that it holds. They go as that window's bundles do. */
		first == me && me < sealed && !(runs & BIT(me)) -> noted = noted | BIT(me) }
	:: d_step { (noted & BIT(me)) && me + 1 < first && !(SPARED & BIT(me)) -> noted = noted & ~BIT(me); check() }
	:: d_step { /* the leader releases the verdicts */
		(kept & BIT(me)) && !(silent -> SILENCE_NEEDS : needs & BIT(me)) -> kept = kept & ~BIT(me); check() }
	od
}

active proctype rest() {
end:	do
	:: d_step { open < WINDOWS -> open++ }
	:: d_step { sealed < open -> kept = kept | BIT(sealed); sealed++ }
	:: d_step { first < sealed -> lacking = lacking | BIT(first) & ~runs; first++ } /* the node lets go of a window */
	:: d_step { first = sealed; lacking = (FLAW == BLANK_RESTART -> 0 : BELOW(sealed) & ~runs) } /* it restarts */

	:: d_step { asked == 0 -> asked = open + 1 }
	:: d_step { asked > 0 ->
		needs = (lacking | (FLAW == CLOSED_REPORT -> BELOW(open + 1) : 255) & ~BELOW(first)) & ~runs & ~noted; silent = false; date = 0; asked = 0 }
	:: d_step { asked > 0 ->
		date = (date == 0 && (silent || FLAW == EARLY_DATE) -> asked : date); silent = true; needs = 0; asked = 0 }
	:: d_step { silent = true; needs = 0; date = 0; asked = 0 } /* another server leads, and has no report yet */
	od
}
