package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// resultLasts is how long the result of a longCheck waits for a client's next try.
const resultLasts = 5 * time.Second

// longCheck is a check that may outlast its request. A later copy of the request takes the result.
type longCheck struct {
	question string
	term     context.Context
	done     chan struct{}
	// These are set before done is closed.
	err     error
	endedAt clock.Instant
}

func (l *longCheck) end(err error, now clock.Instant) {
	l.err, l.endedAt = err, now
	close(l.done)
}

// answers reports whether the check, which may be nil, is about a question, and is under way or has just ended.
func (l *longCheck) answers(question string, now clock.Instant) bool {
	if l == nil || l.question != question || l.term.Err() != nil {
		return false
	}
	select {
	case <-l.done:
		return now.Sub(l.endedAt) < resultLasts
	default:
		return true
	}
}
