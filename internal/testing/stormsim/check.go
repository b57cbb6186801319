package stormsim

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// The checker compares what workers send and are told with the bytes that apply counts. A batch's first event begins with its
// tag, which names its grant and its place among that grant's batches. So only the batches that are pending take memory.

const mostViolations = 10

type checker struct {
	violations []string
	grants     []*grant
	streams    []stream // by the shard's id
	checked    uint64   // the last entry
	unpacked   []byte
}

type stream struct {
	last  wire.Seq
	token wire.Token // of the last append
}

type grant struct {
	number int
	worker *worker
	shard  *shard
	id     wire.ShardID
	token  wire.Token
	lease  lease

	pending fifo[batch]
	// These count the batches that have been answered, and those that are in the stream.
	answered, stored uint32
}

type batch struct {
	dueAt  time.Duration
	events int
	seq    wire.Seq // once it is in the stream
}

func (g *grant) tag(place uint32) uint64 { return uint64(g.number)<<32 | uint64(place) }
func (g *grant) nextTag() uint64         { return g.tag(g.answered + uint32(g.pending.len())) }

func (c *checker) violate(format string, args ...any) {
	if len(c.violations) < mostViolations {
		c.violations = append(c.violations, fmt.Sprintf(format, args...))
	}
}

func (c *checker) newGrant(k *worker, s *shard, id wire.ShardID, token wire.Token, l lease) *grant {
	for _, earlier := range s.grants {
		if earlier.token == token {
			c.violate("shard %d was granted twice with token %d", id, token)
		}
	}
	g := &grant{number: len(c.grants), worker: k, shard: s, id: id, token: token, lease: l}
	c.grants = append(c.grants, g)
	return g
}

// checkSoleHolder follows whatever may make a lease held.
func (c *checker) checkSoleHolder(g *grant) {
	for _, other := range g.shard.grants {
		if other != g && other.lease.held() && g.lease.held() {
			c.violate("shard %d is held with tokens %d and %d at once", g.id, other.token, g.token)
		}
	}
}

// checkApplied takes each entry from the first server that applies it.
func (c *checker) checkApplied(index uint64, out *state.Outcome) {
	if index <= c.checked || len(out.Statuses) == 0 {
		return
	}
	var err error
	if c.unpacked, err = out.Bundle.Events(c.unpacked[:0]); err != nil {
		c.violate("entry %d cannot be unpacked: %v", index, err)
		return
	}
	events := c.unpacked
	for i := range out.Bundle.Appends {
		a := &out.Bundle.Appends[i]
		if first, _, _, _ := wire.NextEvent(events); out.Statuses[i] == wire.Stored {
			c.checkStored(a, binary.LittleEndian.Uint64(first))
		}
		events = events[a.Size:]
	}
	c.checked = index
}

func (c *checker) checkStored(a *wire.Append, tag uint64) {
	c.streams = append(c.streams, make([]stream, max(int(a.Shard)+1-len(c.streams), 0))...)
	s, g, place := &c.streams[a.Shard], c.grants[tag>>32], uint32(tag)
	switch {
	case a.Seq != s.last+1:
		c.violate("shard %d has number %d after %d", a.Shard, a.Seq, s.last)
	case a.Token < s.token:
		c.violate("shard %d has an append with token %d after one with %d", a.Shard, a.Token, s.token)
	case a.Shard != g.id || a.Token != g.token:
		c.violate("shard %d has, with token %d, a batch that was sent to shard %d with token %d", a.Shard, a.Token, g.id, g.token)
	case place != g.stored:
		c.violate("shard %d has batch %d of token %d in the place of batch %d", a.Shard, place, a.Token, g.stored)
	case place < g.answered:
		c.violate("shard %d has batch %d of token %d, which was said not to be stored", a.Shard, place, a.Token)
	case g.pending.all()[place-g.answered].events != int(a.Count):
		c.violate("shard %d has only %d events of batch %d of token %d", a.Shard, a.Count, place, a.Token)
	default:
		g.pending.all()[place-g.answered].seq = a.Seq
		g.stored++
	}
	s.last, s.token = a.Seq+wire.Seq(a.Count)-1, a.Token
}

// checkAnswer returns the batch that is answered, unless a promise is broken.
func (c *checker) checkAnswer(g *grant, tag uint64, seq wire.Seq, stored bool) (_ batch, ok bool) {
	if g.pending.len() == 0 || tag != g.tag(g.answered) {
		c.violate("batch %d of shard %d was answered in the place of batch %d", uint32(tag), g.id, g.answered)
		return batch{}, false
	}
	b := g.pending.pop()
	g.answered++
	if ok = stored && b.seq == seq || !stored && b.seq == 0; !ok {
		c.violate("batch %d of shard %d was answered with number %d and stored=%t, and the stream has it at %d", uint32(tag), g.id, seq, stored, b.seq)
	}
	return b, ok
}
