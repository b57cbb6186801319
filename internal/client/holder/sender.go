package holder

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The sender decides when an append goes. These are its inputs from the rest of the core, and seam.go has its outputs.

func (c *Core) initSender() {
	c.window.batches = make([]batch, 1) // batchID 0 stands for none
	c.settling.timer.fire, c.window.nextPacket.fire = c.settle, c.sendReady
}

// senderMoved follows a change of door.
func (c *Core) senderMoved() {
	c.window.pacing = pacing{}
	c.stop(&c.window.nextPacket)
	for _, f := range c.window.flows {
		f.newDoor()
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
		f.credit, c.window.mark = credit.Bytes, credit.Mark
	case wire.TypeHeld:
		p := &c.window.pacing
		if p.held, err = wire.ParseHeld(body); err != nil {
			return err
		}
		p.told = true
	}
	return nil
}

// senderLost says that datagrams keep being lost.
func (c *Core) senderLost() { c.window.pacing.lost = true }

// senderTrip takes the time that a renewal took.
func (c *Core) senderTrip(took time.Duration) { c.window.pacing.noteTrip(took) }

func (c *Core) quickestTrip() time.Duration {
	return min(c.window.pacing.quickest[0], c.window.pacing.quickest[1])
}

func (c *Core) isPaced() bool { return c.window.pacing.spacing > 0 }

// doorHoldsNothingBefore says that the door has answered or dropped every append that the connection took before then.
func (c *Core) doorHoldsNothingBefore(at clock.Instant) {
	for _, f := range c.window.flows {
		f.passedUpTo = max(f.passedUpTo, at)
	}
}
