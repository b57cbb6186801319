package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	repairPause = 20 * time.Millisecond
	repairLimit = 300 * time.Millisecond // for a peer to answer, before the next is asked
)

// repair repairs the log and the snapshot from peers, with or without a leader.
//
// The log knows the term of a damaged entry, and an index and a term identify it. So Raft goes on as
// if nothing were missing, and any server that has the entry can supply it. If that server has
// compacted it, its snapshot takes the entry's place.
type repair struct {
	damage []wal.Damage // the snapshot's first, then by index
	// abstains keeps a server unsure until it is whole, if it started damaged or its tail was damaged.
	abstains bool
	asked    uint64
	askAt    time.Duration
	// lacking holds the servers that have said, since there was last a leader, that they do not have
	// the first damaged entry. The value is true for one that has lost writes, and so may have had it.
	lacking map[uint64]bool
	// alsoDamaged holds those that have said that their copy of it is damaged too. The value is true for one that knows it to be committed.
	alsoDamaged map[uint64]bool
	// marks has those on which the latest words in lacking rest.
	marks map[uint64]*pb.Recovery
	// stranded is a damaged entry behind the snapshot that the application needs, and that a peer's log begins after, or zero.
	stranded uint64
	// kept is the entry before those to be dropped, or nil. It is read first, since it may be damaged too.
	kept *raftpb.Entry
}

// Damaged tells the Core what Disk.Damage returns. Call it when Load or OpenSnapshot has failed.
func (c *Core) Damaged(damage []wal.Damage) {
	r := &c.repair
	if slices.Equal(damage, r.damage) {
		return
	}
	switch {
	case len(damage) == 0:
		c.logger.Info("all damage is repaired")
	case len(r.damage) == 0:
		c.logger.Error("found damage on the disk", "err", &damage[0])
	}
	clear(r.lacking)
	clear(r.alsoDamaged)
	r.damage, r.askAt, r.stranded = damage, c.time.age, 0
	r.abstains = r.abstains && r.blocksApply(c) || c.repair.tailDamaged(c)
}

// blocksApply reports whether the state cannot be made without something that is damaged.
func (r *repair) blocksApply(c *Core) bool {
	return slices.ContainsFunc(r.damage, func(d wal.Damage) bool { return d.Snapshot || d.Last > c.snapshot.index })
}

// next returns the damage to repair first. Entries that the snapshot covers come last, and only if the application
// still needs them. Otherwise compact drops them.
func (r *repair) next(c *Core) (d wal.Damage, ok bool) {
	for _, after := range [...]uint64{c.snapshot.index, c.proposer.NeededAfter()} {
		if i := slices.IndexFunc(r.damage, func(d wal.Damage) bool { return d.Snapshot || d.Last > after }); i >= 0 {
			d = r.damage[i]
			d.First = max(d.First, after+1)
			return d, true
		}
	}
	return d, false
}

func (r *repair) snapshotDamaged() bool { return len(r.damage) > 0 && r.damage[0].Snapshot }

// tailDamaged reports whether an entry that is not known to be committed is damaged. No other server
// may have it. This one then could commit nothing more as leader, nor bring a successor up to date.
func (r *repair) tailDamaged(c *Core) bool {
	return slices.ContainsFunc(r.damage, func(d wal.Damage) bool { return !d.Snapshot && d.Last > c.state.Commit })
}

// readableAfter returns how far the entries after an index can be read without meeting damage.
func (r *repair) readableAfter(c *Core, index uint64) uint64 {
	last := c.log.last().index
	for _, d := range r.damage {
		if !d.Snapshot && d.Last > index {
			return min(last, max(index, d.First-1))
		}
	}
	return last
}

// unmatched reports whether the first damaged entry is not known to be committed, and every other
// voter says that it does not have it. It can then never be repaired. If enough of them have lost
// writes to have committed it with this server, it also returns those.
func (r *repair) unmatched(c *Core) (ok bool, lostWrites []*pb.Member) {
	if d, _ := r.next(c); !r.abstains || c.members == nil || d.Snapshot || d.First <= c.state.Commit || d.First > c.log.last().index {
		return false, nil
	}
	for _, membership := range append([]*pb.Membership{c.members}, c.log.membershipsAfter(c.settled)...) {
		var lost []*pb.Member
		for _, m := range votersOf(membership.Members) {
			if hasLost, lacks := r.lacking[m.Id]; hasLost {
				lost = append(lost, m)
			} else if !lacks && m.Id != c.id {
				return false, nil
			}
		}
		if majority(membership.Members, func(id uint64) bool { return id == c.id || r.lacking[id] }) {
			if len(lost) == 0 { // this server is a majority by itself
				return false, nil
			}
			lostWrites = union(lostWrites, lost)
		}
	}
	return true, lostWrites
}

// orphaned reports whether the first damaged entry is one that no majority ever had. It was then
// not committed, and no leader counts on it.
func (r *repair) orphaned(c *Core) bool {
	ok, lostWrites := r.unmatched(c)
	return ok && len(lostWrites) == 0
}

// mayGiveUp reports whether a vouch may drop the first damaged entry and all later ones: every server that answers has
// failed to supply it, and none knows it to be committed. A power cut leaves such an entry if it tears a sector.
func (r *repair) mayGiveUp(c *Core) bool {
	if d, ok := r.next(c); !ok || c.leader != 0 || d.Snapshot || d.First <= c.state.Commit || d.First > c.log.last().index {
		return false
	}
	return !slices.ContainsFunc(c.suppliers(), func(m *pb.Member) bool {
		_, lacks := r.lacking[m.Id]
		committed, damaged := r.alsoDamaged[m.Id]
		return committed || m.Id != c.id && c.present(m.Id) && !lacks && !damaged
	})
}

