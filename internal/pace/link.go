package pace

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A door sees only a queue that most of its clients share, so each client answers for its own link. A delay is taken for a queue at
// first. But if it outlasts a trial of pausing in which nothing is lost, it belongs to the route. See journal/own-link.md.
//
// A full link loses little once the pauses work. So in the doubtedTrials that follow one with a loss, only a steady delay is the route's.
const trial, doubtedTrials = 2 * horizon, 6

// link is the pause that a client keeps for the way to its door and back. The zero value is ready.
type link struct {
	pause time.Duration
	// With no queue a trip takes from distance, or 0, to jitter more. queued is how much longer the latest was.
	distance, jitter, queued time.Duration
	// tried is how long the present trial has lasted, and least and most are its trips, or 0.
	tried, least, most time.Duration
	// One answer and one loss count in each round trip, since only what was sent after these shows their effect.
	judgedAt, lostAt clock.Instant
	clear            uint8 // trips in a row with no queue
	doubts           uint8 // how many of doubtedTrials are left
}

// lost takes a packet that was sent at that time, and dropped.
func (l *link) lost(sentAt, now clock.Instant) {
	l.most = time.Hour
	l.double(sentAt, now)
}

// double also counts the queue that came before the loss, since that shows the link to be full.
func (l *link) double(sentAt, now clock.Instant) {
	if sentAt >= l.lostAt {
		l.lostAt = now
		if l.queued > 0 && l.queued < longQueue {
			l.pause += l.queued
		}
		l.widen(2 * max(l.pause, shortQueue))
	}
}

func (l *link) widen(to time.Duration) {
	l.pause, l.clear = min(to, wire.LongestPause/2), 0 // a longer one would outlast the credit
}

// answered takes the time that an answer has spent on the way.
func (l *link) answered(trip time.Duration, sentAt, now clock.Instant) {
	if sentAt < l.judgedAt {
		return
	}
	passed := min(now.Sub(l.judgedAt), horizon)
	l.distance = min(cmp.Or(l.distance, trip), trip)
	l.tried, l.least, l.most = l.tried+passed, min(cmp.Or(l.least, trip), trip), max(l.most, trip)
	if l.tried >= trial && trip-l.distance-l.jitter >= shortQueue {
		l.endTrial()
	}
	queued := trip - l.distance - l.jitter
	switch excess := min(queued, l.queued) - shortQueue; {
	case queued >= longQueue: // all that TCP shows of a loss
		l.double(sentAt, now)
	case excess > 0:
		l.widen(l.pause + excess)
	case queued < shortQueue && l.lostAt <= l.judgedAt:
		l.clear = min(l.clear+1, narrowing)
		l.pause = max(l.pause-passed*time.Duration(l.clear)/narrowing, 0)
	}
	if l.pause == 0 && queued < shortQueue {
		l.tried, l.least, l.most = 0, 0, 0
	}
	l.queued, l.judgedAt = queued, now
}

func (l *link) endTrial() {
	switch spread := l.most - l.least; {
	case spread < shortQueue/4, spread < longQueue && l.doubts == 0:
		l.distance, l.jitter, l.pause, l.doubts = l.least, max(l.jitter, spread), 0, 0
	case l.doubts == 0:
		l.jitter, l.doubts = 0, doubtedTrials
	default:
		l.doubts--
	}
	l.tried, l.least, l.most = 0, 0, 0
}
