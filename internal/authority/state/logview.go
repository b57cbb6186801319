package state

import (
	"slices"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// LogView names the log as far as it had been applied at one moment. It stays valid without the machine's lock.
type LogView struct {
	Epochs  epoch.Chain
	Index   uint64
	lineage Lineage
	// all also has the epochs of the clusters that this one was restored from. Their forks bound a read with no mark.
	all   epoch.Chain
	forks []forkEnds
}

// Log returns the present view.
func (m *Machine) Log() LogView {
	l := LogView{Epochs: m.epochs, Index: m.index, lineage: m.lineage, forks: m.forks}
	if m.has(markedReads) {
		l.all = m.allEpochs()
	}
	return l
}

// UnmarkedEnd returns the last index that a read with no mark may resume after, if there is such a bound.
func (l LogView) UnmarkedEnd() (index uint64, bounded bool) { return l.all.UnmarkedEnd() }

// WithEarlierClusters returns the view in which each restore counts as a recovery.
func (l LogView) WithEarlierClusters() LogView {
	if len(l.all) > 0 {
		l.Epochs = l.all
	}
	return l
}

// PastBackup returns a mark that has passed the backup which this cluster was restored from, and its fork, or else nil.
// It stands for any mark of another restore of that backup. This cluster knows no epoch of those, so only an operator can tell one.
func (l LogView) PastBackup() (_ *pb.LogMark, fork uint64) {
	restore := len(l.all) - len(l.Epochs) - 1
	if restore < 1 {
		return nil, 0
	}
	end := l.all[restore].GetFork()
	mark := &pb.LogMark{Epoch: l.all[restore-1].GetId(), Index: end + 1, Lineage: l.lineage.Sum(end)}
	if standing, fork := l.Judge(mark); standing == Forked && fork >= Origin {
		return mark, fork
	}
	return nil, 0
}

// MarkAt names the log through an index that it has reached.
func (l LogView) MarkAt(index uint64) *pb.LogMark {
	return &pb.LogMark{Epoch: l.Epochs.ID(), Index: index, Lineage: l.lineage.Sum(index)}
}

// Keeps reports whether a mark is of this log. The lineage is needed besides the epochs, since a fork may lie past
// entries that only the vouched servers had.
func (l LogView) Keeps(mark *pb.LogMark) bool {
	return l.Epochs.Keeps(mark.GetEpoch(), mark.GetIndex()) && l.Fits(mark)
}

// Fits is the part of Keeps that needs no epoch. It notices a log that has gone back with no recovery, or with an earlier release's vouch.
func (l LogView) Fits(mark *pb.LogMark) bool {
	return mark.GetIndex() <= l.Index && !l.lineage.Contradicts(mark.GetIndex(), mark.GetLineage())
}

// Standing says how a mark relates to a log.
type Standing uint8

const (
	// Kept means that the log has all that the mark names.
	Kept Standing = iota
	// Ahead means that the mark is of the log's epoch, and past what has been applied.
	Ahead
	// UnknownEpoch means that the log has yet to apply the mark's epoch, or else never will.
	UnknownEpoch
	// Forked means that a recovery or a restore has given up the end of the mark's log, and that the rest is the same.
	Forked
	// Foreign means that no part of the two logs is known to be the same.
	Foreign
)

// Judge is the one check of a mark that a client brings back. If the mark is Forked, it also returns the last index that is the same.
func (l LogView) Judge(mark *pb.LogMark) (_ Standing, shared uint64) {
	if !l.Epochs.Has(mark.GetEpoch()) {
		l = l.WithEarlierClusters()
	}
	switch {
	case l.Keeps(mark):
		return Kept, 0
	case !l.Epochs.Has(mark.GetEpoch()):
		return UnknownEpoch, 0
	case mark.GetEpoch() == l.Epochs.ID() && mark.GetIndex() > l.Index:
		return Ahead, 0
	}
	if index, known := l.shares(mark); known {
		return Forked, index
	}
	return Foreign, 0
}

// shares returns an index through which a mark's log, which a recovery has left, is known to be the same as this one.
func (l LogView) shares(mark *pb.LogMark) (index uint64, known bool) {
	later, known := l.Epochs.Since(mark.GetEpoch())
	if !known || !l.Epochs.RecoveredSince(mark.GetEpoch()) {
		return 0, false
	}
	index, _ = l.Epochs.End(mark.GetEpoch())
	if l.lineage.Sum(index) != mark.GetLineage() { // a later leader of that log may have replaced what was not yet committed
		last, found := l.lineage.lastWith(mark.GetLineage())
		if found {
			index = min(index, last)
		} else if slices.ContainsFunc(later, followsHalt) {
			return 0, false
		}
		for _, e := range later {
			if epoch.IsRecovery(e) {
				index = min(index, e.GetCommitted())
			}
		}
	}
	return index, index < mark.GetIndex()
}

// entriesToBegin is how many a leader logs to begin an epoch: Raft's own, the version, and the epoch itself.
const entriesToBegin = 3

// followsHalt reports whether an epoch's fork is the guess that a halt made, and not the end of its first leader's log.
// The epoch before it may then have given out a number or a token twice.
func followsHalt(e *pb.Epoch) bool {
	return epoch.IsRecovery(e) && e.GetIndex() > e.GetFork()+entriesToBegin
}

// MayBeGrantedTwice reports whether a token is of an epoch that ended in a halt. What it has stored may then be another session's.
func (m *Machine) MayBeGrantedTwice(token wire.Token) bool {
	epochs := m.allEpochs()
	i := slices.IndexFunc(epochs, func(e *pb.Epoch) bool { return uint64(token) <= e.GetTokenFloor() })
	return i >= 0 && followsHalt(epochs[i])
}

// LostGrant reports whether a recovery or a restore has lost a grant of some epoch, although its shard's id or its token may have been used again.
func (m *Machine) LostGrant(of uint64, id wire.ShardID, token wire.Token) bool {
	later, known := m.allEpochs().Since(of)
	first := slices.IndexFunc(later, epoch.IsRecovery)
	return !known || first >= 0 && (int(id) >= m.shardCount || uint64(token) > later[first].GetTokenFloor())
}
