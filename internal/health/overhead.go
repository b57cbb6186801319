package health

import "time"

const (
	// Leading is never taken to add more than this many times the peers' round trip.
	maxOverhead = 9
	// The log grows this many times as fast as usual in a surge, and twice as many times slower in a lull.
	surgeFactor = 2
	// Leading a log of fewer bytes a second than this is no work, and explains no delay. Nor does it in a lull.
	lightLoad = 64 << 10
	// The usual figures move by these parts of the difference at each measurement: in a surge, and otherwise.
	surgeShare, usualShare = 8, 64
	// One leader's word for what leading costs holds for so many measurements, which is a minute.
	excusedFor = 600
)

// Overhead is what a server has learned of the delay that leading itself adds.
//
// A leader sends every entry to every follower and answers every door, so under load it answers later than its peers on equal
// machines. A fault that begins in a surge looks just the same, and only another leader can show which it is. So an
// allowance that one leader alone has needed runs out. If the next needs it too, it stands.
type Overhead struct {
	// These are the usual extra delay of a leader, delay of its peers, and growth of the log. rate is the growth of late.
	extra, peers    time.Duration
	usualRate, rate float64

	leader uint64
	needed int // how far the measurements at which it was late but for the allowance are ahead of the others
	shared int // is positive while an earlier leader's need counts
}

// allow returns how much of the leader's latest delay is excused.
func (o *Overhead) allow(v Voters, peers time.Duration) time.Duration {
	o.rate += (v.Rate - o.rate) / float64(len(Meter{}.recent))
	if v.Leader == nil || !v.Leader.fresh {
		return 0
	}
	delay, limit, most := v.Leader.Latest(), bound(peers, serverMargin), maxOverhead*(peers+v.LeaderDistance)
	allowed, share := min(o.extra, most), time.Duration(usualShare)
	if o.rate > surgeFactor*o.usualRate || peers > bound(o.peers, serverMargin) { // a leader's fault neither adds load nor slows its peers
		allowed, share = noLimit, surgeShare
	}
	if o.rate < max(o.usualRate/(2*surgeFactor), lightLoad) {
		allowed = 0
	}
	o.usualRate += (o.rate - o.usualRate) / float64(4*share) // more slowly, so that a surge lasts until the rest is learned
	o.peers += (peers - o.peers) / share
	if delay <= limit+allowed || v.Leader.slow { // a fault must not become usual before there is a verdict on it
		o.extra += (min(max(delay-peers, 0), most) - o.extra) / share
	}
	if !o.stands(v.LeaderID, limit < delay && delay <= limit+allowed) {
		return 0
	}
	return allowed
}

func (o *Overhead) stands(leader uint64, needed bool) bool {
	if leader != o.leader {
		if o.needed >= excusedFor/2 {
			o.shared = excusedFor
		}
		o.leader, o.needed = leader, 0
	}
	switch {
	case !needed:
		o.needed, o.shared = max(o.needed-1, 0), max(o.shared-1, 0)
	case o.shared > 0:
		o.shared = excusedFor
	default:
		o.needed = min(o.needed+1, excusedFor+2*enoughEvidence)
	}
	return o.needed < excusedFor
}
