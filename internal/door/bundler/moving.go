package bundler

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
)

// MovingFor is how long a sign of a queue's progress counts.
const MovingFor = 5 * time.Second

// Moving reports whether one of a set's bundles has lately been answered, or has waited only for a slow link.
// Bundles are answered in order, so each append to that set has then come nearer to its answer.
func (s *Bundler) Moving(set wire.SetID) bool {
	return s.beats.Load() < s.queues()[set].movingUntil.Load()
}

func (q *queue) noteMoving() {
	q.movingUntil.Store(q.bundler.beats.Load() + int64(MovingFor/wire.Beat))
}
