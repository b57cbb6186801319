/*
 * The first start on logs of cluster version 3, when server 0 has been away since a vouch that left no trace.
 *
 * Two histories share entry 1 and differ in all later ones, whose terms may be the same. Each server has any stretch of its history.
 * The model tries every such start, and then the first thing that one server can
 * take from another: as a follower, or by copying a fresher log while nobody leads. The checks are:
 *
 * 1. No server adds entries of one history to a log of the other.
 * 2. A snapshot of the history that was given up never reaches so many servers that it can go on, nor one that cannot tell it from the kept one.
 *
 * -DN, -DENTRIES, -DTERMS  bounds, with 3 or 4 entries
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE        0
#define NO_BYTES    1 /* entries are compared only by their terms */
#define NO_MAJORITY 2 /* any snapshot may replace a log */
#define UNCOMPARED  3 /* logs that meet at a snapshot agree, though they have no entry to compare */
#define ANY_INDEX   4 /* a server has applied as far as a snapshot if its term is later */
#define NO_LEADER   5 /* a snapshot may be copied while nobody leads */
#define NO_TAIL     6 /* entries that are not known to be committed are not compared */

#define LOST(s) ((s) == 0)
#define TERM(s, i) terms[LOST(s) * (ENTRIES + 1) + (i)]
#define HOLDS(s, o, i) (base[s] <= (i) && (i) <= last[s] && TERM(s, i) == TERM(o, i))
#define FRESHER(a, i, b, j) (TERM(a, i) > TERM(b, j) || TERM(a, i) == TERM(b, j) && (i) > (j))
#define MAJORITY(n) (2 * (n) > N)

/* Rule 1, as s judges o. A log that ends at its snapshot compares that instead, which equals no entry. */
#define SHOWS(o, i) (base[o] < (i) && (i) <= last[o])
#define DIFFERS(s, o) (FLAW != NO_BYTES && commit[s] > 1 && (base[s] < commit[s] || FLAW != UNCOMPARED) && SHOWS(o, commit[s]) && \
  (TERM(o, commit[s]) == TERM(s, commit[s]) || commit[o] >= commit[s]))
#define CLASH(s, o, i) (commit[s] < (i) && (i) <= last[s] && SHOWS(o, i) && TERM(o, i) == TERM(s, i))
#define TAIL(s, o) (FLAW != NO_TAIL && (CLASH(s, o, 2) || CLASH(s, o, 3) || CLASH(s, o, ENTRIES)))
#define MEETS(s, o) (FLAW != UNCOMPARED && base[o] > 1 && commit[s] <= base[o] && base[o] <= last[s])
#define HEEDS(s, o) (LOST(s) == LOST(o) || !DIFFERS(s, o) && !TAIL(s, o) && !MEETS(s, o))
#define TALK(a, b) (HEEDS(a, b) && HEEDS(b, a))

/* Rule 2: whether s counts o for the snapshot of server 0. */
#define COUNTS(s, o) (o == 0 || o != s && !FRESHER(0, base[0], o, commit[o]) && (commit[o] >= base[0] || FLAW == ANY_INDEX))

byte terms[2 * (ENTRIES + 1)] = 1;
byte base[N], commit[N], last[N];
hidden byte a, b, p, n, votes, takers;

inline check() {
  votes = 0; takers = 1;
  for (a : 0 .. N - 1) { votes = votes + (TALK(a, 0) && !FRESHER(a, last[a], 0, last[0])) }
  for (a : 1 .. N - 1) {
    for (p : 2 .. ENTRIES) { /* Raft takes two logs to be equal up to an entry of the same term */
      assert(!(TALK(a, 0) && HOLDS(a, 0, p) && HOLDS(0, a, p) && (p >= commit[a] || p >= commit[0])))
    }
    n = 0;
    for (b : 0 .. N - 1) { n = n + COUNTS(a, b) }
    if
    :: TALK(a, 0) && base[0] > commit[a] && !HOLDS(a, 0, base[0]) && (MAJORITY(n) || FLAW == NO_MAJORITY) &&
       (MAJORITY(votes) || FLAW == NO_LEADER && FRESHER(0, last[0], a, last[a])) ->
      takers++;
      assert(!MAJORITY(takers) && TERM(0, base[0]) != TERM(a, base[0]))
    :: else
    fi
  }
  skip
}

active proctype start() {
  byte i, s;
  bool possible = true;
  for (s : 0 .. 1) {
    for (i : 2 .. ENTRIES) {
      TERM(s, i) = TERM(s, i - 1);
      do
      :: TERM(s, i) < TERMS -> TERM(s, i)++
      :: break
      od
    }
  }
  atomic {
    for (s : 0 .. N - 1) {
      last[s] = (s > 1 -> last[s - 1] : 1 + LOST(s)); /* the kept servers are alike, so they come in order */
      do
      :: last[s] < ENTRIES -> last[s]++
      :: break
      od;
      commit[s] = last[s];
      do
      :: commit[s] > 1 -> commit[s]--
      :: break
      od;
      base[s] = commit[s];
      do
      :: base[s] > 1 -> base[s]--
      :: break
      od
    }
    skip;
    d_step { /* the kept history has committed something, and each of its commits is on a majority */
      for (a : 1 .. N - 1) { possible = possible && last[(N - 1) / 2] >= commit[a] }
      possible = possible && last[(N - 1) / 2] > 1
    }
    if
    :: possible -> d_step { check() }
    :: else
    fi;
    d_step {
      for (a : 0 .. N - 1) { base[a] = 0; commit[a] = 0; last[a] = 0 } /* so that no start is stored */
      possible = false
    }
  }
}
