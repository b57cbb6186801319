package consensus

import "github.com/driftproof/driftproof/internal/sys/clock"

// Outdated reports whether the server knows that its state may lack what the cluster counted on every member to have.
// It should then answer for nothing by itself.
func (n *Node) Outdated() (outdated bool) {
	return !n.run(func(clock.Instant) { outdated = n.core.outdated() }) || outdated
}

func (c *Core) outdated() bool {
	if c.isRetired(c.id) && c.members.GetIndex() <= c.incarnations.of(removalOf(c.id)).Serial {
		return true // a later membership may have added it again, under an earlier release
	}
	return c.strangers.ahead != 0 || (c.lost() || c.applier.applied < c.state.FloorIndex) && !c.recovery.knowsBest(c)
}

// knowsBest reports whether a majority answers, and none of it has a fresher log and is fit to use that. If all have
// lost writes, one of them must still tell an operator so, and take a vouch.
func (s *recovery) knowsBest(c *Core) bool {
	for id, end := range s.vouch.ends {
		if c.speaks(id) && !c.peer(id).unfit && end.fresherThan(c.log.last()) {
			return false
		}
	}
	return majority(c.members.GetMembers(), func(id uint64) bool {
		_, reported := s.vouch.ends[id]
		return id == c.id || reported && c.speaks(id)
	})
}

// tellRemoved sends the roster to a server that has yet to hear of its own removal, and that nobody would answer.
func (c *Core) tellRemoved(m *Message) {
	if (m.Kind == KindPreVote || m.Kind == KindReport) && c.isRetired(m.From) && m.Roster.of(removalOf(m.From)).Serial == 0 {
		c.send(Message{Kind: KindHello, To: m.From})
	}
}

// WasMember reports whether a leader knows that a server is or has been a member.
func (n *Node) WasMember(id uint64) (was bool, _ error) {
	if !n.run(func(clock.Instant) { was = n.core.wasMember(id) }) {
		return false, errStopped
	}
	return was, nil
}

func (c *Core) wasMember(id uint64) bool {
	c.recovery.noteRemovals(c)
	for _, m := range c.log.memberships {
		if find(m.Members, id) != nil {
			return true
		}
	}
	return id != noServer && id < dummyID && (c.isRetired(id) || c.incarnations.of(id).Name != 0)
}
