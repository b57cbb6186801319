package bundler

import (
	"sync"

	"github.com/driftproof/driftproof/internal/net/wire"
)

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
	part *Scratch // during Add
}

// Scratch holds appends while a frame is handled. Connections share these, since each may have a large frame once.
type Scratch []Tagged

var scratches = sync.Pool{New: func() any { return new(Scratch) }}

// NewScratch returns an empty Scratch.
func NewScratch() *Scratch { return scratches.Get().(*Scratch) }

// Free ends the use of a Scratch.
func (s *Scratch) Free() {
	clear(*s) // they point into the frame
	*s = (*s)[:0]
	scratches.Put(s)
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
		if s.part == nil {
			s.part = NewScratch()
		}
		*s.part, size = append(*s.part, appends[i]), size-len(appends[i].Coded)
	}
	for set, s := range c.bySet {
		if s.part == nil {
			continue
		}
		part := *s.part
		share := 1 + size*len(part)/len(appends)
		for i := range part {
			share += len(part[i].Coded)
		}
		s.offer(l.queues[set], part, share)
		s.part.Free()
		s.part = nil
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
