package door

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A set that seals more slowly than it is filled would at last have its bundles refused, and then spend itself on storing
// their repeats. So doors send it less as its backlog grows, until they send just what it seals. Answers then come at
// that pace, and credit passes it on to the clients. See journal/braking-for-a-set.md.
//
// The rate falls exponentially with the backlog, so it finds its level with any number of doors and any speed of sealing.
// It falls gently where that level usually is, and then steeply, for a set that hardly seals at all.
const (
	// A set that keeps up has less than this backlog, and its doors are not braked.
	brakeFrom = 8.0 / 24
	// One door's rate, in bytes a second, is brakeTop at first. It halves so many times over a whole backlog, and faster from steepFrom on.
	brakeTop                      = 1 << 30
	gentleHalvings, steepHalvings = 12, 36
	steepFrom                     = 18.0 / 24

	// A lane may make up for this much time, since its timer comes late. It looks at least this often whether the brake has eased.
	brakeSlack, brakeRecheck = 5 * time.Millisecond, 20 * time.Millisecond
)

// brake is a leaky bucket for one lane.
type brake struct {
	rate float64 // or zero for no limit
	// ahead is how many bytes the lane had sent beyond its rate, at some time.
	ahead float64
	at    clock.Instant
}

func (b *brake) setBacklog(backlog float64, now clock.Instant) {
	if b.wait(now); backlog <= brakeFrom {
		*b = brake{}
		return
	}
	halvings := gentleHalvings*(backlog-brakeFrom) + (steepHalvings-gentleHalvings)*max(backlog-steepFrom, 0)
	b.rate, b.at = brakeTop*math.Exp2(-min(halvings, 16)), now
}

// wait returns how long to wait before asking again, or zero if a bundle may go.
func (b *brake) wait(now clock.Instant) time.Duration {
	if b.rate == 0 {
		return 0
	}
	b.ahead, b.at = max(b.ahead-b.rate*now.Sub(b.at).Seconds(), -b.rate*brakeSlack.Seconds()), now
	return time.Duration(min(max(b.ahead/b.rate, 0), brakeRecheck.Seconds()) * float64(time.Second))
}

func (b *brake) send(bytes int) {
	if b.rate > 0 {
		b.ahead += float64(bytes)
	}
}

// setBacklog takes the leader's word on how far the lane's set is behind with sealing.
func (l *appendLane) setBacklog(backlog float32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.brake.setBacklog(float64(backlog), l.clock.Now())
}
