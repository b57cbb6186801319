package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/varint"
)

// markedAncestors is how many earlier epochs a mark names.
const markedAncestors = 8

// epochBook says which history the state is of.
type epochBook struct {
	epochs, restoredEpochs epoch.Chain
	halt                   *pb.Halt   // nil unless the log is known to lack a commit
	forks                  []forkEnds // oldest first
}

// Epochs stays valid without the machine's lock.
func (b *epochBook) Epochs() epoch.Chain { return b.epochs }

// Halted returns why the cluster waits for a recovery, or nil.
func (b *epochBook) Halted() *pb.Halt { return b.halt }

// Mark names the log as of the last entry.
func (m *Machine) Mark() *pb.LogMark {
	mark := &pb.LogMark{Epoch: m.epochs.ID(), Index: m.index, Lineage: m.lineage.Sum(m.index), TokenFloor: m.epochs.Last().GetTokenFloor()}
	for i := max(len(m.epochs)-1-markedAncestors, 0); i < len(m.epochs)-1; i++ {
		mark.Ancestors = append(mark.Ancestors, m.epochs[i].GetId())
	}
	return mark
}

// MarkBeforeElections is Mark without the last leaders, if they have logged nothing with a label. Another history may have events at their indexes.
func (m *Machine) MarkBeforeElections() *pb.LogMark {
	mark := m.Mark()
	for _, began := range slices.Backward(m.lineage.marks) {
		if m.lineage.FirstLabelled(began.index) != 0 {
			break
		}
		mark.Index = began.index - 1
	}
	mark.Lineage = m.lineage.Sum(mark.Index)
	return mark
}

// Keeps is LogView.Keeps for the log as it is now.
func (m *Machine) Keeps(mark *pb.LogMark) bool { return m.Log().Keeps(mark) }

// Lacks reports whether a mark is of a commit that this log should have, and has not. What a recovery has given up does not
// count. The state must be at least as new as the mark, as a confirmed leader's is.
func (m *Machine) Lacks(seen *pb.LogMark) bool {
	switch id := seen.GetEpoch(); {
	case seen == nil:
		return false
	case seen.GetTokenFloor() > uint64(m.recoveryFloor): // it is of a later recovery
		return true
	case !m.epochs.Has(id):
		return !m.epochs.RecoveredSince(id) || slices.Contains(seen.GetAncestors(), m.epochs.ID())
	case m.epochs.RecoveredSince(id):
		return false
	}
	return seen.GetIndex() > m.index || m.lineage.Contradicts(seen.GetIndex(), seen.GetLineage())
}

// beginEpoch takes the first epoch, which only names the log, or else that of a recovery.
func (m *Machine) beginEpoch(h *pb.History) {
	proposed := epoch.Chain(h.GetEpochs())
	if !epoch.IsRecovery(proposed.Last()) {
		if len(m.epochs) == 0 && proposed.ID() != 0 {
			m.epochs, m.out.Epoch = epoch.Chain{{Id: proposed.ID(), Fork: m.index - 1, Index: m.index, Term: m.term}}, true
			m.epochs[0].NeedsMarks = m.has(runningSums) && m.floor != 0 // only a restored cluster has a floor
			m.out.Sets = true
			m.noteLeases()
		}
		return
	}
	m.raiseTokens(h.GetBegunWith())
	// The servers may have entered epochs whose first entry was never committed. Their forks hold all the same.
	for _, e := range proposed {
		if epoch.IsRecovery(e) && !m.epochs.Has(e.GetId()) {
			e = proto.CloneOf(e)
			e.TokenFloor, e.NeedsMarks = uint64(m.recoveryFloor), m.has(runningSums)
			if m.halt != nil {
				e.Fork, e.Committed = min(e.Fork, m.halt.GetFork()), min(e.Committed, m.halt.GetFork())
				_, known := m.lineage.lastWith(m.halt.GetSeen().GetLineage())
				e.ForkIsGuess = !known && m.has(markedReads)
			}
			m.epochs = m.epochs.With(e)
		}
	}
	if m.has(notedForks) {
		m.forks = m.withPresentEnds()
	}
	m.halt, m.out.Epoch = nil, true
	m.beginRecovery(h.GetBegunWith())
}

// haltFor stops all writes, since they would use numbers and tokens again.
func (m *Machine) haltFor(h *pb.Halt) {
	if m.halt != nil {
		return
	}
	other := h.GetSeen()
	if other.GetIndex() == 0 || other.GetEpoch() != m.epochs.ID() && other.GetEpoch() != 0 { // its index means nothing here
		other = &pb.LogMark{Index: m.index}
	}
	m.halt = &pb.Halt{SeenBy: h.GetSeenBy(), Seen: h.GetSeen(), Fork: m.lineage.agreesThrough(other, m.index)}
	m.out.Epoch = true
	m.endSessions()
}

// agreesThrough returns the last index at which the log, which ends at end, is the same as one that had a mark. Logs part
// where a leader begins. If the other had leaders that this one never had, the best guess is where the last one here began.
func (l Lineage) agreesThrough(other *pb.LogMark, end uint64) uint64 {
	limit := min(other.GetIndex(), end)
	for i, mark := range l.marks {
		if mark.sum == other.GetLineage() && i+1 < len(l.marks) {
			return min(l.marks[i+1].index-1, limit)
		}
	}
	// A leader makes two marks: at Raft's own entry, and at the first with a label.
	if n := len(l.marks); n >= 2 {
		return min(l.marks[n-2].index-1, limit)
	}
	return limit
}

func (m *Machine) appendEpochs(b []byte) []byte {
	b = appendChain(b, m.epochs)
	b = varint.Append(b, uint64(m.longestLease), uint64(m.closedAt), uint64(m.opensAt), uint64(one(m.halt != nil)))
	if m.halt != nil {
		b = appendBytes(b, wire.AppendMessage(nil, m.halt))
	}
	return b
}

func appendChain(b []byte, c epoch.Chain) []byte {
	return appendBytes(b, wire.AppendMessage(nil, &pb.History{Epochs: c}))
}

func readChain(d *decoder) epoch.Chain {
	var h pb.History
	d.require(wire.ParseMessage(d.bytes(math.MaxInt32), &h) == nil && len(h.Epochs) <= epoch.MaxChain, "the epochs are malformed")
	return h.Epochs
}

func (ld *loader) readEpochs() {
	d := ld.from
	ld.epochs, ld.longestLease, ld.closedAt, ld.opensAt = readChain(d), time.Duration(d.upTo(uint64(wire.MaxLease))), d.duration(), d.duration()
	if d.bool() {
		ld.halt = new(pb.Halt)
		d.require(wire.ParseMessage(d.bytes(math.MaxInt32), ld.halt) == nil, "the halt is malformed")
	}
}

// SilentSets stands for the node of a halt that a vouch has asked for.
const SilentSets = "a set that does not answer"

// HaltReason says in words why a halted cluster serves nothing, and what ends that.
func HaltReason(h *pb.Halt) string {
	if h.GetSeenBy() == SilentSets {
		return "a vouch has ended the wait for the storage sets, which may have seen commits that the servers' log lacks: vouch for a majority of the servers"
	}
	return cmp.Or(h.GetSeenBy(), "a node") + " has seen a commit that the servers' log lacks, so their disks have gone back: " +
		"stop the servers, bring back their right disks and empty the folder of any that has none, or else vouch for a majority of them and accept the loss"
}
