package health

import (
	"cmp"
	"slices"
	"time"
)

// A node is late if its Delay is lateFactor times that of its peers, and a margin more. When all are slow, none stands out.
const (
	lateFactor = 3
	// A leader's delay holds up every append. Moving a door's clients or a storage node's work must gain more.
	serverMargin = 3 * time.Millisecond
	workMargin   = 10 * time.Millisecond
	// Doors or storage nodes with a longer delay than this have no room for another's work.
	busyDelay = 50 * time.Millisecond

	// A node is measured about ten times a second. Each time counts for or against it by how many times it is over or under the
	// bound, up to mostWeight, and enoughEvidence makes it slow. So that takes 0.6 s if the case is clear, and 2 s or more if it is not.
	mostWeight     = 3
	enoughEvidence = 18
)

func bound(peers, margin time.Duration) time.Duration { return lateFactor*peers + margin }

// Meter holds one node's latest delays, and what they have shown. The zero value knows nothing.
type Meter struct {
	recent   [4]time.Duration // the latest first
	count    int
	fresh    bool // the latest has yet to be weighed
	evidence float64
	slow     bool
}

// Add takes the latest Delay.
func (m *Meter) Add(delay time.Duration) {
	copy(m.recent[1:], m.recent[:])
	m.recent[0], m.count, m.fresh = delay, min(m.count+1, len(m.recent)), true
}

// Latest returns the last that was added, or 0.
func (m *Meter) Latest() time.Duration { return m.recent[0] }

// Slow reports whether the node is much slower than its peers. It stays so until all the evidence is outweighed.
func (m *Meter) Slow() bool { return m.slow }

// Late reports whether more speaks against the node than one or two stalls could.
func (m *Meter) Late() bool { return m.evidence > 2*mostWeight }

// Doubted reports whether anything does.
func (m *Meter) Doubted() bool { return m.evidence > 0 }

func (m *Meter) mean() (sum time.Duration) {
	for _, d := range m.recent {
		sum += d
	}
	return sum / time.Duration(max(m.count, 1))
}

func (m *Meter) weigh(limit time.Duration) {
	if !m.fresh {
		return
	}
	if m.slow { // so that its work does not follow every swing
		limit /= 2
	}
	if over := float64(m.Latest()) / float64(limit); over > 1 {
		m.evidence = min(m.evidence+min(over, mostWeight), enoughEvidence)
	} else {
		m.evidence = max(m.evidence-min(1/over, mostWeight), 0)
	}
	m.fresh, m.slow = false, m.evidence == enoughEvidence || m.slow && m.evidence > 0
}

// noLimit excuses any delay.
const noLimit = 1000 * time.Hour

// ranked returns those of a group that have been measured, the quickest first.
func ranked(group []*Meter) []*Meter {
	group = slices.DeleteFunc(slices.Clone(group), func(m *Meter) bool { return m.count == 0 })
	slices.SortStableFunc(group, func(a, b *Meter) int { return cmp.Compare(a.mean(), b.mean()) })
	return group
}

// weighAll holds only the slower half of a ranked group to their limits, since the rest must take their work.
func weighAll(group []*Meter, limit func(*Meter) time.Duration) {
	for i, m := range group {
		if 2*i < len(group) {
			m.weigh(noLimit)
		} else {
			m.weigh(limit(m))
		}
	}
}

// Compare weighs the new delays of some doors, or of a set's storage nodes.
func Compare(group []*Meter) {
	group = ranked(group)
	weighAll(group, func(*Meter) time.Duration {
		if peers := group[len(group)/2-1].mean(); peers <= busyDelay {
			return bound(peers, workMargin)
		}
		return noLimit
	})
}

// Voters is what one server has measured of the other voters.
type Voters struct {
	Others []*Meter
	// Leader is one of Others, or nil. LeaderID and LeaderDistance are its own.
	Leader         *Meter
	LeaderID       uint64
	LeaderDistance time.Duration
	// Own has how long this server kept the others waiting.
	Own *Meter
	// Rate is the growth of the log, in bytes a second.
	Rate float64
	// Behind says that this server is in no state to judge.
	Behind bool
}

// Compare weighs the voters' new delays. It reports whether the server that measured them is late by its own account.
func (v Voters) Compare(leading *Overhead) (lateItself bool) {
	// The measure is the slowest of the peers that this server would need for a majority.
	group, needed := ranked(v.Others), (len(v.Others)+1)/2
	if len(group) <= needed || v.Behind {
		weighAll(group, func(*Meter) time.Duration { return noLimit })
		return false
	}
	peers := group[needed-1].mean()
	limit, allowed := bound(peers, serverMargin), leading.allow(v, peers)
	weighAll(group, func(m *Meter) time.Duration {
		if m == v.Leader {
			return limit + allowed
		}
		return limit
	})
	return v.Own.mean() > limit
}
