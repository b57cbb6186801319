package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

// ageOut fails unless an event lasts for its limit of a minute, and is gone soon after, while the servers' clocks run at these rates.
// The leader's also leaps by so much, ten times a second.
func ageOut(t *testing.T, leaderRate, otherRate float64, leap time.Duration) {
	t.Helper()
	const leapEvery = 100 * time.Millisecond
	tellWith(t, func(s *setup) { s.Lease = time.Minute }, func(w *world, _ dice) {
		ctx := context.Background()
		c := w.cluster.connect(ctx, w.observer, driftproof.Config{})
		w.must(c.Admin().PutRetention(ctx, driftproof.Retention{Name: "young", MaxAge: time.Minute}), "setting the rule")
		l, err := c.Acquire(ctx, "young")
		w.must(err, "acquiring")
		_, err = l.Append(nil, []byte("a"))
		w.must(err, "appending")
		leader, servers := w.leader(), w.cluster.serversNow()
		w.locked(func() {
			for _, n := range servers {
				n.process.setClock(0, otherRate)
			}
			leader.process.setClock(0, leaderRate)
		})
		for i, wait := range []time.Duration{time.Minute, 18 * time.Second} {
			for range wait / leapEvery {
				w.sleep(leapEvery)
				w.locked(func() { leader.process.setClock(leap, leaderRate) })
			}
			info, err := c.Describe(ctx, "young")
			w.assert(err == nil && info.First == driftproof.Seq(i+1), "the stream begins at %d, and not at %d: %v", info.First, i+1, err)
		}
	})
}

func TestALeadersFastClockDeletesNoYoungEvent(t *testing.T) { ageOut(t, 5, 1, 0) }

func TestALeaderThatIsAFifthFastDeletesNoEventBeforeItsAge(t *testing.T) { ageOut(t, 1.2, 1, 0) }

func TestClocksAtTheFastEndOfTheDriftBoundDeleteNoEventBeforeItsAge(t *testing.T) {
	ageOut(t, 1.1, 1.1, 0)
}

func TestALeadersClockThatKeepsLeapingDeletesNoYoungEvent(t *testing.T) { ageOut(t, 1, 1, time.Second) }
