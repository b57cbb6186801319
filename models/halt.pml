/*
 * The halt. Every server's disk goes back and no witness is left, or one only misses the last commits and keeps its own. But a storage node or a gateway has seen a later commit.
 *
 * Raft is reduced to one committed log, which a deposed leader may still believe to be its own. An entry is known by its lineage, which
 * differs between the two histories. The node shows its mark to any server that says it leads. The checks are:
 *
 * 1. A cluster whose log never went back halts only for a vouch, and one that has recovered does not halt again for the same loss.
 * 2. However late the node answers, no number that it has seen is confirmed again before a recovery, unless a set that knows less
 *    has answered in its place.
 * 3. Nothing is confirmed between a halt and a recovery, even if the node was away at first.
 * 4. If the inquiry ends in a halt, no gateway has been told of a commit that the right disks lack.
 * 5. If a vouch ends the inquiry, the two histories are the same up to the fork.
 * 6. No follower answers a read from a log that lacks what the node has seen, with the exception of 2.
 *
 * -DENTRIES, -DTERMS  bounds
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE         0
#define NO_BARRIER   1 /* a leader halts as soon as its state lacks the mark */
#define NO_INQUIRY   2 /* the first leader takes entries before it has asked */
#define ONLY_INDEX   3 /* a mark has no lineage */
#define ANY_EPOCH    4 /* a mark from before a recovery counts too */
#define NOT_LOGGED   5 /* only the leader knows of the halt */
#define EARLY_END    6 /* the inquiry ends with the node's answer, while the check of its mark is under way */
#define ANY_LEADER   7 /* a server that has heard of a leader takes the inquiry for done */
#define TRUSTS_WITNESS 8 /* so does one that restarts with its witness */
#define EARLY_MARK   9 /* a leader tells gateways how far its log has come while it still asks */
#define NO_ANSWER   10 /* a time limit or a vouch ends the inquiry with no halt, though no set has answered */
#define LATE_FORK   11 /* the fork of a vouch's halt is the end of the log, where leaders that asked have left their first entries */
#define OWN_WITNESS 12 /* a leader goes by its own witness, and not by those of its voters */
#define OLD_ENTRIES 13 /* a follower takes the entries of a leader that was paused for proof, though no majority has confirmed that leader since */
#define OWN_DOUBT   14 /* a follower answers a read if its own process has seen a proof */
#define FOUNDED     15 /* a folder that was only founded is in no doubt */

#define N 2
#define me _pid

/* The committed log. `lineage` is what new entries get. */
byte log[ENTRIES + 1], size, lineage = 1, term, epoch;
#define NEVER 255
byte image = NEVER; /* where the log ended when it had gone back, until it takes an entry with data */
byte right[ENTRIES + 1]; /* the log before it went back */
bool misled; /* a gateway has a mark which that log lacks */
bool logged; /* the present term has an entry with data */
bool keptWitness; /* by server 0, which then needs the vote of the other */
bool halted, wentBack, gaveUp, everHalted;

/* The node's mark, and the one that each server is checking. */
typedef mark { byte epoch, index, lineage }
mark seen, shown[N];

#define IDLE     0
#define CHECKING 1
#define DUE      2
byte leads[N], applied[N], step[N];
bool unproven[N], heard[N], stopped[N];

hidden byte k;

#define LACKS(m) ((m.epoch == epoch || FLAW == ANY_EPOCH) && (m.index > applied[me] || FLAW != ONLY_INDEX && log[m.index] != m.lineage))
#define REUSED (seen.epoch == epoch && (seen.index > size || log[seen.index] != seen.lineage))
#define LEADS (leads[me] != 0 && leads[me] == term)

inline forget(s) { step[s] = IDLE; shown[s].epoch = 0; shown[s].index = 0; shown[s].lineage = 0 }
inline restart(doubt) {
  for (k : 0 .. N - 1) { leads[k] = 0; applied[k] = 0; heard[k] = false; stopped[k] = false; unproven[k] = doubt; forget(k) }
  skip
}

