package chooser

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const lease = 10 * time.Second

// client is one of a crowd, with a path and an idle connection. Package holder has the tests that need appends and renewals.
type client struct {
	Chooser
	wakeAt                       clock.Instant
	probes, pathProbes, openings int
	onSweep                      func()
}

func (c *client) WakeAt(at clock.Instant) { c.wakeAt = at }
func (*client) Traffic() Traffic          { return Traffic{} }
func (c *client) Probe()                  { c.probes++ }
func (c *client) ProbePath()              { c.pathProbes++ }
func (*client) Unreachable() bool         { return false }
func (c *client) OpenPath(bool, int)      { c.openings++ }
func (*client) ClosePath()                {}
func (c *client) Sweep()                  { c.onSweep() }

func newClient() *client { return startIn(0) }

// startIn returns a client whose first renewal and whose path took so long.
func startIn(d time.Duration) *client {
	c := &client{wakeAt: Never, onSweep: func() {}}
	c.Chooser = New(c, rand.New(rand.NewPCG(1, 2)))
	c.Advance(clock.Instant(time.Hour))
	c.SetCrowd(true)
	c.Connected()
	c.Confirmed(lease)
	c.AllowPaths()
	c.pass(d)
	c.Renewed(c.now.Add(-d))
	c.PathOpened(true)
	c.answerIn(time.Millisecond)
	c.asked()
	return c
}

func (c *client) pass(d time.Duration) {
	end := c.now.Add(d)
	for c.wakeAt <= end {
		c.Advance(c.wakeAt)
		c.Check()
	}
	c.Advance(end)
}

// answerIn has an append take so long, during which the door answers nothing else.
func (c *client) answerIn(d time.Duration) {
	sentAt, probes := c.now, c.probes
	c.UsePath()
	c.AwaitOnPath(true)
	c.pass(d)
	c.PathAnswered(c.now)
	c.Answered(sentAt)
	c.PathIsIdle()
	if c.PathHeard(); c.probes > probes {
		c.Probed(wire.Probed{HasLeader: true})
	}
}

// asked returns the packets since it was last called.
func (c *client) asked() (n int) {
	n, c.probes, c.pathProbes, c.openings = c.probes+c.pathProbes+c.openings, 0, 0, 0
	return n
}

func TestSlowAnswersSoonCauseNoPacketAndNoDial(t *testing.T) {
	for _, slow := range []time.Duration{300 * time.Millisecond, time.Second, 2 * time.Second} {
		c := newClient()
		if c.answerIn(slow); c.asked() > fullAllowance {
			t.Errorf("the first answer of %v cost more than the allowance", slow)
		}
		for range 100 {
			c.answerIn(slow)
		}
		if n := c.asked(); n > 0 || c.DialIn(true) == 0 {
			t.Errorf("answers of %v cost %d packets, and a dial waits for %v", slow, n, c.DialIn(true))
		}
	}
}

func TestASilentDoorIsLeftInTimeThoughTheAllowanceIsEmpty(t *testing.T) {
	c := newClient()
	for range 10 {
		c.answerIn(time.Second)
	}
	c.asked()
	c.AwaitOnPath(true)
	if c.pass(lease / 2); c.openings == 0 {
		t.Error("no other door was asked")
	}
	if c.pass(6 * lease); c.asked() > 60 {
		t.Error("it asks more than once a second")
	}
}

func TestPromptAnswersRestoreAQuickFailover(t *testing.T) {
	c := startIn(2 * time.Second)
	c.answerIn(2 * time.Second)
	for range 40 {
		c.pass(time.Second)
		c.answerIn(time.Millisecond)
	}
	c.asked()
	c.AwaitOnPath(true)
	if c.pass(400 * time.Millisecond); c.openings != 1 {
		t.Errorf("%d other doors were asked", c.openings)
	}
}

func TestAnIdleClientOfACrowdProbesLateButLeavesASilentDoorWithinASecond(t *testing.T) {
	c := newClient()
	for range 20 {
		c.pass(lease / 3)
		c.answerIn(time.Millisecond)
	}
	c.UsePath()
	c.AwaitOnPath(true)
	if c.pass(time.Second / 2); c.asked() > 0 {
		t.Error("it has asked within half a second")
	}
	if c.pass(400 * time.Millisecond); c.openings != 1 {
		t.Errorf("%d other doors were asked", c.openings)
	}
}

func TestAQuietClientOfACrowdSavesUpForOnlyOneFault(t *testing.T) {
	c := newClient()
	for range 100 {
		c.pass(lease / 3)
		c.answerIn(time.Millisecond)
	}
	if c.CanResend() || !c.canPay(oneFault) {
		t.Errorf("it has %d left", fullAllowance-c.allowance.spent)
	}
}

func TestAnOutageLeavesAClientWithNoCrowdAbleToDealWithAFault(t *testing.T) {
	c := newClient()
	c.SetCrowd(false)
	c.AwaitOnPath(true)
	for range 10_000 {
		probes := c.pathProbes
		if c.pass(time.Millisecond); c.pathProbes > probes {
			c.PathProbed(wire.Probed{}, true)
			c.PathHeard()
		}
	}
	for probes := c.pathProbes; c.pathProbes == probes; {
		c.pass(time.Millisecond)
	}
	c.PathProbed(wire.Probed{HasLeader: true}, true)
	c.PathIsIdle()
	c.PathHeard()
	c.asked()
	c.AwaitOnPath(true)
	if c.pass(300 * time.Millisecond); c.probes == 0 {
		t.Error("the connection was not asked about a silent path")
	}
}

func TestAnIdleConnectionIsWellAgainOnceItsDoorIs(t *testing.T) {
	c := newClient()
	c.probe()
	c.watchBy(c.now)
	c.pass(0)
	c.Probed(wire.Probed{HasLeader: true, LeaderIsLate: true})
	for range 3 {
		c.pass(5 * stuckAfter)
		c.Probed(wire.Probed{HasLeader: true, LeaderIsLate: true})
	}
	for range 3 {
		c.pass(stuckAfter)
		c.Probed(wire.Probed{HasLeader: true})
	}
	if c.Door() != Well || c.watch.inDoubt() {
		t.Errorf("its verdict is %d", c.Door())
	}
}

func TestAPathThatOneCheckClosesIsNotProbedByTheNext(t *testing.T) {
	c := newClient()
	c.pass(2 * sweepEvery)
	c.AwaitOnPath(true)
	c.set(ofConnection, c.due[ofPath])
	c.onSweep = c.ReplacePath // as what it sends does, after a long pause
	if c.pass(time.Second); c.PathWorks() || c.pathProbes > 0 {
		t.Errorf("the closed path was probed %d times", c.pathProbes)
	}
}
