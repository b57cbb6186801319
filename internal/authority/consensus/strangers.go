package consensus

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
)

// strangers is what a server knows of those whose history is not its own. It never gives up a commit by itself, since only one
// side's data can stay: the side with a majority goes on, and an operator empties the other's folders.
type strangers struct {
	// ahead is a server that has shown this one's history to have been left: it leads another, or has committed a later
	// epoch that this log does not fit. It is zero if there is none, and while this server has a leader.
	ahead uint64
	// fork is the last entry that the two are known to share, or zero.
	fork uint64
	// rival has the epochs of a server that has gone on without this one's, or is nil.
	rival      *epoch.Chain
	rivalSince time.Duration
}

// turnAway answers a message of another epoch. later says that the sender's descends from this server's.
func (s *strangers) turnAway(c *Core, m *Message, later bool) {
	own, theirs := c.history.chain().ID(), chainOf(m.History)
	if m.Kind == KindHello {
		c.noteAddresses(m.Members)
	}
	if m.Kind != KindRefusal {
		last := c.log.last()
		refusal := Message{Kind: KindRefusal, To: m.From, Beat: theirs.ID(), Index: last.index, LogTerm: last.term, Commit: c.state.Commit, Reject: c.leading()}
		if m.Kind == KindRecovery {
			refusal.Echo, refusal.Round = m.Echo, m.Round
		}
		c.send(refusal)
		return // it may only be late, or its sender about to enter this epoch
	}
	if m.Beat != own || c.leader != 0 {
		return
	}
	s.forget(m.From)
	committed := m.Commit >= theirs.Last().GetIndex()
	if !later && (committed && m.Reject || !c.log.last().fresherThan(m.position())) {
		if s.rival == nil {
			s.rivalSince = c.time.age
		}
		s.rival = &theirs
	}
	switch {
	case committed && (later || m.Reject):
		s.ahead = m.From
		s.fork, _ = theirs.End(own)
	case !later && !m.Reject && m.Echo != 0:
		// It may have been in this epoch before its disk went back, so it counts like an empty one.
		c.recovery.takeReport(c, &Message{Kind: KindReport, From: m.From, Echo: m.Echo, Round: m.Round, Nonce: 1, Lost: true})
	}
}

// forget takes back what a server has shown.
func (s *strangers) forget(id uint64) {
	if id == s.ahead {
		s.ahead, s.fork = 0, 0
	}
}

func (s *strangers) problem(c *Core) string {
	if s.ahead == 0 {
		return ""
	} else if _, ok := c.history.mayLeave(c); ok {
		return fmt.Sprintf("it is about to leave an epoch that server %d has gone on without", s.ahead)
	}
	parted := ""
	if s.fork != 0 {
		parted = fmt.Sprintf(" after entry %d", s.fork)
	}
	return fmt.Sprintf("it holds a history that server %d has left%s, as happens to a server that was away during a vouch: "+
		"keep a copy of its data folder, then empty it and start the server again", s.ahead, parted)
}
