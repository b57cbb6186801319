package consensus

import "time"

const (
	// Leading is never taken to add more than this many times the peers' time.
	maxOverhead = 9
	// The log grows this many times as fast as usual in a surge.
	surgeFactor = 2
	// Once it grows this many times slower than usual, the time that leading may add shrinks with the load.
	lullFactor = 4
	// It also does below this many bytes a second, whatever is usual. Leading such a log is no work, and explains no delay.
	lightLoad = 64 << 10
	// The usual figures move by these parts of the difference in a period: in a surge, and otherwise.
	surgeShare, usualShare = 4, 32
)

// leaderOverhead is what a server has learned of the time that leading itself adds to an answer.
//
// A leader sends every entry to every follower and answers every door, so under load it answers later than
// its peers on equal machines. Any other leader would too.
type leaderOverhead struct {
	// These are the usual extra time of a leader, time of its peers, and growth of the log in bytes a second.
	extra, peers time.Duration
	rate         float64
}

// explains takes a period in which the leader's answers took mean, and the others' took peers. It reports whether
// leading explains that. In a surge it explains anything, since a leader's fault neither adds load nor slows its peers.
func (h *leaderOverhead) explains(mean, peers time.Duration, rate float64, slow bool) bool {
	surge := rate > surgeFactor*h.rate || late(peers, h.peers)
	allowed := min(h.extra, maxOverhead*peers)
	if lull := max(h.rate/lullFactor, lightLoad); rate < lull { // or else a fault that began in a surge would pass for usual ever after
		allowed = time.Duration(float64(allowed) * rate / lull)
	}
	explained := surge || !late(mean-allowed, peers)
	share := time.Duration(usualShare)
	if surge {
		share = surgeShare
	}
	h.rate += (rate - h.rate) / float64(2*share) // more slowly, so that a surge lasts until the rest is learned
	h.peers += (peers - h.peers) / share
	if explained || slow { // a fault must not become usual before there is a rating on it
		h.extra += (min(max(mean-peers, 0), maxOverhead*peers) - h.extra) / share
	}
	return explained
}

// excusedPeriods is how long one leader's word counts for what leading costs.
const excusedPeriods = int(time.Minute / speedPeriod)

// excuse puts the allowance to the test. A fault that begins in a surge looks just like the cost of leading, and only
// another leader can show which it is. So an allowance that one leader alone has needed runs out. If the next needs it too, it stands.
type excuse struct {
	leader uint64
	needed int  // how far this leader's periods that were late but for the allowance are ahead of its others
	shared bool // an earlier leader needed it too
	calm   int  // periods since one last did
}

// stands takes a period, and reports whether the allowance holds for it.
func (e *excuse) stands(leader uint64, needed bool) bool {
	if leader != e.leader {
		*e = excuse{leader: leader, shared: e.shared || e.needed >= excusedPeriods/2}
	}
	if !needed {
		e.needed, e.calm = max(e.needed-1, 0), e.calm+1
		e.shared = e.shared && e.calm < excusedPeriods
		return true
	}
	e.needed, e.calm = min(e.needed+1, excusedPeriods+2*ratingPeriods), 0
	return e.shared || e.needed < excusedPeriods
}
