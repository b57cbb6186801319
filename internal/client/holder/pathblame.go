package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Loss and silence come from a bad path or from a full door. The first calls for the connection at once. The second calls for patience,
// since the connection costs the door more. A full door delays every answer, its own on the connection too, and a bad path only some. See journal/bad-paths.md.
const queuedAnswers = 3

// noteQueue takes how much longer than the quickest an append's answer took.
func (c *Core) noteQueue(queued time.Duration, sentAt clock.Instant) {
	if s := &c.path.loss; queued < shortQueue {
		s.calm, s.notedAt = queuedAnswers, c.now
	} else if s.calm > 0 && sentAt >= s.notedAt && c.overload.inCrowd { // one delay can hold up many, and only a crowd can fill a door
		s.calm, s.notedAt = s.calm-1, c.now
	}
}

// blamesPath reports whether the door and the connection are so well that any trouble on the path is its own.
func (c *Core) blamesPath() bool {
	s, w := &c.path.loss, &c.watch
	inDoubt := w.unsound > 0 || w.probing && c.now.Sub(w.probedAt) > s.roundTrip+overtakenFor
	quickSince := s.calm == queuedAnswers && s.notedAt > w.probedAt.Add(w.trip)
	return s.calm > 0 && !c.doorHasFailed() && !inDoubt && (c.doorIsPrompt() || w.trip < 2*s.roundTrip || quickSince)
}

// firstProbePause learns no patience from the late answers of a path that has lately failed.
func (c *Core) firstProbePause() time.Duration {
	if c.path.loss.debt > 0 && c.blamesPath() {
		return firstProbeAfter + c.path.loss.roundTrip
	}
	return c.stretch(firstProbeAfter)
}
