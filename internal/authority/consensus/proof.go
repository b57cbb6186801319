package consensus

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/pb"
)

// The freshest log holds every commit only if each majority has a server that still has what it acknowledged.
// Where the disks themselves say otherwise, a recovery does not end.

// lastAcked returns the last entry for which a commit may rest on this server's word. It is zero if the witness is gone.
func (c *Core) lastAcked() position {
	if c.trust.doubting() {
		return c.trust.lastAcked
	}
	return c.log.last()
}

// noteLead tells the witness what this server has committed as the leader, before anyone else can learn of it.
// If the disk is then lost, the later entries of that term need not be waited for. It writes to memory.
func (c *Core) noteLead(commit position) {
	if err := c.keepLead(commit); err != nil {
		c.fail(err)
	}
}

// forgetAcceptedLoss follows a change of epoch. No log need have the entries that this server knew of before a recovery.
func (t *trust) forgetAcceptedLoss(c *Core) {
	if t.floorEpoch.isLeftBy(c.history.chain()) {
		c.state.FloorIndex, t.floorTerm = 0, 0
	}
	if t.witnessed.epoch.isLeftBy(c.history.chain()) {
		t.witnessed, t.lastAcked = extent{}, position{}
	}
}

// missing says why this server's log, which is the freshest, may lack a committed entry, or returns nothing.
func (s *recovery) missing(c *Core, voters []*pb.Member) string {
	for _, m := range voters {
		floor := position{c.state.FloorIndex, c.trust.floorTerm}
		if r := s.reports[m.Id]; m.Id != c.id {
			floor = position{r.Commit, r.Beat}
		}
		if !c.log.includes(floor) {
			return fmt.Sprintf("writes were lost: server %d knows that entry %d was committed, and the freshest log, which ends at %d, lacks it", m.Id, floor.index, c.log.last().index)
		}
	}
	lost := func(id uint64) bool { return id == c.id && c.lost() || s.reports[id].Lost }
	// A change is proposed only once the one before it is committed, so at most two memberships can be in force.
	memberships := append([]*pb.Membership{c.members}, c.log.membershipsAfter(c.settled)...)
	for _, membership := range memberships[max(len(memberships)-2, 0):] {
		if majority(membership.GetMembers(), lost) {
			var ids []uint64
			for _, m := range votersOf(membership.Members) {
				if lost(m.Id) {
					ids = append(ids, m.Id)
				}
			}
			return fmt.Sprintf("writes were lost on %s, so no log may be left that has all that was committed", servers(ids))
		}
		if doubt := s.lostAck(c, membership.GetMembers()); doubt != "" {
			return doubt
		}
	}
	return ""
}

// lostAck says which server has acknowledged an entry that no log has, if that may have been committed. A follower learns
// of a commit only after the client, and a server without a witness cannot show that it never had the entry.
func (s *recovery) lostAck(c *Core, members []*pb.Member) string {
	lastAcked := func(id uint64) position {
		if id == c.id {
			return c.lastAcked()
		}
		return position{s.reports[id].Snapshot, s.reports[id].Hint}
	}
	last := c.log.last()
	mayHaveHad := func(id uint64) bool {
		r, answered := s.reports[id]
		return lastAcked(id).fresherThan(last) || lastAcked(id).term == 0 && (!answered || r.Nonce != 0)
	}
	for _, m := range votersOf(members) {
		if lastAcked(m.Id).fresherThan(last) && majority(members, mayHaveHad) {
			return fmt.Sprintf("writes were lost on server %d, which had acknowledged entry %d. The freshest log ends at %d, "+
				"and too few servers have a witness to show that the entry was not committed", m.Id, lastAcked(m.Id).index, last.index)
		}
	}
	return ""
}

// includes reports whether a committed entry is in the log or its snapshot. The entry's term is zero if it is not known.
func (l *logView) includes(p position) bool {
	if p.term == 0 || p.index < l.base.index {
		return p.index <= l.last().index && p.term <= l.base.term
	}
	return l.holds(p)
}

// regain ends the loss of writes once the log is as fresh again as the witness last saw it. The server is still
// unsure, but its log now stands for all that it acknowledged.
func (t *trust) regain(c *Core) {
	if c.state.Lost && !c.incarnations.superseded && c.writer.synced == c.log.last().index && t.witnessed.isMetBy(&c.log) {
		c.logger.Info("the log again holds all that this server acknowledged", "last", c.writer.synced)
		c.state.Lost = false
	}
}
