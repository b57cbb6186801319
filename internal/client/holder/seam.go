package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The sender tells the chooser of doors only what is in this file. It also asks path.go which way an append goes.

// beginWait follows the sending of an append while no other was in flight.
func (c *Core) beginWait() {
	c.window.movedAt = c.now
	c.watchBy(c.now.Add(overdueAfter))
}

// noteAck takes every ack, before the sender acts on it.
func (c *Core) noteAck(ack wire.Ack) {
	w, slot := &c.window, wire.WindowSlotOf(ack.Tag)
	// A door that is cut off refuses by itself. And answers on the path must not hide that the connection has stalled.
	if ack.Status != wire.Busy && ack.Status != wire.SetStopped && (slot == 0 || w.inFlight == c.path.bytes && c.calls.overdue == 0) {
		w.movedAt, c.watch.progressAt = c.now, c.now
		if c.watch.unsound > 0 && ack.Status != wire.DiskFull && (slot == 0 || c.path.own) {
			c.led()
		}
	}
}

// noteAnswer takes the answer to a batch's latest copy, and how much longer than the quickest it took.
func (c *Core) noteAnswer(b *batch, queued time.Duration) {
	c.delay.answered(b.sentAt, c.now)
	c.path.loss.roundTrip = min(c.path.loss.roundTrip, c.now.Sub(b.sentAt))
	c.noteQueue(queued, b.sentAt)
}

// noteStored follows an ack which says that a batch is stored.
func (c *Core) noteStored(slot wire.WindowSlot) {
	if slot == 0 || !c.awaitsConnection() {
		c.window.storingAt = c.now
	}
}

// endWaitIfIdle spares a client whose appends are answered in time from any wake-up.
func (c *Core) endWaitIfIdle() {
	if c.window.inFlight == 0 && c.calls.overdue == 0 && !c.watch.inDoubt() {
		c.resetWatch()
	}
}

func (c *Core) inCrowd() bool { return c.overload.inCrowd }

// servedAt returns when the service behind the door last answered anything.
func (c *Core) servedAt() clock.Instant { return c.watch.progressAt }
