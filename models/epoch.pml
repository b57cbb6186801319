/*
 * Epochs. Within an epoch the log never goes back, whatever disks lose and operators vouch for.
 *
 * Three servers run Raft, which compares entries only by index and term. An entry also has the epoch in which it was
 * made, which no server looks at. A disk may go back to any beginning of its log, and its server then knows that it has lost
 * writes. It is sure again by a vouch, by a commit without it, or by a recovery in which all answer and no majority has lost writes. How a server
 * finds out that its disk is old is the subject of unsure.pml. A vouch that drops a damaged end of the log is two of these
 * steps: the disk goes back, and then the server is vouched for.
 *
 * -DTERMS, -DENTRIES, -DLOSSES, -DLEAVES  bounds. There may be as many vouches as losses, and a mark that lapses counts as a loss
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE          0
#define NO_EPOCH      1 /* a vouch only makes its server sure */
#define OWN_MARK      2 /* a leader begins an epoch only if it is marked itself */
#define NO_INHERIT    3 /* a recovery that rests on a vouched server's report leaves no mark */
#define ANY_TERM      4 /* a server enters a later epoch whatever terms its log has */
#define ANY_COMMIT    5 /* it does so whatever it has committed */
#define KEEPS_TRUST   6 /* a marked server that hears a leader drops the mark, and stays sure */
#define STRANGER_SURE 7 /* a recovery counts a server of another epoch as having lost nothing */
#define LEAVES_WHOLE  8 /* a server leaves an epoch that it has not seen committed, and keeps that epoch's entries */
#define LEAVES_CLEAN  9 /* it drops them, and takes no mark */
#define OLD_MARK     10 /* it takes the marks that the epoch was begun with, which entering it again clears */
#define LAPSES_SURE  11 /* a mark lapses by itself, and its server stays sure */

#define N 3
#define EPOCHS 4
#define BIT(i) (1 << (i))
#define AT(s, i) ((s) * (ENTRIES + 1) + (i))
#define TERM(s, i) (entry[AT(s, i)] & 15)
#define LAST(s) TERM(s, size[s])
#define FRESH(a, b) (LAST(a) > LAST(b) || LAST(a) == LAST(b) && size[a] >= size[b])
#define DESCENDS(e, from) (ancestors[e] & BIT(from))
#define HAS(s, e) (epoch[s] == (e) || DESCENDS(epoch[s], e))
/* A server stops if it is sent a log that lacks what it has committed. A fork may lie past entries that were never committed. */
#define AGREES(s, from) (commit[s] <= size[from] && TERM(s, commit[s]) == TERM(from, commit[s]))
#define BEGUN(s) (epoch[s] == 0 || size[s] > fork[epoch[s]] && TERM(s, fork[epoch[s]] + 1) == firstTerm[epoch[s]])
#define LOST(s, asker) (!sure[s] || epoch[s] != epoch[asker] && FLAW != STRANGER_SURE)

byte entry[N * (ENTRIES + 1)]; /* 16 times its epoch, and its term */
byte size[N], commit[N], term[N], epoch[N], marks[N];
bool sure[N] = true, leads[N];

byte epochs = 1, losses, vouches, leaves;
byte ancestors[EPOCHS], fork[EPOCHS], firstTerm[EPOCHS], usedMarks[EPOCHS];
byte chosen[EPOCHS * (ENTRIES + 1)];

hidden byte i, e, t, m, best;
hidden byte ok;

inline shorten(s, to) {
  do
  :: size[s] > to -> entry[AT(s, size[s])] = 0; size[s]--
  :: else -> break
  od
}

/* Like Raft, it keeps an entry that has the right index and term. */
inline copy(from, s) {
  for (i : 1 .. size[from]) {
    if
    :: i <= size[s] && TERM(s, i) == TERM(from, i)
    :: else -> shorten(s, i - 1); entry[AT(s, i)] = entry[AT(from, i)]; size[s] = i
    fi
  }
}

inline choose(s) {
  for (i : 1 .. commit[s]) {
    assert(chosen[AT(epoch[s], i)] == 0 || chosen[AT(epoch[s], i)] == entry[AT(s, i)]);
    chosen[AT(epoch[s], i)] = entry[AT(s, i)]
  }
}

inline elect(s, voter) {
  t = (term[s] > term[voter] -> term[s] : term[voter]) + 1;
  term[s] = t; term[voter] = t; leads[s] = true; leads[voter] = false;
  m = (FLAW == OWN_MARK -> marks[s] : marks[s] | marks[voter]);
  if
  :: m || !BEGUN(s) ->
    ancestors[epochs] = ancestors[epoch[s]] | BIT(epoch[s]);
    fork[epochs] = size[s]; firstTerm[epochs] = t; usedMarks[epochs] = m;
    epoch[s] = epochs; epochs++; marks[s] = 0
  :: else
  fi;
  size[s]++; entry[AT(s, size[s])] = 16 * epoch[s] + t
}

inline replicate(s, f, learns) {
  term[f] = term[s]; leads[f] = false;
  if
  :: marks[f] && FLAW == KEEPS_TRUST -> marks[f] = 0
  :: marks[f] && FLAW != KEEPS_TRUST -> sure[f] = false; marks[f] = 0
  :: else
  fi;
  copy(s, f);
  if
  :: sure[f] ->
    commit[s] = size[s]; choose(s);
    if
    :: learns -> commit[f] = size[s]; choose(f)
    :: else
    fi
  :: else
  fi
}

