package plan

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// One node merges a group, and the others copy its run. Each group has an order of turns, in which the leader comes last. A node
// says what it is merging, and nobody begins that. Two that begin at the same moment soon see each other, and one gives way.
// See journal/scheduling-merges.md.
const (
	// A node waits this long for each able node whose turn comes first, and for one that has stopped saying that it is at it.
	mergeStepIn = 10 * time.Second
	// It waits only this long for one that is at other groups, and so has no room for this one. The leader always waits in full.
	mergeHelp = 2 * time.Second

	// A node merges a group for each so many cores, and copies as many beside. Each keeps up to two threads busy.
	coresPerMerge, maxMerging = 2, 8
	// A merge to the top level may have 256 runs open, and as much room claimed as they take.
	maxMergingToTop = savedGroups
	// A tiny group takes its time in round trips and syncs, whether it is merged or copied, so several go at once on any node.
	TinyGroup, tinyAtOnce = 1 << 20, 4
)

// Queue is all that a node knows of the merges of one level.
type Queue struct {
	Self uint64
	// These are as in a View.
	Members, Joining []uint64
	Spared           uint64
	// Cores is this queue's share of the node's.
	Cores int
	// Peers are those that have just answered.
	Peers []Peer
	// Settled are the node's runs that may be rewritten.
	Settled catalog.Runs
}

// Group is some runs that are due to become one.
type Group struct {
	Parts catalog.Runs
	Whole run.Extent
	// Number decides the order of turns, and is the same on every node.
	Number uint64
	Wait
}

// Wait is what a node remembers of a group from one look to the next.
type Wait struct {
	// Waited is the time since the group fell due, or since an able peer last said that it was merging it.
	Waited time.Duration
	// Begun says that some peer has said so, and Failed that this node's last try has failed.
	Begun, Failed bool
}

// Merge is a way to get a group's merged run.
type Merge struct {
	Group
	// Offers are peers' runs that cover the group. Own says that the node merges it itself if it can copy none.
	Offers []Task
	Own    bool
}

// Copies reports whether the work begins with a copy.
func (m Merge) Copies() bool { return len(m.Offers) > 0 }

func (g Group) isTiny() bool { return g.Parts.Bytes() <= TinyGroup }

func (p Peer) merges(whole run.Extent) bool { return slices.Contains(p.Merging, whole.Through) }

// Look returns a group's Wait after some more time. A peer that does not keep up is waited for only once.
func (q *Queue) Look(whole run.Extent, w Wait, passed time.Duration) Wait {
	w.Waited += max(passed, 0)
	for _, peer := range q.Peers {
		if peer.merges(whole) && (peer.Able || !w.Begun) {
			w.Waited, w.Begun = 0, true
		}
	}
	return w
}

// AtPeers counts the groups that a peer is merging.
func (q *Queue) AtPeers(due []Group) (n int) {
	for _, g := range due {
		if slices.ContainsFunc(q.Peers, func(p Peer) bool { return p.merges(g.Whole) }) {
			n++
		}
	}
	return n
}

// IsSplit reports whether a peer has begun to merge some windows in two steps. It does so if it had no more groups to spare for saving up,
// as when it has yet to copy an earlier one. To merge them in one step as well would do all of that work twice.
func (q *Queue) IsSplit(windows catalog.Runs) bool {
	whole := windows.Joined(topLevel)
	return slices.ContainsFunc(q.Peers, func(p Peer) bool {
		return slices.ContainsFunc(p.Merging, func(through uint64) bool { return whole.After < through && through < whole.Through }) ||
			slices.ContainsFunc(p.Runs.Overlap(whole.After, whole.Through), func(r catalog.Run) bool { return r.Level == 1 })
	})
}

// Merges returns what the node may begin, in the order in which it should: the oldest first, since the archive takes
// them in that order, but last those that have failed, or else one could keep a slot for good.
func (q *Queue) Merges(due []Group) (merges []Merge) {
	var failed []Merge
	for _, g := range due {
		offers, taken := q.offersOf(g)
		switch m := (Merge{g, offers, !taken && g.Waited >= q.patience(g)}); {
		case !m.Own && !m.Copies():
		case g.Failed:
			failed = append(failed, m)
		default:
			merges = append(merges, m)
		}
	}
	return append(merges, failed...)
}

// offersOf returns the peers' runs that can take a group's place. taken says that a peer has another, which will come in another way.
func (q *Queue) offersOf(g Group) (offers []Task, taken bool) {
	for _, peer := range q.Peers {
		theirs, _ := peer.Runs.Next(g.Whole.After)
		if !theirs.Covers(g.Whole) {
			continue
		}
		// An archived one comes through the ledger. Of a wider one, this node's runs must show that it is of this history.
		if parts := q.Settled.Overlap(theirs.After, theirs.Through); len(parts) == 0 || parts.Joined(theirs.Level) != theirs.Extent || theirs.Archived {
			taken = true
		} else {
			offers = append(offers, Task{Kind: Copy, Run: theirs, From: peer.ID})
		}
	}
	return offers, taken
}

// patience returns how long a group must have waited before this node merges it.
func (q *Queue) patience(g Group) (wait time.Duration) {
	turns := Turns(q.Members, q.Joining, q.Spared, g.Number)
	for _, peer := range q.Peers {
		if Before(q.Self, turns, []Peer{peer}) == 0 {
			continue
		}
		// A node that is catching up lacks the group's runs.
		occupied := len(peer.Merging) > 0 || peer.Runs.Reach(g.Whole.After) < g.Whole.Through
		if occupied && q.Self != q.Spared && !g.isTiny() {
			wait += mergeHelp
		} else {
			wait += mergeStepIn
		}
	}
	if g.Begun {
		return max(wait, mergeStepIn)
	}
	return wait
}

// HasSlot reports whether some work may begin beside that which is under way. Large merges and copies do not wait for each other.
func (q *Queue) HasSlot(m Merge, busy []Merge) bool {
	left := min(q.Cores/coresPerMerge, maxMerging)
	if q.Self == q.Spared && len(q.Members) > 1 && !m.Copies() {
		left /= 2
	}
	if left = max(left, 1); m.isTiny() {
		left = tinyAtOnce
	} else if m.Whole.Level >= topLevel {
		left = min(left, maxMergingToTop)
	}
	for _, other := range busy {
		if other.isTiny() == m.isTiny() && (m.isTiny() || other.Copies() == m.Copies()) {
			left--
		}
	}
	return left > 0
}

// GivesWay reports whether the node should stop a merge that it began some time ago, since a peer is at it too.
func (q *Queue) GivesWay(whole run.Extent, ago time.Duration) bool {
	return ago < mergeStepIn && slices.ContainsFunc(q.Peers, func(p Peer) bool { return p.ID < q.Self && p.Able && p.merges(whole) })
}
