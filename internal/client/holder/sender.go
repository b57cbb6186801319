package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The sender decides when an append goes. These are its inputs from the rest of the core.

func (c *Core) initSender() {
	c.window.batches = make([]batch, 1) // batchID 0 stands for none
	c.settling.timer.fire = c.settle
}

// senderMoved follows a change of door.
func (c *Core) senderMoved() {
	for _, f := range c.window.flows {
		f.turnedBack = false
		f.pace.Moved()
	}
}

// senderFrame takes a frame that is about appends, and ignores any other.
func (c *Core) senderFrame(t wire.Type, body []byte) (err error) {
	switch t {
	case wire.TypeAcks:
		c.window.fetchLeases(body)
		for len(body) > 0 {
			var ack wire.Ack
			if ack, body, err = wire.ParseAck(body); err != nil {
				return err
			}
			c.Ack(ack)
		}
	case wire.TypeCredit:
		credit, err := wire.ParseCredit(body)
		if err != nil {
			return err
		}
		f := c.flowTo(uint8(credit.Set)) // it rises only ahead of acks, which make use of it
		if f.pace.Granted(credit, c.now); credit.Pause > 0 {
			c.doors.ToldToSlow()
		}
		c.window.grantedTo, c.window.mark = f, credit.Mark
	case wire.TypeHeld:
		held, err := wire.ParseHeld(body)
		if f := c.window.grantedTo; f != nil {
			f.pace.Held(held)
		}
		return err
	}
	return nil
}

// senderMeasured takes how long the quickest answers take.
func (c *Core) senderMeasured(distance time.Duration) {
	for _, f := range c.window.flows {
		f.pace.Measured(distance)
	}
}

// doorHoldsNothingBefore says that the door has answered or dropped every append that the connection took before then.
func (c *Core) doorHoldsNothingBefore(at clock.Instant) {
	for _, f := range c.window.flows {
		f.passedUpTo = max(f.passedUpTo, at)
	}
}
