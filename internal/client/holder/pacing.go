package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Thousands of clients that each send a packet now and then can overload a network or a door, and TCP cannot slow them:
// its window is never less than one packet. Packets are then lost, and the unlucky connections wait for seconds.
//
// So a client spaces its packets while its appends queue on the way to a busy door and back, and each packet carries
// what has gathered. The wait moves from the shared queue into the clients, where it costs nothing, and renewals and
// hot shards find the way clear. Time that the door spent waiting for the cluster does not count, since fewer packets
// would not shorten it. See journal/pacing-clients.md and journal/draining-a-backlog.md.
const (
	// A queue of over shortQueue that two trips in a row have met widens the spacing by the excess. So jitter, one pause of
	// a process or one stray loss does not. It widens it only to twice that excess, since fewer packets may not shorten this queue.
	// Beyond longSpacing, the queue grows and holds the client back by itself.
	shortQueue, longSpacing = 10 * time.Millisecond, 250 * time.Millisecond
	// A queue that drops packets cannot grow, so after a loss every trip counts, and the spacing may be longer. All that
	// TCP shows of a loss is a trip that takes its least timeout, between two much shorter ones.
	leastTimeout, longestSpacing = 200 * time.Millisecond, time.Second
	// A trip with no queue takes this share of the time since the last one off the spacing, and each further one twice as much.
	narrowingShare = 8
	// The quickest of the last 16 to 32 trips is taken for the distance, so a lasting change of route ends up as no queue.
	keptTrips = 32
	// A flow with so many bytes pending is not paced, since its packets are large already. Nor is one that has all of
	// its credit pending, since waiting would add nothing to its next packet, and it would never work off a backlog.
	largeBacklog = 16 << 10
)

// pacing is the state of one connection.
type pacing struct {
	spacing        time.Duration // or zero in the calm
	sentAt, nextAt clock.Instant // of the last packet of appends, and the earliest for the next

	// held is what the door has said about the acks that follow, if told is set.
	held   time.Duration
	told   bool
	toldAt clock.Instant

	// A trip is the time of an append and its ack between the client and the door. One is sampled in each round trip.
	sampledAt clock.Instant
	queued    [2]time.Duration // in the latest, and in the one before
	quickest  [2]time.Duration // in this half of keptTrips, and in the last
	samples   uint8            // in this half
	clear     uint8            // trips in a row that met no queue
	dropping  bool             // there has been a loss since the spacing began
	lost      bool             // datagrams keep being lost, and one was since the latest
}

// answered takes an ack that has been through the door's queue.
func (p *pacing) answered(sentAt, now clock.Instant) {
	told := p.told
	if told {
		p.toldAt = now
	} else if sentAt >= p.toldAt { // the door no longer has a crowd, so no trip will narrow the spacing
		p.spacing, p.nextAt = 0, 0
	}
	if p.told = false; !told || sentAt < p.sampledAt {
		return
	}
	trip := max(now.Sub(sentAt)-p.held, 0)
	p.noteTrip(trip)
	queued := trip - min(p.quickest[0], p.quickest[1])
	if p.lost {
		queued, p.dropping = max(queued, leastTimeout), true
	}
	was := p.spacing
	p.adjust(queued, now.Sub(p.sampledAt))
	p.sampledAt, p.queued, p.lost = now, [2]time.Duration{queued, p.queued[0]}, false
	p.nextAt = max(p.nextAt, sentAt).Add(p.spacing - was)
}

func (p *pacing) adjust(queued, passed time.Duration) {
	if queued < shortQueue {
		share := float64(int(1)<<p.clear) / narrowingShare * (1 - float64(queued)/float64(shortQueue))
		p.spacing = max(p.spacing-time.Duration(share*float64(min(passed, time.Minute))), 0)
		p.clear, p.dropping = min(p.clear+1, narrowingShare), p.dropping && p.spacing > 0
		return
	}
	p.dropping = p.dropping || p.queued[0] >= leastTimeout && max(queued, p.queued[1]) < leastTimeout/2
	most := longestSpacing
	if !p.dropping || p.spacing == 0 {
		queued = max(min(queued, p.queued[0]), shortQueue)
		most = min(max(p.spacing, 2*(queued-shortQueue)), longSpacing)
	}
	p.spacing, p.clear = min(p.spacing+min(queued, longSpacing)-shortQueue, most), 0
}

// noteTrip takes a trip, or the time of a renewal, which is longer. Without renewals, a fleet whose appends all began
// at once would take the full queue for its distance.
func (p *pacing) noteTrip(trip time.Duration) {
	switch p.samples {
	case 0:
		p.quickest = [2]time.Duration{trip, trip}
	case keptTrips / 2:
		p.quickest, p.samples = [2]time.Duration{trip, p.quickest[0]}, 0
	}
	p.quickest[0], p.samples = min(p.quickest[0], trip), p.samples+1
}

// paced reports whether the flow's appends must wait for the next packet, and if so sets the timer for that.
func (c *Core) paced(f *flow) bool {
	w, p := &c.window, &c.window.pacing
	leftBehind := f.readyAt != 0 && f.readyAt <= p.sentAt // by another flow's packet, which could happen again and again
	if c.now >= p.nextAt || c.now == p.sentAt || leftBehind || f.pending >= min(largeBacklog, f.credit) {
		return false
	}
	if !w.nextPacket.isSet() || w.nextPacket.at > p.nextAt {
		c.set(&w.nextPacket, p.nextAt)
	}
	return true
}

// noteSent follows each append that is sent.
func (c *Core) noteSent() {
	if p := &c.window.pacing; p.spacing > 0 && p.sentAt != c.now {
		p.sentAt, p.nextAt = c.now, c.now.Add(c.jitter(p.spacing))
	}
}
