package consensus

import "time"

const (
	// A leader may be handicapFactor times as far behind its peers as leaders usually are, but that
	// counts for at most mostHandicap times the peers' time.
	handicapFactor = 3
	mostHandicap   = 9
	// The log grows this many times as fast as usual in a surge.
	surgeFactor = 2
	// The usual figures move by these parts of the difference in a period: in a surge, and otherwise.
	surgeShare, usualShare = 4, 32
)

// handicap is what a server has learned of the time that leading itself adds to an answer.
//
// A leader sends every entry to every follower and answers every door, so under load it answers later than
// its peers on equal machines. Any other leader would too.
type handicap struct {
	extra time.Duration
	rate  float64 // the log's growth, in bytes a second
}

// excuses takes a period in which the leader's answers took mean, and the others' took peers. It reports whether
// leading explains that. While the load rises it explains anything, since a fault never adds load.
func (h *handicap) excuses(mean, peers time.Duration, rate float64, slow bool) bool {
	surge := rate > surgeFactor*h.rate
	excused := surge || !late(mean-min(handicapFactor*h.extra, mostHandicap*peers), peers)
	share := usualShare
	if surge {
		share = surgeShare
	}
	h.rate += (rate - h.rate) / float64(share)
	if excused || slow { // a fault must not become usual before there is a verdict on it
		h.extra += (max(mean-peers, 0) - h.extra) / time.Duration(share)
	}
	return excused
}
