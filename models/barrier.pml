/*
 * A follower's read barrier in one round trip. A leader answers with no heartbeats if it and the asker are a majority, and the
 * asker was in the leader's term when it asked.
 *
 * Raft is reduced to its results: an election and a commit are each one step of a majority, and a new leader does not know of the
 * latest commit until it has made one. The request and its answer may take any time. A disk may go back, and its server is then
 * unsure, with any earlier term, until it has heard every other. The check is that a barrier covers all that was committed before it began.
 *
 * -DN, -DTERMS  bounds
 * -DFLAW  NONE, or one of the rejected rules
 */
#define NONE        0
#define ANY_TERM    1 /* the asker's term is not looked at */
#define ANY_PAIR    2 /* two servers are enough among any number */
#define UNCOMMITTED 3 /* a leader answers before it has committed in its term */
#define UNSURE      4 /* an unsure server may ask */
#define OLD_ROUND   5 /* a barrier takes the answer to a request that was sent before it began */

#define ASKER 0
#define IN(s) (quorum >> (s) & 1)

byte term[N], commit[N], committed, losses;
bool leads[N], current[N], sure[N] = true;

/* The asker's request, whose answer is kept as one more than its index. `due` is the last commit before its latest barrier. */
bool asked;
byte askedIn, answer, due;

hidden byte k, size, top;

/* Counts the sure members of a quorum, and finds its highest term. */
inline survey() {
  size = 0; top = 0;
  for (k : 0 .. N - 1) {
    size = size + (IN(k) && sure[k]);
    top = (IN(k) && term[k] > top -> term[k] : top)
  }
}

inline follow(t) {
  for (k : 0 .. N - 1) {
    if
    :: IN(k) && k != _pid -> term[k] = t; leads[k] = false; current[k] = false; commit[k] = 0
    :: else
    fi
  }
}

active [N] proctype server() {
  byte quorum;
end:
  do
  :: atomic {
      do
      :: quorum < (1 << N) - 1 -> quorum++
      :: IN(_pid) -> break
      od;
      if
      :: d_step { survey();
          if
          :: 2 * size > N && sure[_pid] && top < TERMS -> follow(top + 1); term[_pid] = top + 1; leads[_pid] = true; current[_pid] = false
          :: else
          fi; quorum = 0 }
      :: d_step { survey();
          if
          :: 2 * size > N && leads[_pid] && top == term[_pid] && committed < TERMS -> follow(top); committed++; commit[_pid] = committed; current[_pid] = true
          :: else
          fi; quorum = 0 }
      fi }
  :: d_step { _pid == ASKER && losses == 0 && term[_pid] > 0 -> /* a restart also ends its request */
      losses++; sure[_pid] = false; term[_pid]--; leads[_pid] = false; current[_pid] = false; asked = false; answer = 0 }
  :: d_step { !sure[_pid] && term[_pid] > 0 -> term[_pid]-- }
  :: d_step { !sure[_pid] -> quorum = (1 << N) - 1; survey(); term[_pid] = top; sure[_pid] = true; quorum = 0 }

  :: d_step { _pid == ASKER && !asked && (sure[_pid] || FLAW == UNSURE) -> asked = true; askedIn = term[_pid]; due = committed }
  :: d_step { _pid == ASKER && asked && FLAW == OLD_ROUND -> due = committed }
  :: d_step { _pid != ASKER && asked && leads[_pid] && (current[_pid] || FLAW == UNCOMMITTED) &&
      (askedIn == term[_pid] || FLAW == ANY_TERM) && (2 * 2 > N || FLAW == ANY_PAIR) -> answer = commit[_pid] + 1 }
  :: d_step { _pid == ASKER && answer > 0 -> assert(answer - 1 >= due); asked = false; answer = 0 }
  od
}
