package consensus

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Before version 4 a vouch left no trace, so a server that was away may hold another history, in the same terms or in later
// ones. A log that was last written then is guarded in two ways, and a conflict is left to the operator:
//
//  1. Its server ignores each other one until that has shown the same bytes for the last committed entry, or that it has none.
//  2. It gives way to a snapshot, which cannot be compared, only once a majority has applied that far.

const (
	// comparingRound marks the requests and answers of rule 1.
	comparingRound = math.MaxUint64
	compareEvery   = 100 * time.Millisecond
	earlierRemedy  = "If a server has been away since a vouch under an earlier release, keep a copy of its data folder, then empty that and its witness folder, and start it again"
)

type earlierLog struct {
	// last is the last committed entry that has data, or nil if there is nothing to compare.
	last     *raftpb.Entry
	compared map[uint64]comparison
	// commit is that at the start, and zero for a log of a later version.
	commit uint64
	// refused is the server whose snapshot rule 2 last turned down.
	refused   uint64
	refusedAt time.Duration
}

type comparison struct {
	agrees, differs bool
	askAt           time.Duration
}

func (e *earlierLog) open(c *Core, d *Disk) {
	if c.isRetired(earlierLeaders) || len(c.history.chain()) > 0 || c.log.last().term <= foundingTerm {
		return
	}
	e.commit, e.compared = c.state.Commit, map[uint64]comparison{}
	for index := e.commit; index > c.log.base.index && e.last == nil; index-- {
		if read, err := d.load(c.log.entries(index, index+1, 0)); err == nil && len(read[0].Data) > 0 {
			e.last = read[0]
		}
	}
}

// ignores is rule 1. It also takes that rule's messages.
func (e *earlierLog) ignores(c *Core, m *Message) bool {
	known := e.compared[m.From]
	switch {
	case m.Kind == KindWant && m.Round == comparingRound:
		c.supply(m)
	case m.Kind == KindSupply && m.Round == comparingRound:
		if e.last != nil && m.Echo == c.nonce {
			// An entry of another term that is not committed there is one that Raft replaces.
			known.differs = len(m.Entries) > 0 && !bytes.Equal(m.Entries[0].Data, e.last.Data) &&
				(m.Entries[0].GetTerm() == e.last.GetTerm() || m.Commit >= e.last.GetIndex())
			known.agrees = !known.differs
			e.compared[m.From] = known
		}
	case e.last == nil || known.agrees:
		return false
	case c.time.age >= known.askAt:
		known.askAt = c.time.age + compareEvery
		e.compared[m.From] = known
		c.send(Message{Kind: KindWant, To: m.From, Index: e.last.GetIndex() - 1, Hint: e.last.GetIndex(), Echo: c.nonce, Nonce: c.nonce, Round: comparingRound})
	}
	return true
}

// givesWay is rule 2, for a server whose log begins after base.
func (e *earlierLog) givesWay(c *Core, from uint64, base position) bool {
	if e.commit == 0 || c.isRetired(earlierLeaders) || majority(c.members.GetMembers(), func(id uint64) bool {
		other := c.founders.others[id]
		return id == from || other != nil && !base.fresherThan(other.applied)
	}) || c.repair.snapshotDamaged() {
		return true
	}
	e.refused, e.refusedAt = from, c.time.age
	return false
}

// isUntried reports whether the log has yet to take a commit beside the others. Until then a restart must guard it again.
func (e *earlierLog) isUntried(c *Core) bool { return e.commit != 0 && c.state.Commit <= e.commit }

func (e *earlierLog) problem(c *Core) string {
	if c.leader == 0 {
		for _, id := range slices.Sorted(maps.Keys(e.compared)) {
			if e.compared[id].differs {
				return fmt.Sprintf("its entry %d differs from that of server %d. %s", e.last.GetIndex(), id, earlierRemedy)
			}
		}
	}
	if e.refused != 0 && c.time.since(e.refusedAt) < 2*copyLimit && e.isUntried(c) {
		return fmt.Sprintf("server %d has commits that no majority has shown, and that would replace this log. %s. If none has, do that with this server", e.refused, earlierRemedy)
	}
	return ""
}
