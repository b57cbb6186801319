package bundler

import "github.com/driftproof/driftproof/internal/net/wire"

// Conn is one connection's appends, by set. Only the goroutine that reads the connection uses it.
type Conn struct {
	// InRounds promises that SendDue follows each Add, once all that has arrived on any connection is read.
	InRounds bool

	bundler *Bundler
	out     *wire.Outbox
	bySet   []*setSender
}

// NewConn returns the Conn of a connection whose acks and credit go to out.
func (s *Bundler) NewConn(out *wire.Outbox) Conn { return Conn{bundler: s, out: out} }

type setSender struct {
	Sender
	part []Tagged // scratch space
}

// Add gives the appends of one frame of the given size to their sets' queues, and acknowledges those that are turned back.
func (c *Conn) Add(appends []Tagged, size int) {
	l := c.bundler.layout.Load()
	for len(c.bySet) < len(l.queues) {
		c.bySet = append(c.bySet, &setSender{Sender: Sender{out: c.out, inRounds: c.InRounds}})
	}
	if len(l.Owners) == 0 {
		c.bySet[0].offer(l.queues[0], appends, size)
		return
	}
	for i := range appends {
		s := c.bySet[l.SetOf(appends[i].Shard)]
		s.part, size = append(s.part, appends[i]), size-len(appends[i].Coded)
	}
	for set, s := range c.bySet {
		if len(s.part) == 0 {
			continue
		}
		share := 1 + size*len(s.part)/len(appends)
		for i := range s.part {
			share += len(s.part[i].Coded)
		}
		s.offer(l.queues[set], s.part, share)
		s.part = s.part[:0]
	}
}

func (s *setSender) offer(l *queue, appends []Tagged, size int) {
	if refused := l.offer(&s.Sender, appends, size); refused != 0 {
		s.out.Extend(wire.TypeAcks, func(b []byte) []byte {
			for i := range appends {
				ack := appends[i].ack()
				ack.Status = refused
				b = ack.AppendTo(b)
			}
			return b
		})
	}
}

// Held reports whether any of the connection's appends await their answer.
func (c *Conn) Held() bool {
	l := c.bundler.layout.Load()
	for set, s := range c.bySet {
		if l.queues[set].holds(&s.Sender) {
			return true
		}
	}
	return false
}
