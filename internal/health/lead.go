package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

const (
	// A new leader has this long to work off what waited for it, before it is judged by its speed or its place.
	settleFor = 2 * time.Second
	// What has held for this long is not a passing state.
	lasting = 3 * time.Second
)

// Rating is what one server, or most of them, have found of another.
type Rating struct {
	// Late and Slow are as in Meter. Far says that it is Farther than the peers that would make a majority.
	Late, Slow, Far bool
}

// Space is what a server has left on its disk.
type Space uint8

// Tight is so near to Full that a move would gain nothing.
const (
	SpaceUnknown Space = iota
	Roomy
	Tight
	Full
)

// Place is what matters of a server besides its part in consensus.
type Place struct {
	// Rank is the place of its zone among those that the operator prefers. Less is better.
	Rank  int
	Space Space
	// Lacks has the storage sets that it does not reach, if SaysReach. Stops has those of them that it fails to serve as the leader.
	Lacks, Stops []wire.SetID
	SaysReach    bool
	// Doors counts those whose links to it work, and OldDoors those of them that have had the time to dial every server.
	Doors, OldDoors int
	// Overloaded says that a door has a queue because of its load. Any leader is then later than its peers.
	Overloaded bool
}

// Follower is another voter, as the leader sees it.
type Follower struct {
	ID uint64
	Place
	// Fit says that it answers, trusts its disk and knows of no reason not to lead.
	Fit bool
	// Match is the last entry that it has synced. KeepsUp says that it does so about as soon as its distance allows.
	Match   uint64
	KeepsUp bool
	// Busy says that it has no room for more work.
	Busy bool
	// Tried says that it has just got a large message to a majority.
	Tried bool
	// GaveWayAt is when it last failed as the leader, or 0.
	GaveWayAt time.Duration
	// Rating is the leader's of it, and Finds is its own of the leader.
	Rating, Finds Rating
}

// Leader is what a leader knows of itself.
type Leader struct {
	Place
	Rating
	// Broken says that its disk, clock or backlog keeps it from leading. Only a follower that has synced more than Synced would do better.
	Broken bool
	Synced uint64
	// Stalled says that its entries have not reached a majority in time, and Carrying that one is still on its way.
	// Quick says that it has just committed much in good time.
	Stalled, Carrying, Quick bool
}

// Cause is why a leader gives way.
type Cause uint8

// The gravest comes first. Servers tell each other these numbers.
const (
	None Cause = iota
	Stalled
	Broken
	CutOff
	NoSpace
	Slow
	Misplaced
	causes
)

// rules has all that differs between the causes.
var rules = [causes]struct {
	text string
	// better says whether a fit follower is free of a trouble that the leader has. So nothing moves when all are alike.
	better func(Leader, Follower) bool
	// One must be better for as long as patience, and rest is the first that follows such a move.
	// It is 0 where the successor is known to do better, so that only the leader's own tries are spaced.
	patience, rest time.Duration
}{
	Stalled: {"its entries do not reach the others in time, although they answer its heartbeats: check its network",
		func(l Leader, _ Follower) bool { return l.Stalled }, 0, shortRest},
	Broken: {"it cannot go on leading",
		func(l Leader, f Follower) bool { return l.Broken && f.Match > l.Synced }, 0, 0},
	CutOff: {"it cannot serve a storage set or a door that another server reaches", // doors need the time to try new connections
		func(l Leader, f Follower) bool {
			return f.KeepsUp && f.Space <= Roomy && f.reachBeside(l) > 0 && (f.Tried || f.frees(l))
		}, lasting, shortRest},
	NoSpace: {"it is short of disk space, and other servers are not",
		func(l Leader, f Follower) bool { return l.Space == Full && f.Space == Roomy && f.KeepsUp }, time.Second, 0},
	Slow: {"it is much slower than its peers",
		func(l Leader, f Follower) bool {
			return l.Slow && l.Late && !l.Overloaded && f.Finds.Slow && f.noWorseThan(l) && f.Rating == Rating{} && !f.Busy
		}, 0, longRest},
	Misplaced: {"another server is in a preferred zone, or much nearer to the rest",
		func(l Leader, f Follower) bool {
			return f.noWorseThan(l) && !f.Rating.Slow && (f.Rank < l.Rank || f.Rank == l.Rank && l.Far && f.Finds.Far && !f.Rating.Far)
		}, lasting, longRest},
}

