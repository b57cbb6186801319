package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/driftproof/driftproof/internal/pb"
)

const rereadAfter = 200 * time.Millisecond

// ReadResult answers every round up to Round that was still open.
type ReadResult struct {
	Round uint64
	// Index is at least the index of every entry that was committed before those rounds began.
	Index uint64
	Err   error
}

// reads keeps one round of ReadIndex under way, while the next collects those who come meanwhile. If the leader is far
// away, a round begins at each tick.
type reads struct {
	done, asked, wanted uint64 // rounds; done <= asked <= wanted
	askedAt             time.Duration
}

// Read asks for an index at which a read is linearizable, and returns the round that will give it.
func (c *Core) Read() (round uint64) {
	c.reads.wanted = c.reads.asked + 1
	return c.reads.wanted
}

func (r *reads) start(c *Core) {
	switch {
	case r.wanted == r.done:
	case !c.sure() || c.leader == 0:
		r.asked = r.wanted
		r.end(c, ReadResult{Round: r.wanted, Err: c.unreadable()})
	case c.leading() && !c.committedInTerm():
	case r.asked == r.done, r.wanted > r.asked && c.time.since(r.askedAt) >= TickEvery,
		c.time.since(r.askedAt) >= rereadAfter: // Raft drops requests without a word
		r.asked, r.askedAt = r.wanted, c.time.age
		c.raft.ReadIndex(readContext(c.nonce, r.asked))
		c.drain()
	}
}

// committedInTerm reports whether a leader's commit index is up to date. Raft waits for that by
// itself only if there are other voters.
func (c *Core) committedInTerm() bool { return c.log.term(c.state.Commit) == c.state.Term }

// serveRead needs no heartbeats if the leader and the asker are a majority. Both have been in this term since the read
// began, so no later leader had been elected by then.
func (c *Core) serveRead(m *Message) {
	c.rounds.tell(c) // the asker will wait until it has applied the commit
	switch pair := func(id uint64) bool { return id == c.id || id == m.From }; {
	case !c.leading():
	case c.committedInTerm() && m.LogTerm == c.state.Term && m.Nonce == 0 && majority(c.members.GetMembers(), pair):
		c.send(Message{Kind: KindReadReply, To: m.From, Term: c.state.Term, Index: c.state.Commit, Echo: m.Echo, Round: m.Round})
	case c.committedInTerm() || len(c.conf.Voters) > 1:
		c.step(m.toRaft())
	}
}

func (r *reads) finish(c *Core, state raft.ReadState) {
	nonce, round := splitReadContext(state.RequestCtx)
	switch {
	case nonce != c.nonce || round <= r.done || round > r.asked:
	case state.Index > c.writer.synced && c.writer.stuck(c): // the reader would wait for this disk
		r.end(c, ReadResult{Round: round, Err: c.unreadable()})
	default:
		r.end(c, ReadResult{Round: round, Index: state.Index})
	}
}

func (r *reads) end(c *Core, result ReadResult) {
	r.done = result.Round
	c.out.Reads = append(c.out.Reads, result)
}

func (c *Core) unreadable() error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "server %d cannot answer now: %s", c.id, c.problem())
}
