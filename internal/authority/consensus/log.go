package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// position identifies an entry, and with it the whole log up to there.
type position struct{ index, term uint64 }

func (p position) fresherThan(q position) bool {
	return p.term > q.term || p.term == q.term && p.index > q.index
}

// logView is what the Core knows of its log: the identity and size of every entry, synced or not,
// and the data of the newest. It is also Raft's Storage.
//
// Raft reads its Storage inside the loop and panics if that fails. So for an entry whose data is
// only on disk, it gets a placeholder of the right size, and whoever sends or applies the entry
// reads it later, outside the loop (Disk.Load). A slow, distant or damaged log thus stalls nobody.
type logView struct {
	base    position // the entry before the first
	baseEnd uint64
	items   []logEntry
	cold    uint64 // the entries through this index have no data in memory; at least base.index
	// memberships is sorted by index. Only the first may be at or before base.
	memberships []*pb.Membership
}

type logEntry struct {
	term  uint64
	end   uint64 // the weight of the log up to and including this entry
	entry *raftpb.Entry
}

// entryOverhead is added to an entry's bytes to give its weight, so that many tiny ones count too.
const entryOverhead = 64

// unread backs the data of all placeholders. It is never touched, and so takes no memory.
var unread [wire.MaxFrame]byte

func isPlaceholder(e *raftpb.Entry) bool { return len(e.Data) > 0 && &e.Data[0] == &unread[0] }

func newEntry(index, term uint64, typ raftpb.EntryType, data []byte) *raftpb.Entry {
	f := &struct { // one allocation for the entry and all that it points to
		raftpb.Entry
		index, term uint64
		typ         raftpb.EntryType
	}{index: index, term: term, typ: typ}
	f.Index, f.Term, f.Type, f.Data = &f.index, &f.term, &f.typ, data
	return &f.Entry
}

func (l *logView) logEntry(index uint64) *logEntry { return &l.items[index-l.base.index-1] }

func (l *logView) last() position {
	index := l.base.index + uint64(len(l.items))
	return position{index, l.term(index)}
}

// term returns zero for an index outside the log.
func (l *logView) term(index uint64) uint64 {
	switch {
	case index == l.base.index:
		return l.base.term
	case index < l.base.index || index-l.base.index > uint64(len(l.items)):
		return 0
	}
	return l.logEntry(index).term
}

func (l *logView) holds(p position) bool { return p.term != 0 && l.term(p.index) == p.term }

func (l *logView) end(index uint64) uint64 {
	if index = min(index, l.last().index); index <= l.base.index {
		return l.baseEnd
	}
	return l.logEntry(index).end
}

// weightAfter returns the weight of the entries after an index.
func (l *logView) weightAfter(index uint64) uint64 { return l.end(l.last().index) - l.end(index) }

// before returns the lowest index after which the entries through `index` weigh at most `weight`.
func (l *logView) before(index, weight uint64) uint64 {
	end := l.end(index)
	return l.base.index + uint64(sort.Search(len(l.items), func(i int) bool {
		return l.end(l.base.index+uint64(i))+weight >= end
	}))
}

// push adds an entry at the end, which is nil if it is only on disk.
func (l *logView) push(term uint64, size int, e *raftpb.Entry) {
	l.items = append(l.items, logEntry{term, l.end(l.last().index) + uint64(size) + entryOverhead, e})
}

// truncate drops the entries after an index.
func (l *logView) truncate(keep uint64) {
	if keep < l.last().index {
		l.items = slices.Delete(l.items, int(keep-l.base.index), len(l.items))
		l.cold = min(l.cold, keep)
		l.memberships = slices.DeleteFunc(l.memberships, func(m *pb.Membership) bool { return m.Index > keep })
	}
}

// append adds entries, replacing any from their first index on.
func (l *logView) append(entries []*raftpb.Entry) {
	l.truncate(entries[0].GetIndex() - 1)
	for _, e := range entries {
		l.push(e.GetTerm(), len(e.Data), e)
		if e.GetType() != raftpb.EntryNormal {
			m, err := membershipOf(e)
			if err != nil { // parseMessage has checked what came from outside
				panic(fmt.Sprintf("consensus: entry %d: %v", e.GetIndex(), err))
			}
			l.learn(m)
		}
	}
}

// evict drops the data of the entries through an index, which must be synced.
func (l *logView) evict(through uint64) {
	for ; l.cold < through; l.cold++ {
		l.logEntry(l.cold + 1).entry = nil
	}
}

// compact drops the entries through an index.
func (l *logView) compact(through uint64) {
	l.evict(through)
	base, end := position{through, l.term(through)}, l.end(through)
	l.items, l.base, l.baseEnd = l.items[through-l.base.index:], base, end
	for len(l.memberships) > 1 && l.memberships[1].Index <= through {
		l.memberships = l.memberships[1:]
	}
}

func (l *logView) findMembership(index uint64) (int, bool) {
	return slices.BinarySearchFunc(l.memberships, index, func(m *pb.Membership, index uint64) int {
		return cmp.Compare(m.Index, index)
	})
}

func (l *logView) learn(m *pb.Membership) {
	if i, known := l.findMembership(m.Index); !known {
		l.memberships = slices.Insert(l.memberships, i, m)
	}
}

// membershipAt returns the membership in force after an entry, or nil if it is not known.
func (l *logView) membershipAt(index uint64) *pb.Membership {
	if i, _ := l.findMembership(index + 1); i > 0 {
		return l.memberships[i-1]
	}
	return nil
}

// membershipsAfter returns the changes that follow an index.
func (l *logView) membershipsAfter(index uint64) []*pb.Membership {
	i, _ := l.findMembership(index + 1)
	return l.memberships[i:]
}

// entries returns those in [lo, hi) that fit in maxBytes, but at least one.
func (l *logView) entries(lo, hi, maxBytes uint64) []*raftpb.Entry {
	var list []*raftpb.Entry
	for i := lo; i < hi && (i == lo || l.end(i)-l.end(lo-1) <= maxBytes); i++ {
		s := l.logEntry(i)
		e := s.entry
		if e == nil {
			typ := raftpb.EntryNormal
			if _, changes := l.findMembership(i); changes {
				typ = raftpb.EntryConfChange
			}
			e = newEntry(i, s.term, typ, unread[:min(s.end-l.end(i-1)-entryOverhead, uint64(len(unread)))])
		}
		list = append(list, e)
	}
	return list
}

// storage presents a logView as a raft.Storage.
type storage struct {
	log  *logView
	hard *raftpb.HardState
	conf *raftpb.ConfState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, s.conf, nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.base.index + 1, nil }

func (s storage) LastIndex() (uint64, error) { return s.log.last().index, nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.index:
		return 0, raft.ErrCompacted
	case index > s.log.last().index:
		return 0, raft.ErrUnavailable
	}
	return s.log.term(index), nil
}

func (s storage) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= s.log.base.index {
		return nil, raft.ErrCompacted
	}
	return s.log.entries(lo, hi, maxBytes), nil
}

// Snapshot only names where the log begins. A follower that needs more fetches a file for itself.
func (s storage) Snapshot() (*raftpb.Snapshot, error) { return raftSnapshot(s.log.base, nil), nil }

func raftSnapshot(p position, conf *raftpb.ConfState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &p.index, Term: &p.term, ConfState: conf}}
}