func (c Cause) String() string { return rules[c].text }

// Urgent reports whether appends have stopped.
func (c Cause) Urgent() bool { return c < Slow }

func (f Follower) noWorseThan(l Leader) bool {
	return f.KeepsUp && f.Space <= max(l.Space, Roomy) && f.reachBeside(l) >= 0
}

// frees reports whether the follower reaches a set that has stopped under the leader. Set 0 takes appends and reads even if it is not served.
func (f Follower) frees(l Leader) bool {
	return f.SaysReach && !subset(l.Stops, append(slices.Clip(f.Lacks), 0))
}

// NeedsTrial reports whether the lead may go to the follower once it is Tried. Its idle links look sound even if they lose large packets.
func (f Follower) NeedsTrial(l Leader) bool { return f.Fit && f.reachBeside(l) > 0 && !f.frees(l) }

// reachBeside is positive if the follower would serve more than the leader does, and negative if less. Sets count before doors,
// so the order has no cycle.
func (f Follower) reachBeside(l Leader) int {
	switch {
	case !subset(f.Lacks, l.Lacks):
		return -1
	case f.SaysReach && !subset(l.Stops, f.Lacks), f.OldDoors > l.Doors:
		return 1
	}
	return min(f.Doors-l.Doors, 0)
}

func subset(some, of []wire.SetID) bool {
	return !slices.ContainsFunc(some, func(set wire.SetID) bool { return !slices.Contains(of, set) })
}

// Judge is one server's memory of the moves of the lead.
type Judge struct {
	rests [causes]Rest // which servers pass on
	tries Rest         // of this server's own handovers, whatever came of them

	began, lateAt, cutOffAt time.Duration
	needlessAt              [causes]time.Duration // when no follower was last better
	// doors is how many the leader has served, until doorsAt.
	doors   int
	doorsAt time.Duration
}

// Begin starts a term in which this server leads.
func (j *Judge) Begin(now time.Duration) {
	j.began, j.lateAt, j.cutOffAt = now, now, now
	for c := range j.needlessAt {
		j.needlessAt[c] = now
	}
}

// Decide says whether the leader should give way now, and to which of the other voters. With Stalled it names none, since
// no successor could be sent the entries that it lacks.
func (j *Judge) Decide(l Leader, others []Follower, now time.Duration) (_ Cause, to uint64) {
	j.review(l, others, now)
	for c := Stalled; c < causes; c++ {
		better := slices.DeleteFunc(slices.Clone(others), func(f Follower) bool { return !f.Fit || !rules[c].better(l, f) })
		if !wouldServe(c, l, others, len(better)) {
			j.needlessAt[c] = now
			j.rests[c].forget(rules[c].rest, longestRest, now)
		} else if now-j.needlessAt[c] >= rules[c].patience && j.rested(c, l, len(others)+1, now) {
			if c == Stalled {
				return c, 0
			}
			if c == CutOff {
				better = leastTried(better)
			}
			j.tries.note(now)
			return c, Successor(better)
		}
	}
	return None, 0
}

// leastTried returns the followers that have never failed as the leader, or else the one that did so longest ago. Some
// faults show only in a leader, and two servers that share one must not pass the lead to each other.
func leastTried(followers []Follower) []Follower {
	first := slices.MinFunc(followers, func(a, b Follower) int { return cmp.Compare(a.GaveWayAt, b.GaveWayAt) })
	return slices.DeleteFunc(followers, func(f Follower) bool { return f.GaveWayAt > first.GaveWayAt })
}

