package state

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
	"github.com/driftproof/driftproof/internal/version"
)

// A vouch can lose the end of the log, and other entries then get the same indexes. So an index alone does not say what a
// reader has passed. Two logs can part only where one of them has a new leader. From version 4 on, the state therefore marks
// each entry of Raft's own, and the first entry with a time label after it, which tells apart two leaders that began at one index.

// maxMarks bounds the marks. The oldest are forgotten.
const maxMarks = 8192

// Lineage tells one log from another that has the same indexes. Its marks are never changed in place.
type Lineage struct{ marks []logMark }

// logMark has a sum, which is never 0, of itself and all marks before it.
type logMark struct {
	index uint64
	sum   uint32
}

// Sum stands for the log through an index. It is 0 if the index lies before all marks.
func (l Lineage) Sum(index uint64) uint32 {
	if i := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].index > index }); i > 0 {
		return l.marks[i-1].sum
	}
	return 0
}

// Covering returns the earliest sum that stands for a log which has an index, or 0 if there are no marks. Within one sum no number is used twice.
func (l Lineage) Covering(index uint64) uint32 {
	if len(l.marks) == 0 {
		return 0
	}
	return l.Sum(max(index, l.marks[0].index))
}

func nextSum(previous uint32, index uint64, label int64) uint32 {
	return max(crc32.Checksum(varint.Append(nil, uint64(previous), index, uint64(label)), castagnoli), 1)
}

// FirstLabelled returns the first mark from an index on that has a time label, or 0. Two logs that part at that index may have the same sums until then.
func (l Lineage) FirstLabelled(from uint64) uint64 {
	for _, mark := range l.marks {
		if mark.index >= from && mark.sum != nextSum(l.Sum(mark.index-1), mark.index, 0) {
			return mark.index
		}
	}
	return 0
}

// lastWith returns the last index that has a sum, if a later one has replaced that.
func (l Lineage) lastWith(sum uint32) (index uint64, found bool) {
	i := slices.IndexFunc(l.marks, func(mark logMark) bool { return mark.sum == sum })
	if i < 0 || i+1 == len(l.marks) {
		return 0, false
	}
	return l.marks[i+1].index - 1, true
}

// Earlier returns the latest few sums that the present one has replaced.
func (l Lineage) Earlier() []*pb.EarlierLineage { return l.latest(256) }

// AllEarlier returns all that are remembered, for a node that must find where its log parted from this one.
func (l Lineage) AllEarlier() []*pb.EarlierLineage { return l.latest(maxMarks) }

func (l Lineage) latest(n int) (sums []*pb.EarlierLineage) {
	for i := max(len(l.marks)-n, 1); i < len(l.marks); i++ {
		sums = append(sums, &pb.EarlierLineage{Before: l.marks[i].index, Lineage: l.marks[i-1].sum})
	}
	return sums
}

// Agrees reports whether this log, which ends at an index, continues the one that a node has followed or is a beginning of it.
func (l Lineage) Agrees(end uint64, followed *pb.LedgerLoan) bool {
	own := l.Sum(min(end, followed.GetIndex()))
	return own == followed.GetLineage() || slices.ContainsFunc(followed.GetEarlier(), func(e *pb.EarlierLineage) bool {
		return end < e.GetBefore() && own == e.GetLineage()
	})
}

// Contradicts reports whether a result of Sum is known to be of another log. The log must have reached the index.
func (l Lineage) Contradicts(index uint64, sum uint32) bool {
	forgotten := len(l.marks) == maxMarks && index < l.marks[0].index
	return sum != 0 && !forgotten && l.Sum(index) != sum
}

// logNotes is what the state keeps about the log itself.
type logNotes struct {
	labelBook
	lineage Lineage
	// notedFrom is the index of the first entry that was noted, or 0.
	notedFrom uint64
	// labelDue says that the last mark was of an entry with no label.
	labelDue bool
	lastGap  uint64
	// lastVouch is the index at which the first leader after the latest vouch of version 4 began, or 0. See leaps.go.
	lastVouch uint64
	// recoveryFloor is above every token that a vouch may have lost, and below those of all later grants.
	recoveryFloor wire.Token
	// term is that of the last entry.
	term uint64
}

// LastGap returns the latest log index at which a stream may have got a gap that no trim accounts for: where a loss was
// accepted, or where the first leader after a vouch began. Before version 4 that may be any time.
func (m *Machine) LastGap() uint64 { return cmp.Or(m.lastGap, m.index+1) }

// NoteTerm takes the term of the entry that is about to be applied.
func (m *Machine) NoteTerm(index, term uint64) {
	if m.notedFrom != 0 && term < m.term { // a restored cluster's terms begin again
		m.lastGap = index
	}
	m.noteLeap(index, term)
	m.term = term
}

// Lineage returns that of the log so far. It stays valid without the machine's lock.
func (n *logNotes) Lineage() Lineage { return n.lineage }

// FeedLineage returns the lineage by which a feed names each event's history. It is empty until every server does that.
func (m *Machine) FeedLineage() Lineage {
	if m.version < version.V8 {
		return Lineage{}
	}
	return m.lineage
}

// noteEntry is called for each entry, in the log's order. e is zero for one of Raft's own.
func (m *Machine) noteEntry(index uint64, e wire.Entry, out *Outcome) {
	if !m.has(notedLog) {
		return
	}
	if out.Weight > 0 { // it has stored events
		m.noteLabel(index, e.UnixMilli)
	}
	first := m.notedFrom == 0
	if first {
		m.lastGap = index
		if m.notedFrom = index; m.totals.Events == 0 && len(m.stretches) == 0 { // no label is unknown
			m.stretches = []Stretch{{After: min(Origin, index), Through: index, Known: true}}
		}
	}
	if first || e.Kind == 0 || m.labelDue && e.UnixMilli != 0 {
		marks := m.lineage.marks
		sum := nextSum(m.lineage.Sum(index), index, e.UnixMilli)
		m.lineage.marks, m.labelDue = append(slices.Clip(marks[one(len(marks) == maxMarks):]), logMark{index, sum}), e.UnixMilli == 0
	}
}

func (n *logNotes) appendNotes(b []byte) []byte {
	b = varint.Append(b, n.notedFrom, n.lastGap, n.lastVouch, uint64(n.recoveryFloor), n.term, uint64(one(n.labelDue)), uint64(len(n.lineage.marks)))
	for _, mark := range n.lineage.marks {
		b = varint.Append(b, mark.index, uint64(mark.sum))
	}
	return n.appendLabels(b)
}

func (ld *loader) readNotes() {
	d := ld.from
	ld.notedFrom, ld.lastGap, ld.lastVouch = d.upTo(ld.index), d.upTo(ld.index), d.upTo(ld.index)
	ld.recoveryFloor, ld.term, ld.labelDue = d.token(), d.upTo(math.MaxUint64), d.bool()
	for range d.upTo(maxMarks) {
		ld.lineage.marks = append(ld.lineage.marks, logMark{d.upTo(ld.index), uint32(d.upTo(math.MaxUint32))})
	}
	ld.readLabels()
}
