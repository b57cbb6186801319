package consensus

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// TickEvery is how often Tick should be called.
	TickEvery = 10 * time.Millisecond
	// maxTick is the most that one tick counts for.
	maxTick     = 2 * TickEvery
	upkeepEvery = 100 * time.Millisecond
	// A process is short of CPU once so many more ticks have come late than in time. One pause is not enough.
	starvedFrom = 4
	// never is an age so far back that every timer started then has run out.
	never = time.Duration(math.MinInt64 / 2)
)

// timekeeper measures the Core's age, on which all its timers run.
//
// Age is the sum of the ticks, each capped. So a server that was paused or starved does not count that time as silence
// of its peers, and a step of the clock counts for
// little. A clock that stands still gives no ticks at all. Such a server would refuse every vote
// for the sake of a leader long dead, so it borrows time from the messages that its peers send
// on their own timers. Only a running clock lends: among frozen servers, each message would cause several more.
type timekeeper struct {
	age   time.Duration
	beats uint64 // rounds of heartbeats that the server's own clock has called for
	// tickedAt and pulsedAt are the clock's readings at the last tick and the last timed message.
	tickedAt, pulsedAt clock.Instant
	frozen             bool // time was borrowed since the last tick
	// pulsed is set from a timed message until the next Advance. Those that queued up and come in one
	// batch share a reading, also on a sound clock.
	pulsed   bool
	upkeepAt time.Duration
	late     int           // by how many the late ticks have lately outnumbered the others
	outran   time.Duration // as in Proposer
	spentAt  clock.Instant // the reading up to which outran is known
}

func (t *timekeeper) since(age time.Duration) time.Duration { return t.age - age }

func (t *timekeeper) starved() bool { return t.late >= starvedFrom }

// Tick tells the Core that some time has passed.
func (c *Core) Tick(now clock.Instant) {
	c.speed.read(now)
	c.history.checkNeeded(c, now)
	t := &c.time
	moved := now.Sub(t.tickedAt)
	t.tickedAt = now
	c.spend(now)
	if moved > maxTick {
		t.late = min(t.late+1, 4*starvedFrom)
	} else {
		t.late = max(t.late-1, 0)
	}
	if moved > 0 {
		t.frozen = false
		c.pass(min(moved, maxTick))
	}
}

func (t *timekeeper) borrow(c *Core, m *Message, now clock.Instant) {
	var period time.Duration
	switch {
	case m.Frozen:
		return
	case m.Kind == KindNudge, m.Kind == KindHeartbeat && m.Beat != c.election.beat:
		period = beatEvery
	case m.Kind == KindPreVote:
		period = preVoteEvery
	case m.Kind == KindRecovery:
		period = recoveryEvery
	default:
		return
	}
	stuck := !t.pulsed && (now == t.pulsedAt || now < t.tickedAt)
	t.pulsedAt, t.pulsed = now, true
	if stuck {
		t.frozen = true
		c.pass(period)
	}
}

// pass moves the age on, and runs the timers that are due.
func (c *Core) pass(d time.Duration) {
	if c.out.Err != nil {
		return
	}
	c.time.age += d
	c.woken = true
	c.handover.progress.tick(c)
	if c.leading() {
		c.tickLeader()
	} else {
		c.election.tick(c)
	}
	c.speed.tick(c)
	c.history.tick(c)
	c.recovery.tick(c)
	c.repair.tick(c)
	if c.time.since(c.time.upkeepAt) >= upkeepEvery {
		c.time.upkeepAt = c.time.age
		c.snapshot.compact(c)
		c.promote()
		c.announceMembers()
		c.founders.tick(c)
	}
}
