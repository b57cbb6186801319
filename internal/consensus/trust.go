package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/pb"
)

// trust says whether a server may rely on its disk.
//
// Raft assumes that a disk never goes back. If one does, its server forgets votes and
// acknowledgements, and can help to elect a leader that lacks committed entries. No checksum reveals
// an old disk. So a server starts unsure: it ignores candidates, and marks its replies with its
// nonce so that the leader counts them toward nothing. It is caught up like any follower, and trusts
// its disk again when one of these happens:
//
//  1. Its witness agrees that the disk is current (witness.go).
//  2. It holds a committed entry that the leader proposed after hearing its nonce. A majority took
//     that entry without it, and so no earlier run's vote or acknowledgement can matter any more.
//  3. Nobody leads, and it holds a log as fresh as any member's (census.go).
//  4. An operator vouches.
//
// In all but the first case it then votes only in later terms. That floor is synced, with the
// entries, before the witness is written and before the server counts. Those cases also retire any
// other machine that has been this server (incarnation.go).
type trust struct {
	trusted bool // the witness is kept up to date
	pending bool // the write that makes it trusted is on its way
	// doubt says why the disk was not trusted at the start.
	doubt string
}

// sure reports whether the server votes and counts.
func (c *Core) sure() bool { return c.trust.trusted && !c.repair.abstains }

func (c *Core) doubting() bool { return !c.trust.trusted && !c.trust.pending }

func (c *Core) trustDisk(reason string) {
	c.logger.Info("the disk can be trusted", "because", reason, "term", c.state.Term, "last", c.log.last().index)
	c.state.TermFloor, c.state.FloorIndex, c.state.Lost = c.state.Term, 0, false
	c.trust.pending, c.writer.next.trusts = true, true
}

func (c *Core) becameTrusted() {
	c.trust, c.lineage.lapsed = trust{trusted: true}, false
	c.saveLineage()
	c.election.lostAt, c.election.terms = c.time.age, 0
	c.election.campaignAt = c.time.age + c.turn()
}

// discount is the leader's half of rule 2. It changes an unsure member's reply so that it still
// paces the catching up, but commits nothing and confirms no read.
func (c *Core) discount(m *Message) {
	if p := c.peer(m.From); (p.nonce != m.Nonce || c.lineage.replaced(m.From, m.Roster.Self)) && c.canPropose() && c.admit(m) {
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
func (c *Core) checkNonce(heartbeat *Message) {
	if c.doubting() && heartbeat.Echo == c.nonce && heartbeat.Index <= c.state.Commit && c.entered() {
		c.trustDisk("the others committed an entry without this server, and it holds that entry")
	}
}

// Vouch takes the operator's word that the disk holds all that this server ever acknowledged.
// The server is sure once the next write has finished.
func (c *Core) Vouch() error {
	if c.repair.abstains {
		return pb.Errorf(pb.Code_CODE_INVALID, "server %d is damaged, which no word can mend (%s): start a server that has the data, "+
			"or empty this one's folder, or restore a backup", c.id, c.problem())
	}
	if c.doubting() {
		c.enterByVouch()
		c.trustDisk("an operator vouched for it")
	}
	return nil
}
