package pace

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A door sees only a queue that most of its clients share, so each client answers for its own link. See journal/own-link.md.
const (
	// A queue with no loss widens the pause only to linkGain times its length, since fewer packets may not shorten it.
	linkGain = 4
	// The distance may grow by one part in so many of the time that passes.
	distanceCreep = 1000
)

// link is the pause that a client keeps for the way to its door and back. The zero value is ready.
type link struct {
	pause time.Duration
	// distance is about the shortest trip, or 0, and queued how much longer the latest was.
	distance, queued time.Duration
	// One answer and one loss count in each round trip, since only what was sent after these shows their effect.
	judgedAt, lostAt clock.Instant
	clear            uint8 // trips in a row with no queue
}

// lost takes a packet that was sent at that time, and dropped.
func (l *link) lost(sentAt, now clock.Instant) {
	if sentAt >= l.lostAt {
		l.lostAt = now
		l.widen(max(2*l.pause, 2*shortQueue))
	}
}

func (l *link) widen(to time.Duration) {
	l.pause, l.clear = min(max(l.pause, to), wire.LongestPause/2), 0 // a longer one would outlast the credit
}

// answered takes the time that an answer has spent on the way.
func (l *link) answered(trip time.Duration, sentAt, now clock.Instant) {
	if sentAt < l.judgedAt {
		return
	}
	passed := min(now.Sub(l.judgedAt), horizon)
	l.distance = min(cmp.Or(l.distance, trip)+passed/distanceCreep, trip)
	queued := trip - l.distance
	switch excess := min(queued, l.queued) - shortQueue; {
	case queued >= longQueue: // all that TCP shows of a loss
		l.lost(sentAt, now)
	case excess > 0:
		l.widen(min(l.pause+excess, linkGain*excess))
	case queued < shortQueue && l.lostAt <= l.judgedAt:
		l.clear = min(l.clear+1, narrowing)
		l.pause = max(l.pause-passed*time.Duration(l.clear)/narrowing, 0)
	}
	l.queued, l.judgedAt = queued, now
}
