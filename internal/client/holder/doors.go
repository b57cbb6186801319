package holder

import (
	"github.com/driftproof/driftproof/internal/client/chooser"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// This file joins the chooser of doors to the sessions and the sender.

// Doors returns the chooser, for the host to tell it of a standby and to ask it about doors. Core.Advance advances it.
func (c *Core) Doors() *chooser.Chooser { return &c.doors }

// doorHost implements chooser.Host.
type doorHost struct{ *Core }

func (h doorHost) WakeAt(at clock.Instant) {
	if at == chooser.Never {
		h.stop(&h.doorTimer)
	} else {
		h.set(&h.doorTimer, at)
	}
}

func (h doorHost) Traffic() chooser.Traffic {
	return chooser.Traffic{Appends: h.onConnection(), Publishes: h.calls.publishing, OverdueCalls: h.calls.overdue}
}

func (h doorHost) Probe()                     { h.host.SendProbe() }
func (h doorHost) ProbePath()                 { h.path.loss.probe = h.path.host.ProbePath() }
func (h doorHost) Unreachable() bool          { return h.host.Unreachable() }
func (h doorHost) OpenPath(own bool, try int) { h.path.host.OpenPath(own, try) }
func (h doorHost) Sweep()                     { h.sweepForgotten() }

// ClosePath sends nothing by itself, since the core may be in the middle of choosing a way for what it would send.
func (h doorHost) ClosePath() {
	h.path.host.ClosePaths()
	h.set(&h.path.closed, h.now)
}

// onConnection returns the bytes of the appends that await an answer there.
func (c *Core) onConnection() int { return c.window.inFlight - c.path.bytes }

// probed takes the answer to a probe on the connection.
func (c *Core) probed(answer wire.Probed) {
	if answer.Receiving && answer.HasLeader {
		c.window.storingAt = c.now
	} else if !answer.Receiving && !answer.HoldsAppends {
		c.doorHoldsNothingBefore(c.doors.ProbedAt())
	}
	c.doors.Probed(answer)
}

// noteAck takes every ack, before the sender acts on it. A door that is cut off refuses appends by itself.
func (c *Core) noteAck(ack wire.Ack) {
	switch {
	case ack.Status == wire.Busy || ack.Status == wire.SetStopped:
	case wire.WindowSlotOf(ack.Tag) != 0:
		c.doors.PathAnswered(c.now)
	default:
		if c.doors.AppendAnswered(ack.Status != wire.DiskFull); ack.Status == wire.Stored {
			c.window.storingAt = c.now
		}
	}
}

// endWaitIfIdle follows every ack.
func (c *Core) endWaitIfIdle() {
	if c.onConnection() == 0 && c.calls.overdue == 0 {
		c.doors.ConnectionIsIdle()
	}
	c.path.stranded = c.path.stranded && len(c.window.waiting) > 0
}

// CanWait reports whether datagrams carry all that is pending, and quickly enough, so that a new connection is not urgent.
// A crowd also keeps its connections until a path has shown that another door is better.
func (c *Core) CanWait() bool {
	searches := c.connected && c.doors.InCrowd() && !c.doors.HasLeftConnection()
	return c.doors.PathsSuffice() && (searches || c.now >= c.path.busyUntil && !c.NeedsConnection())
}

// AwaitsFirstSession reports whether the client's only session has yet to be opened.
func (c *Core) AwaitsFirstSession() bool {
	return len(c.sessions) == 1 && c.sessions[0].phase == opening
}

// NeedsConnection reports whether anything is waiting that no path can carry.
func (c *Core) NeedsConnection() bool {
	if c.path.stranded || c.onConnection() > 0 || c.hasManySessions() {
		return true
	}
	for _, call := range c.calls.byID {
		if call.needsConnection() {
			return true
		}
	}
	return false
}
