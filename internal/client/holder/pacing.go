package holder

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Thousands of clients that each send a packet now and then can overload a network or a door, and TCP cannot slow them:
// its window is never less than one packet. Packets are then lost, and the unlucky connections wait for seconds.
//
// So a client spaces its packets while its appends queue on the way to a busy door and back, and each packet carries
// what has gathered. The wait moves from the shared queue into the clients, where it costs nothing, and renewals and
// hot shards find the way clear. Time that the door spent waiting for the cluster does not count, since fewer packets
// would not shorten it. See journal/pacing-clients.md.
const (
	// A trip that queued for longer than shortQueue widens the spacing by the excess, up to that of longQueue. It takes two
	// in a row to begin, so one pause of a process does not. Any other trip narrows it by a share of the time that has passed,
	// and by one more share for each such trip before it. So the spacing goes within a few trips once the queue has gone.
	shortQueue, longQueue = 10 * time.Millisecond, 250 * time.Millisecond
	narrowingShare        = 16
	longestSpacing        = time.Second
	// The quickest of so many trips is taken for the distance, so a lasting change of route ends up as no queue.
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
	trips     [keptTrips]time.Duration
	samples   int
	sampledAt clock.Instant
	clear     int // trips in a row that met no queue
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
	queued := trip - slices.Min(p.trips[:min(p.samples, keptTrips)])
	switch {
	case queued < shortQueue:
		p.clear = min(p.clear+1, narrowingShare)
		p.spacing = max(p.spacing-now.Sub(p.sampledAt)/narrowingShare*time.Duration(p.clear), 0)
	case p.spacing == 0 && p.clear > 0:
		p.clear = 0
	default:
		p.spacing, p.clear = min(p.spacing+min(queued, longQueue)-shortQueue, longestSpacing), 0
	}
	p.sampledAt = now
}

// noteTrip takes a trip, or the time of a renewal, which is longer. Without renewals, a fleet whose appends all began
// at once would take the full queue for its distance.
func (p *pacing) noteTrip(trip time.Duration) {
	p.trips[p.samples%keptTrips], p.samples = trip, p.samples+1
}

// paced reports whether the flow's appends must wait for the next packet, and if so sets the timer for that.
func (c *Core) paced(f *flow) bool {
	w, p := &c.window, &c.window.pacing
	if c.now >= p.nextAt || c.now == p.sentAt || f.pending >= min(largeBacklog, f.credit) {
		return false
	}
	if !w.nextPacket.isSet() {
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