// review notes whether the moves that led to this leader have helped.
func (j *Judge) review(l Leader, others []Follower, now time.Duration) {
	if l.Late {
		j.lateAt = now
	} else if now-j.lateAt >= lasting {
		j.rests[Slow].Unproven = 0
	}
	if len(l.Stops) > 0 || slices.ContainsFunc(others, func(f Follower) bool { return f.Fit && f.Doors > l.Doors }) {
		j.cutOffAt = now
	} else if now-j.cutOffAt >= 2*lasting { // a new leader takes seconds to find out what it cannot serve
		j.rests[CutOff] = Rest{}
	}
	if l.Doors >= j.doors || now-j.began < 2*lasting {
		j.doors, j.doorsAt = l.Doors, now
	} else if now-j.doorsAt >= lasting { // earlier moves say nothing of a new fault
		j.doors, j.rests[CutOff] = l.Doors, Rest{}
	}
	if l.Quick {
		j.rests[Stalled].Unproven = 0
	}
	j.rests[Misplaced].Unproven = 0
	j.tries.forget(shortRest, shortRest<<(movesInVain-1), now)
}

// wouldServe reports whether the cluster could work under one of so many better followers.
func wouldServe(c Cause, l Leader, others []Follower, better int) bool {
	full := oneIf(l.Space == Full)
	for _, f := range others {
		full += oneIf(f.Space == Full)
	}
	switch voters := len(others) + 1; c {
	case Stalled:
		return 2*better > voters
	case CutOff, NoSpace:
		return better > 0 && 2*full < voters // or else doors refuse appends under any leader
	default:
		return better > 0
	}
}

func (j *Judge) rested(c Cause, l Leader, voters int, now time.Duration) bool {
	triesOver := j.tries.overFor(shortRest, now) >= 0
	if c == CutOff && l.Carrying {
		return false // the next leader would start the entry again
	}
	if c == CutOff && !subset(l.Stops, []wire.SetID{0}) {
		return triesOver // a whole set must not wait because moves for one door's sake were in vain
	}
	if r := &j.rests[c]; r.inVain(voters) {
		if r.Moves = max(r.Moves, movesInVain); l.Carrying {
			return false // the next leader would only start the entry again
		}
	}
	over := func(c Cause) bool { return j.rests[c].overFor(rules[c].rest, now) >= 0 }
	return over(c) && (c == Stalled || triesOver) && (c.Urgent() || now-j.began >= settleFor) &&
		(c != Misplaced || over(Slow) && over(Stalled) && over(CutOff)) // the lead returns only when it could leave again
}

// Moved says that this server has given way. It returns the rest that the other servers must hear of, if any.
func (j *Judge) Moved(c Cause, now time.Duration) (_ Rest, shared bool) {
	if rules[c].rest == 0 {
		return Rest{}, false
	}
	j.rests[c].note(now)
	return j.rests[c], true
}

// Heard takes what Moved has returned on another server.
func (j *Judge) Heard(c Cause, r Rest, now time.Duration) {
	if r.at = now; c < causes && rules[c].rest != 0 {
		j.rests[c] = r
	}
}

// Rehome says that the operator has chosen other zones, which no earlier move should hold up.
func (j *Judge) Rehome() { j.rests[Misplaced] = Rest{} }

// Successor returns the fit follower that would lead best, or 0. A slow one is the last resort.
func Successor(followers []Follower) uint64 {
	followers = slices.DeleteFunc(slices.Clone(followers), func(f Follower) bool { return !f.Fit || f.Match == 0 })
	if len(followers) == 0 {
		return 0
	}
	flaws := func(f Follower) []int {
		return []int{oneIf(f.Rating.Slow), oneIf(!f.KeepsUp), oneIf(f.Space == Full), len(f.Lacks), -f.Doors, f.Rank, oneIf(f.Rating.Far)}
	}
	return slices.MinFunc(followers, func(a, b Follower) int {
		return cmp.Or(slices.Compare(flaws(a), flaws(b)), cmp.Compare(b.Match, a.Match))
	}).ID
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}
