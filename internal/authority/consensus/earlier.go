package consensus

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Before version 4 a vouch left no trace, so a server that was away may hold another history, in the same terms or in later
// ones. A log that was last written then is guarded in three ways, and a conflict is left to the operator:
//
//  1. Its server ignores each other one until that has shown the same bytes from the last committed entry on, or that it has none.
//  2. It gives way to a snapshot, which cannot be compared, only for a leader, and once a majority has applied that far.
//  3. If the two logs meet at a snapshot, and so have no entry to compare, it takes nothing from that server but a later snapshot.
//
// models/earlier.pml checks these rules.

const (
	// comparingRound marks the requests and answers of rule 1.
	comparingRound = math.MaxUint64
	compareEvery   = 100 * time.Millisecond
	earlierRemedy  = "If a server has been away since a vouch under an earlier release, keep a copy of its data folder, then empty that and its witness folder, and start it again"
)

type earlierLog struct {
	// last is the last committed entry that has data. If there is none, it is the log's base with a digest of the snapshot.
	last     *raftpb.Entry
	isDigest bool
	// tail has the entries after the commit, as far as one message carries.
	tail     []*raftpb.Entry
	compared map[uint64]comparison
	// commit is that at the start, and zero for a log of a later version.
	commit uint64
	// refused is the server whose snapshot rule 2 last turned down.
	refused   uint64
	refusedAt time.Duration
}

type comparison struct {
	agrees, differs bool
	meets           bool // as in rule 3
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
	if last := c.log.last().index; last > e.commit {
		e.tail, _ = d.load(c.log.entries(e.commit+1, last+1, appendBytes)) // damaged ones come from a peer
	}
	if e.last == nil && c.log.base.term > foundingTerm { // all histories share the founding
		e.last, e.isDigest = digestOfSnapshot(d, c.log.base), true
	}
}

// digestOfSnapshot returns nil for one that cannot be read, and that a peer's therefore replaces.
func digestOfSnapshot(d *Disk, at position) *raftpb.Entry {
	_, state, err := d.log.ReadSnapshot()
	if err != nil {
		return nil
	}
	defer state.Close()
	digest := sha256.New()
	if _, err := io.Copy(digest, state); err != nil {
		return nil
	}
	return &raftpb.Entry{Index: &at.index, Term: &at.term, Data: digest.Sum(nil)}
}

// ignores is rules 1 and 3. It also takes their messages.
func (e *earlierLog) ignores(c *Core, m *Message) bool {
	known := e.compared[m.From]
	switch {
	case m.Kind == KindWant && m.Round == comparingRound && e.isDigest && e.last != nil && m.Index+1 == e.last.GetIndex():
		c.send(Message{Kind: KindSupply, To: m.From, Echo: m.Echo, Round: m.Round, Term: c.state.Term, Index: m.Index, Reject: true, Matched: m.Index + 1,
			Beat: le.Uint64(e.last.Data)})
	case m.Kind == KindWant && m.Round == comparingRound:
		c.supply(m)
	case m.Kind == KindSupply && m.Round == comparingRound:
		if e.last != nil && m.Echo == c.nonce {
			// An entry of another term that is not committed there is one that Raft replaces.
			known.differs = len(m.Entries) > 0 && !e.isDigest && !bytes.Equal(m.Entries[0].Data, e.last.Data) &&
				(m.Entries[0].GetTerm() == e.last.GetTerm() || m.Commit >= e.last.GetIndex()) || e.tailDiffers(m.Entries)
			known.agrees = !known.differs
			sameSnapshot := e.isDigest && m.Beat == le.Uint64(e.last.Data)
			known.meets = e.isDigest && len(m.Entries) > 0 || m.Reject && m.Matched <= c.log.last().index && !sameSnapshot
			e.compared[m.From] = known
		}
	case known.meets && e.isUntried(c):
		return !disarm(c, m)
	case e.last == nil || known.agrees:
		return false
	case c.time.age >= known.askAt:
		known.askAt = c.time.age + compareEvery
		e.compared[m.From] = known
		c.send(Message{Kind: KindWant, To: m.From, Index: e.last.GetIndex() - 1, Hint: e.commit + uint64(len(e.tail)),
			Echo: c.nonce, Nonce: c.nonce, Round: comparingRound})
	}
	return true
}

// tailDiffers reports whether Raft would take an uncommitted entry for one of these, though it is another.
func (e *earlierLog) tailDiffers(entries []*raftpb.Entry) bool {
	return slices.ContainsFunc(entries, func(theirs *raftpb.Entry) bool {
		i := theirs.GetIndex() - e.commit - 1
		return i < uint64(len(e.tail)) && theirs.GetTerm() == e.tail[i].GetTerm() && !bytes.Equal(theirs.Data, e.tail[i].Data)
	})
}

// disarm makes a message into one that passes on no entry, vote or commit, if it can.
func disarm(c *Core, m *Message) bool {
	switch m.Kind {
	case KindAppend:
		m.Reject, m.Entries, m.Index, m.LogTerm = true, nil, c.log.last().index+1, m.Term
	case KindHeartbeat:
		m.Commit, m.LogTerm = 0, 0
	default:
		return m.Kind == KindHello || m.Kind == KindRecovery || m.Kind == KindReport && m.Echo != 0
	}
	return true
}

func (e *earlierLog) guards(c *Core) bool {
	return e.commit != 0 && !c.isRetired(earlierLeaders) && !c.repair.snapshotDamaged()
}

// givesWay is rule 2, for a server whose log begins after base.
func (e *earlierLog) givesWay(c *Core, from uint64, base position) bool {
	if !e.guards(c) || majority(c.members.GetMembers(), func(id uint64) bool {
		other := c.founders.others[id]
		return id == from || other != nil && other.applied.index >= base.index && other.applied.term >= base.term
	}) {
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