inline enter(s, o) {
  ok = true; m = 0;
  for (e : 1 .. EPOCHS - 1) {
    if
    :: HAS(o, e) && DESCENDS(e, epoch[s]) ->
      ok = ok && (FLAW == ANY_TERM || LAST(s) < firstTerm[e]) && (FLAW == ANY_COMMIT || commit[s] <= fork[e]);
      m = m | usedMarks[e]
    :: else
    fi
  }
  if
  :: ok ->
    epoch[s] = epoch[o]; leads[s] = false;
    marks[s] = (marks[s] & ~m -> marks[s] : 0);
    term[s] = (term[s] > firstTerm[epoch[s]] -> term[s] : firstTerm[epoch[s]]);
    if
    :: commit[s] > fork[epoch[s]] -> choose(s) /* it would answer readers */
    :: else
    fi
  :: else
  fi
}

/* The product leaves only for a log as fresh or for a leader. That spares needless recoveries, and safety does not rest on it. */
inline leave(s, o) {
  m = 0; best = 0;
  for (e : 1 .. EPOCHS - 1) {
    if
    :: HAS(s, e) && HAS(o, e) -> best = e
    :: HAS(s, e) && !HAS(o, e) && m == 0 -> m = e
    :: else
    fi
  }
  if
  :: commit[s] <= fork[m] ->
    do
    :: FLAW != LEAVES_WHOLE && size[s] > commit[s] && LAST(s) >= firstTerm[m] -> entry[AT(s, size[s])] = 0; size[s]--
    :: else -> break
    od;
    epoch[s] = best; leads[s] = false;
    marks[s] = marks[s] | (FLAW == LEAVES_CLEAN -> 0 : (FLAW == OLD_MARK -> usedMarks[m] : BIT(LOSSES + leaves)));
    leaves++
  :: else
  fi
}

inline goBack(s, to) {
  losses++; shorten(s, to);
  commit[s] = (epoch[s] != entry[AT(s, to)] / 16 -> 0 : (commit[s] < to -> commit[s] : to));
  term[s] = LAST(s); epoch[s] = entry[AT(s, to)] / 16;
  sure[s] = false; leads[s] = false; marks[s] = 0
}

inline hear(s, o) {
  if
  :: epoch[o] == epoch[s] ->
    term[s] = (term[s] > term[o] -> term[s] : term[o]);
    marks[s] = (FLAW == NO_INHERIT -> marks[s] : marks[s] | marks[o]);
    best = (FRESH(best, o) -> best : o)
  :: else
  fi
}

inline recover(s, a, b) {
  best = s; hear(s, a); hear(s, b);
  if
  :: AGREES(s, best) -> copy(best, s); sure[s] = true
  :: else
  fi
}

#define ANSWERS(o, s) (!leads[o] && !DESCENDS(epoch[o], epoch[s]))

#define FOLLOWS(o, s) (leads[s] && epoch[s] == epoch[o] && term[s] >= term[o] && AGREES(o, s))
#define ADMIT(s, o, other) \
  :: d_step { FOLLOWS(o, s) && !sure[o] && FOLLOWS(other, s) && sure[other] && !marks[other] -> \
    replicate(s, o, false); replicate(s, other, false); commit[o] = commit[s]; choose(o); sure[o] = true; marks[o] = 0 }

#define PAIR(s, o) \
  :: d_step { sure[s] && sure[o] && epoch[s] == epoch[o] && FRESH(s, o) && term[s] < TERMS && term[o] < TERMS && size[s] < ENTRIES && \
    epochs < EPOCHS -> elect(s, o) } \
  :: d_step { FOLLOWS(o, s) -> replicate(s, o, false) } \
  :: d_step { FOLLOWS(o, s) -> replicate(s, o, true) } \
  :: d_step { DESCENDS(epoch[o], epoch[s]) -> enter(s, o) } \
  :: d_step { leaves < LEAVES && !leads[s] && !HAS(o, epoch[s]) -> leave(s, o) }

#define SERVER(s, a, b) \
  PAIR(s, a) PAIR(s, b) ADMIT(s, a, b) ADMIT(s, b, a) \
  :: d_step { leads[s] && size[s] < ENTRIES -> size[s]++; entry[AT(s, size[s])] = 16 * epoch[s] + term[s] } \
  :: d_step { leads[s] -> leads[s] = false } \
  :: d_step { losses < LOSSES && size[s] > 0 -> goBack(s, 0) } \
  :: d_step { losses < LOSSES && size[s] > 1 -> goBack(s, 1) } \
  :: d_step { losses < LOSSES && size[s] > 2 -> goBack(s, 2) } \
  :: d_step { !sure[s] && vouches < LOSSES -> sure[s] = true; marks[s] = (FLAW == NO_EPOCH -> 0 : marks[s] | BIT(vouches)); vouches++ } \
  :: d_step { losses < LOSSES && marks[s] -> losses++; marks[s] = 0; sure[s] = sure[s] && FLAW == LAPSES_SURE } \
  :: d_step { !sure[s] && ANSWERS(a, s) && ANSWERS(b, s) && !LOST(a, s) && !LOST(b, s) -> recover(s, a, b) }

active proctype cluster() {
end_of_steps:
  do
  SERVER(0, 1, 2)
  SERVER(1, 0, 2)
  SERVER(2, 0, 1)
  od
}
