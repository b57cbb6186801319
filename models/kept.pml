/*
 * The verdicts of sealed windows that the state keeps, and the bundles that a node keeps, in case the other nodes' disks or the archive's objects are lost.
 *
 * The check is that a bundle which a node has stored and which counted has been replaced, or else that the node still has it while the
 * state or its own log still has its verdict. A whole run at the node or its successor replaces it, and so does an object that one of them has read.
 * That is promised for a bundle that it stored while it answered the leader, and for any that counted
 * with its receipt. The other nodes are only there to seal windows and to offer runs, which they may do at any time or never.
 *
 * There is one bundle for each name. The leader acts on the node's last report, however old. The bounds on what is kept, the
 * windows that are kept in any case and a window's slack are left out. A server's entries count as bundles, wherever it has saved them.
 *
 * -DWINDOWS  how many can be sealed
 * -DARCHIVE  1 if runs go to the archive and the node can be replaced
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
#define TRUST_INDEX      8 /* an object's index or name replaces bundles, as it did on a disk with no room */
#define SKIP_OLD         9 /* it does so for all but the newest objects */
#define EARLY_SAVE      10 /* a node saves that its bundles are replaced as soon as it lets go of their windows */
#define FORGET_FORMER   11 /* verdicts are released once no listed node needs them */

#define BIT(i)   (1 << (i))
#define BELOW(i) (BIT(i) - 1)

/* The state. verdict[n] is 1 more than the window in which the bundle named n counted, or 0. The rest have a bit for each window. */
byte open, sealed, verdict[WINDOWS], kept, confirmed;

/* The node. It holds the windows from `first` on, and `lacking` are earlier ones. `bundles` and `owed` have a bit for each name. */
byte first, lacking, runs, bundles, owed;
byte noted; /* the windows whose verdicts it has in its bundle log */
byte saved; /* its file says that the bundles of so many windows have been replaced */
bool left;

/* `runs` are the windows that the node takes for replaced, and `replaced` those that are. The first so many have only an object. */
byte replaced, archived;

/* The leader. `date` is 1 more than the window of a silence, or 0, and `asked` is the same for the poll under way. */
bool silent;
byte needs = 255, date, asked;

hidden byte k;

inline check() {
	for (k : 0 .. WINDOWS - 1) {
		assert(!(owed & BIT(k)) || verdict[k] == 0 || (replaced & BIT(verdict[k] - 1)) ||
			(bundles & BIT(k)) && (verdict[k] > sealed || ((kept | noted) & BIT(verdict[k] - 1))))
	}
	k = 0
}

#define me _pid
#define TRUSTS (FLAW == TRUST_INDEX || FLAW == SKIP_OLD && me + 1 < archived)
#define COUNTS (!left && verdict[me] == 0 && me <= open && open <= me + 1 && open < WINDOWS)
#define SPARED (FLAW == DROP_WHEN_SEALED -> 0 : (FLAW == SPARE_OWN_NAMES -> lacking : lacking | lacking >> 1))
#define SILENCE_NEEDS (date == 0 || me <= date - (FLAW == SHORT_SILENCE -> 1 : 0) || FLAW != NO_RECEIPTS && (confirmed & BIT(me)))

/* Each stands for a window, and for the bundle that names it. */
active [WINDOWS] proctype window() {
end:	do
	:: d_step { /* the node stores the bundle, even if the leader cannot reach it */
		!left && !(bundles & BIT(me)) && (COUNTS || verdict[me] > sealed) ->
		bundles = bundles | BIT(me); owed = owed | (silent -> 0 : BIT(me)) }
	:: d_step { COUNTS -> verdict[me] = open + 1; check() }
	:: d_step { COUNTS && (bundles & BIT(me)) -> verdict[me] = open + 1; confirmed = confirmed | BIT(open); owed = owed | BIT(me); check() }
	:: d_step { /* it sorts or copies the run, or reads its object */
		!left && me < open && !(runs & BIT(me)) ->
		runs = runs | BIT(me); replaced = replaced | BIT(me); lacking = lacking & ~BIT(me); noted = noted & ~BIT(me) }
	:: d_step { !left && me < archived && !(runs & BIT(me)) && TRUSTS -> runs = runs | BIT(me); lacking = lacking & ~BIT(me) }
	:: d_step { !left && (bundles & BIT(me)) && me + 1 < first && !(SPARED & BIT(me)) -> bundles = bundles & ~BIT(me); check() }
	:: d_step { /* it notes the verdicts of a sealed window that it holds. They go as that window's bundles do. */
		!left && first == me && me < sealed && !(runs & BIT(me)) -> noted = noted | BIT(me) }
	:: d_step { !left && (noted & BIT(me)) && me + 1 < first && !(SPARED & BIT(me)) -> noted = noted & ~BIT(me); check() }
	:: d_step { /* the leader releases the verdicts */
		!left && (kept & BIT(me)) && !(silent -> SILENCE_NEEDS : needs & BIT(me)) -> kept = kept & ~BIT(me); check() }
	:: d_step { left && !(replaced & BIT(me)) -> replaced = replaced | BIT(me) } /* a member reads the object */
	:: d_step { left && (kept & BIT(me)) && (me >= archived || (replaced & BIT(me)) || FLAW == FORGET_FORMER) -> kept = kept & ~BIT(me); check() }
	od
}

active proctype rest() {
end:	do
	:: d_step { !left && open < WINDOWS -> open++ }
	:: d_step { !left && sealed < open -> kept = kept | BIT(sealed); sealed++ }
	:: d_step { ARCHIVE && !left && archived < sealed -> archived++ }
	:: d_step { !left && first < sealed -> lacking = lacking | BIT(first) & ~runs; first++ } /* the node lets go of a window */
	:: d_step { ARCHIVE && !left && saved < first && (!(lacking & BIT(saved)) || FLAW == EARLY_SAVE) -> saved++ }
	:: d_step { /* it restarts, and forgets which objects it has read */
		!left -> runs = runs & ~BELOW(archived) | BELOW(saved);
		first = sealed; lacking = (FLAW == BLANK_RESTART -> 0 : BELOW(sealed) & ~runs) }
	:: d_step { /* a successor has copied all that is not archived, and only the indexes of the rest */
		ARCHIVE && !left -> left = true; replaced = replaced | BELOW(WINDOWS) & ~BELOW(archived);
		first = 0; lacking = 0; runs = 0; saved = 0; silent = false; needs = 0; date = 0; asked = 0 }

	:: d_step { !left && asked == 0 -> asked = open + 1 }
	:: d_step { asked > 0 ->
		needs = (lacking | (FLAW == CLOSED_REPORT -> BELOW(open + 1) : 255) & ~BELOW(first)) & ~runs & ~noted; silent = false; date = 0; asked = 0 }
	:: d_step { asked > 0 ->
		date = (date == 0 && (silent || FLAW == EARLY_DATE) -> asked : date); silent = true; needs = 0; asked = 0 }
	:: d_step { !left -> silent = true; needs = 0; date = 0; asked = 0 } /* another server leads, and has no report yet */
	od
}
