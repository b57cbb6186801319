package pace

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Credit cannot slow thousands of clients that may each send one batch, and neither can TCP, whose window is never less than one packet.
// So a door with a crowd also gives pauses, while a queue stands on either side of it.
const (
	// Crowd is so many clients. Fewer cannot overload a door with one packet each, and a pause would only delay them.
	Crowd = 256
	// These are the queues that a door bears: on the way from its clients, and behind it.
	shortQueue, longQueue = 20 * time.Millisecond, 200 * time.Millisecond
	// Farthest bounds what is taken for distance. Even the quickest answer may have met a queue, as after an election.
	Farthest = 400 * time.Millisecond
	// The way from the clients is judged after each interval that has leastTrips reports.
	interval, leastTrips = 50 * time.Millisecond, 8
	// Each interval in a row with no queue takes one more part in narrowing of its length off the pause.
	narrowing = 24
	// The pause is behindGain times what the queue behind the door has too much.
	behindGain = 3
)

// Governor sets the pace of one set's appends at one door. The zero value is ready.
type Governor struct {
	clients int
	ahead   ahead
	behind  behind
	phase   uint16
	// crowdsQueue says that large senders have only a small part of the queue behind the door.
	crowdsQueue bool
}

// Offered takes the trip that a sender's appends report.
func (g *Governor) Offered(u *Use, trip wire.Trip) {
	if trip != 0 && trip != wire.UnknownTrip && u.earned < hot && g.IsCrowded() {
		g.ahead.trips[trip]++
		g.ahead.count++
	}
}

// Answered takes the time for which the door held a bundle, and the number of its clients. The bundle's grants follow.
func (g *Governor) Answered(held time.Duration, clients int, now clock.Instant) {
	g.behind.note(held, now)
	if g.clients = clients; g.IsCrowded() {
		g.ahead.judge(now)
	} else if g.ahead.judgedAt != 0 {
		g.ahead = ahead{}
	}
}

// NewLeader forgets how far away the last one was.
func (g *Governor) NewLeader() { g.behind = behind{} }

// IsCrowded reports whether the door has a crowd, which must be told for how long its appends were held.
func (g *Governor) IsCrowded() bool { return g.clients >= Crowd }

// Pause returns the longest that an answer gets now.
func (g *Governor) Pause() time.Duration {
	if !g.IsCrowded() {
		return 0
	}
	return min(max(g.ahead.pause, behindGain*(g.behind.queued()-longQueue)), wire.LongestPause)
}

// goldenStep is the golden ratio of the range of a uint16.
const goldenStep = 40503

// spread returns between half of a pause and all of it, evenly, so that a crowd does not come back at once.
func (g *Governor) spread(pause time.Duration) time.Duration {
	if pause == 0 {
		return 0
	}
	g.phase += goldenStep
	return max(pause-pause*time.Duration(g.phase)>>17, time.Microsecond)
}

// ahead is the queue in the clients' hosts, the network and the door's sockets. Fewer packets shorten it. It may drop
// packets and not grow, so its length does not say how long the pause must be. The pause therefore adds up what it sees.
type ahead struct {
	pause time.Duration
	// distance is the shortest that the trip has been, and queued how much longer it was in the last interval.
	distance, queued time.Duration
	judgedAt         clock.Instant
	knowsDistance    bool
	clear            int // intervals in a row with no queue
	count            uint32
	trips            [wire.UnknownTrip]uint32 // how many have reported each
}

func (a *ahead) judge(now clock.Instant) {
	passed := now.Sub(a.judgedAt)
	if passed < interval || a.count < leastTrips && passed < wire.LongestPause {
		return
	}
	if a.count < leastTrips {
		a.pause, a.queued = 0, 0
	} else {
		a.follow(a.lowerQuartile(), passed)
	}
	a.judgedAt, a.count = now, 0
	clear(a.trips[:])
}

// lowerQuartile is not moved by jitter, nor by clients that are far or slow by themselves.
func (a *ahead) lowerQuartile() time.Duration {
	trip := wire.Trip(1)
	for below := a.trips[trip]; 4*below < a.count; below += a.trips[trip] {
		trip++
	}
	return trip.Duration()
}

func (a *ahead) follow(trip, passed time.Duration) {
	if !a.knowsDistance || trip < a.distance {
		a.distance, a.knowsDistance = trip, true
	} else if a.pause == wire.LongestPause { // what outlasts the longest pause may be a longer route
		a.distance = max(a.distance, min(trip, Farthest))
	}
	queued := trip - a.distance
	cycle := a.pause + trip + interval // a pause has its whole effect after this long
	passed = min(passed, cycle)
	switch standing := min(queued, a.queued); {
	case standing > shortQueue:
		a.pause, a.clear = a.pause+(standing-shortQueue)*passed/cycle, 0
	case queued < shortQueue:
		a.clear = min(a.clear+1, 2*narrowing)
		a.pause -= passed * (shortQueue - queued) / shortQueue * time.Duration(a.clear) / narrowing
	}
	a.pause, a.queued = min(max(a.pause, 0), wire.LongestPause), queued
}

// behind is the queue from the door's bundles to their answers, at whichever stage is slowest. It may only be a slow disk,
// which no pause would shorten. So its pause is in proportion to it.
type behind struct {
	quickest time.Duration
	// least is the shortest hold since `from`, and in the period before. So the answers that end one stall show no queue.
	least [2]time.Duration
	from  clock.Instant
}

func (b *behind) note(held time.Duration, now clock.Instant) {
	if b.quickest == 0 || held < b.quickest {
		b.quickest = min(max(held, 1), Farthest)
	}
	if now.Sub(b.from) > longQueue {
		b.least, b.from = [2]time.Duration{held, b.least[0]}, now
	}
	b.least[0] = min(b.least[0], held)
}

func (b *behind) queued() time.Duration { return min(b.least[0], b.least[1]) - b.quickest }
