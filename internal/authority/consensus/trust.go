package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// trust says whether a server may rely on its disk.
//
// Raft assumes that a disk never goes back. If one does, its server forgets votes and
// acknowledgements, and can help to elect a leader that lacks committed entries. No checksum reveals
// an old disk. So a server starts unsure: it ignores candidates, and marks its replies with its
// nonce so that the leader counts them toward nothing. It is caught up like any follower, and trusts
// its disk again when one of these happens:
//
//  1. Its witness agrees that the disk is current (verdict.go).
//  2. It holds a committed entry that the leader proposed after hearing its nonce. A majority took
//     that entry without it, and so no earlier run's vote or acknowledgement can matter any more.
//  3. Nobody leads, and it holds a log as fresh as any member's (recovery.go).
//  4. An operator vouches, and it holds a log as fresh as any that it has heard of (vouch.go). That leads to a new epoch (history.go).
//
// In all but the first case it then votes only in later terms. That floor is synced, with the
// entries, before the witness is written and before the server counts. Those cases also retire any
// other machine that has been this server (incarnation.go).
type trust struct {
	trusted bool // the witness is kept up to date
	pending bool // the write that makes it trusted is on its way
	// doubt says why the disk was not trusted at the start.
	doubt string
	// unrecorded says that nothing could show an old disk, which therefore counts as one. That is not saved, since the record may return.
	unrecorded bool
	// witnessed is how far the log had come by the witness's word, if the disk does not agree with that.
	witnessed extent
	// lastAcked is the last entry for which a commit may rest on this server's word, by the witness, or zero.
	lastAcked position
	// floorTerm is the term of the state's FloorIndex, or zero if that is not known.
	floorTerm  uint64
	floorEpoch loggedIn
}

// sure reports whether the server votes and counts.
func (c *Core) sure() bool { return c.trust.trusted && !c.repair.abstains }

// lost reports whether the log may lack writes that this server has acknowledged.
func (c *Core) lost() bool { return c.state.Lost || c.trust.unrecorded }

func (t *trust) doubting() bool { return !t.trusted && !t.pending }

func (t *trust) begin(c *Core, reason string) {
	c.logger.Info("the disk can be trusted", "because", reason, "term", c.state.Term, "last", c.log.last().index)
	c.state.TermFloor, c.state.FloorIndex, c.state.Lost = c.state.Term, 0, false
	t.pending, t.unrecorded, t.floorTerm, c.writer.next.trusts = true, false, 0, true
	c.noteLead(position{}) // it may be of another history
}

func (t *trust) finish(c *Core) {
	*t = trust{trusted: true}
	c.election.lostAt, c.election.attempts = c.time.age, 0
	c.election.campaignAt = c.time.age + c.election.turn(c)
}

// distrust makes a running server as unsure as one that has just started.
func (c *Core) distrust(doubt string) {
	c.trust, c.writer.next.trusts = trust{doubt: doubt}, false
	if job := c.writer.current; job != nil {
		job.trusts = false
	}
	c.nonce = c.rand.Uint64() | 1 // no earlier answer may make it sure
	c.recovery = newRecovery()
	if c.role != raft.StateFollower {
		c.adoptTerm(c.state.Term + 1)
	}
}

// discount is the leader's half of rule 2. It changes an unsure member's reply so that it still
// paces the catching up, but commits nothing and confirms no read.
func (c *Core) discount(m *Message) {
	if p := c.peer(m.From); (p.nonce != m.Nonce || c.incarnations.replaced(m.From, m.Roster.Self)) && c.canPropose() && c.incarnations.admit(c, m) {
		c.forgetProgress(m.From)
		c.proposeEntries(&raftpb.Entry{})
		p.nonce, p.nonceIndex = m.Nonce, c.log.last().index
	}
	m.Round = 0
	if !m.Reject {
		m.Index = min(m.Index, c.state.Commit)
	}
}

// checkNonce is the follower's half of rule 2.
func (t *trust) checkNonce(c *Core, heartbeat *Message) {
	if t.doubting() && heartbeat.Echo == c.nonce && heartbeat.Index <= c.state.Commit && c.incarnations.entered(c) {
		t.begin(c, "the others committed an entry without this server, and it holds that entry")
	}
}