// giveUp drops those entries. The disk has then lost writes, so if the server stops before the vouch has ended, it needs another.
func (r *repair) giveUp(c *Core) {
	d, _ := r.next(c)
	if last := c.log.last().index; r.mayGiveUp(c) && r.shorten(c, d.First-1) {
		c.logger.Warn("dropping damaged entries, since an operator has vouched", "first", d.First, "last", last)
		c.state.Lost = true
	}
}

// shorten ends the log after an index that is not below the commit, and reports whether it has. Otherwise it must be called
// again, since it needs an idle disk and must first read that entry.
func (r *repair) shorten(c *Core, keep uint64) bool {
	switch {
	case !c.writer.idle(c):
		return false
	case keep == c.log.last().index:
		return true
	case keep != c.log.base.index && (r.kept.GetIndex() != keep || !c.log.holds(position{keep, r.kept.GetTerm()})):
		c.writer.next.read = c.log.entries(keep, keep+1, 0)
		return false
	}
	c.writer.unsync(keep)
	c.log.truncate(keep)
	if keep > c.log.base.index { // an entry that is written again becomes the last
		c.writer.next.entries, r.kept = []*raftpb.Entry{r.kept}, nil
	} else {
		c.writer.next.reset = c.log.base
	}
	c.role = raft.StateFollower
	if err := c.startRaft(); err != nil { // Raft has no way to shorten its own log
		c.fail(err)
	}
	return true
}

func (r *repair) tick(c *Core) {
	if c.leader != 0 {
		clear(r.lacking)
		clear(r.alsoDamaged)
		clear(r.marks)
	}
	var vouched *pb.Recovery
	for id, mark := range r.marks { // a merge does not depend on the order
		if mark != nil && c.time.since(c.peer(id).heardAt) >= markLapses {
			r.lacking[id], r.marks[id] = true, nil
		}
		vouched = epoch.Merge(vouched, r.marks[id])
	}
	r.abstains = r.abstains && r.blocksApply(c) // a new snapshot may cover the damage
	d, ok := r.next(c)
	if !ok || c.time.age < r.askAt || c.snapshot.busy {
		return
	}
	if r.orphaned(c) && c.writer.idle(c) {
		if last := c.log.last().index; r.shorten(c, d.First-1) {
			c.logger.Warn("dropping damaged entries that were never committed", "first", d.First, "last", last)
			c.history.markDropped(c, vouched)
		}
		return
	}
	if r.asked = c.supplierAfter(r.asked); r.asked == 0 {
		return
	}
	r.askAt = c.time.age + repairLimit
	if d.Snapshot {
		c.snapshot.startFetch(c, r.asked, c.log.base.index)
	} else {
		c.send(Message{Kind: KindWant, To: r.asked, Index: d.First - 1, Hint: d.Last, Echo: c.nonce, Reject: c.leader == 0})
	}
}

// suppliers includes former members: one of them may hold the only other copy of what it helped to commit.
func (c *Core) suppliers() []*pb.Member {
	all := c.seeds
	for _, m := range c.log.memberships {
		all = union(all, m.Members)
	}
	return all
}

// supplierAfter returns the other servers in turn, or zero if there is none.
func (c *Core) supplierAfter(id uint64) (next uint64) {
	for _, m := range slices.Backward(c.suppliers()) {
		if m.Id != c.id && (m.Id > id || next <= id) {
			next = m.Id
		}
	}
	return next
}

// supply answers a server that repairs its log or copies ours.
func (c *Core) supply(want *Message) {
	m := Message{
		Kind: KindSupply, To: want.From, Echo: want.Echo, Round: want.Round, Term: c.state.Term, Commit: c.state.Commit,
		Index: want.Index, LogTerm: c.log.term(want.Index), Hint: c.log.term(want.Index + 1), Reject: want.Index < c.log.base.index,
	}
	if m.Reject {
		m.Matched, m.LogTerm = c.log.base.index, c.log.base.term
	} else if m.Hint != 0 {
		m.Entries = c.log.entries(m.Index+1, min(want.Hint, c.repair.readableAfter(c, m.Index))+1, appendBytes)
	}
	c.send(m)
}

func (r *repair) takeSupply(c *Core, m *Message) {
	d, ok := r.next(c)
	switch {
	case m.Echo != c.nonce:
		return
	case m.Round != 0:
		c.recovery.takeCopy(c, m)
		return
	case !ok || d.Snapshot || d.First != m.Index+1:
		return
	}
	r.askAt = c.time.age + repairPause
	switch same := c.log.holds(position{m.Index + 1, m.Hint}); {
	case m.Reject && d.First <= c.snapshot.index: // another snapshot would not help
		r.askAt, r.stranded = c.time.age+repairLimit, min(d.Last, c.snapshot.index)
	case m.Reject:
		c.snapshot.startFetch(c, m.From, m.Index+1)
	case same && len(m.Entries) > 0:
		c.writer.next.repairs = slices.DeleteFunc(slices.Clone(m.Entries), func(e *raftpb.Entry) bool {
			return !c.log.holds(position{e.GetIndex(), e.GetTerm()})
		})
		r.asked, r.askAt = m.From-1, c.time.age+repairLimit // the same peer again, once this is written
	case same:
		r.alsoDamaged[m.From] = m.Commit > m.Index
	default:
		r.lacking[m.From], r.marks[m.From] = m.Lost, m.History.GetVouched()
	}
}
