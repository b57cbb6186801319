package dial

import (
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A Try is what a Finder notes of one dial. Finder.Dial joins it to a socket, and a simulation to a model of one.
type Try struct {
	finder *Finder
	step   Step
	began  clock.Instant
	how    outcome
}

// Begin begins the dial of a step. End must follow.
func (f *Finder) Begin(step Step) *Try {
	return &Try{finder: f, step: step, began: f.config.Clock.Now(), how: unreached}
}

// Connected says whether a dial that has reached its door should go on to the handshake.
func (t *Try) Connected(trip time.Duration, cancelled bool) bool {
	t.finder.locked(func(now clock.Instant) {
		if t.how = abandoned; !cancelled && t.finder.plan.connected(t.step, trip, now) {
			t.how = rejected
		}
	})
	return t.how == rejected
}

// End takes the connection, or why there is none. It returns the error of Finder.Dial.
func (t *Try) End(conn *Conn, err error, cancelled bool) (refusal error) {
	f := t.finder
	if err == nil {
		t.how = welcomed
	} else if t.step.standby && pb.IsDoorFull(err) {
		t.how = noRoom
	}
	tells := !cancelled && t.how != abandoned
	f.locked(func(now clock.Instant) {
		if f.plan.ended(t.step, t.how, now.Sub(t.began), now); tells {
			refusal = f.judge(attempt{t.step.Dial, conn, err, t.began}, now)
		}
	})
	if tells {
		f.noteAttempt(t.step.Dial, err)
	}
	return refusal
}

func (f *Finder) noteWelcome(c *Conn, began clock.Instant) {
	f.locked(func(now clock.Instant) {
		c.Handshake, f.doubtsMTU, f.plan.spared = now.Sub(began), false, c.welcome.Spared
		f.plan.update(c.Addr, func(h *history) { h.name = c.welcome.Self })
		f.plan.ejectIfSlow(c, now)
	})
}

// Simulated returns a connection that a model of a door has welcomed. It has no socket, so nothing can be sent on it or read.
func (f *Finder) Simulated(addr string, w *pb.Welcome, began clock.Instant, trip time.Duration) *Conn {
	c := &Conn{Addr: addr, welcome: w}
	f.noteTrip(addr, trip)
	f.noteWelcome(c, began)
	return c
}

// ForStandby reports whether the step's connection is meant to stay idle.
func (s Step) ForStandby() bool { return s.standby }