active [N] proctype server() {
end:
  do
  :: d_step { term < TERMS && !halted -> term++; logged = false; leads[me] = term; heard[me] = false; forget(me);
      unproven[me] = unproven[me] || keptWitness && me == 0 && unproven[1] && FLAW != OWN_WITNESS }
  :: d_step { LEADS && applied[me] < size -> applied[me]++ }
  :: d_step { LEADS && size < ENTRIES && !halted && !stopped[me] && (!unproven[me] || FLAW == NO_INQUIRY) ->
      assert(!everHalted && (!REUSED || gaveUp));
      size++; log[size] = lineage; logged = true; image = NEVER }
  :: d_step { LEADS && unproven[me] && !halted && size == image && size < ENTRIES -> size++; log[size] = lineage } /* its first entry */
  :: d_step { LEADS && wentBack && (!unproven[me] || FLAW == EARLY_MARK) -> misled = misled || right[applied[me]] != lineage }
  :: d_step { leads[1 - me] != 0 && leads[1 - me] == term -> leads[me] = 0; unproven[me] = unproven[me] && !logged && FLAW != ANY_LEADER }
  :: d_step { FLAW == OLD_ENTRIES && keptWitness && me == 1 && term == 0 -> unproven[me] = false }
  :: d_step { leads[1 - me] != 0 && leads[1 - me] == term && !halted && !unproven[me] && (logged || !unproven[1 - me] || FLAW == OWN_DOUBT) -> /* a read */
      assert(!REUSED || gaveUp) }
  :: d_step { leads[me] = 0; forget(me); stopped[me] = false; unproven[me] = FLAW != TRUSTS_WITNESS } /* its process restarts */

  :: d_step { leads[me] != 0 && step[me] == IDLE && !halted ->
      heard[me] = true;
      if
      :: LACKS(seen) ->
        step[me] = (FLAW == NO_BARRIER -> DUE : CHECKING);
        shown[me].epoch = seen.epoch; shown[me].index = seen.index; shown[me].lineage = seen.lineage
      :: else -> /* the node follows this log */
        assert(!REUSED);
        seen.epoch = epoch; seen.index = applied[me]; seen.lineage = log[applied[me]]
      fi }
  :: d_step { step[me] == CHECKING && LEADS -> applied[me] = size; if :: LACKS(shown[me]) -> step[me] = DUE :: else -> forget(me) fi }
  :: d_step { step[me] != IDLE && !LEADS -> leads[me] = 0; forget(me) }
  :: d_step { step[me] == DUE && LEADS ->
      assert(wentBack && epoch == 0 && (!misled || gaveUp));
      halted = FLAW != NOT_LOGGED; stopped[me] = true; everHalted = true; forget(me) }

  :: d_step { leads[me] != 0 && unproven[me] && heard[me] && (step[me] == IDLE || FLAW == EARLY_END) -> unproven[me] = false }
  :: d_step { leads[me] != 0 && unproven[me] -> unproven[me] = false; gaveUp = true } /* a set that knows less has answered */
  :: d_step { leads[me] != 0 && unproven[me] && FLAW == NO_ANSWER -> unproven[me] = false }
  :: d_step { LEADS && unproven[me] && !halted && !stopped[me] && image != NEVER -> /* an operator vouches while it asks */
      k = (FLAW == LATE_FORK -> size : image);
      assert(log[k] == right[k]);
      halted = true; stopped[me] = true; everHalted = true; forget(me) }
  od
}

active proctype world() {
end:
  do
  :: atomic { !wentBack && size > 0 ->
      d_step { for (k : 0 .. ENTRIES) { right[k] = log[k] }; skip }
      do
      :: size > 0 -> log[size] = 0; size--
      :: break
      od;
      skip;
      d_step { wentBack = true; image = size; lineage++; term = 0; restart(size > 0 || FLAW != FOUNDED) }
      if :: unproven[0] = false; keptWitness = true :: skip fi }
  :: d_step { halted -> halted = false; everHalted = false; image = NEVER; epoch++; restart(false) } /* an operator vouches */
  od
}
