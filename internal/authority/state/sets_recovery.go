package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// A recovery voids every storage node's incarnation. The leader commits a new one only once the node has had its lost trims
// committed and has cut its files, so that is also the sign that it has entered the epoch. See journal/epochs-in-storage.md.

// These are part of the log's format.
const (
	// Sessions wait this long at most for a majority of each set. A node that comes later does the same as the others did.
	setsWait = 30 * time.Second
	// A fork's record stays this long after the recovery at least, for the nodes that only lost entries had listed.
	forksKeptFor = 24 * time.Hour
	maxForks     = 4
)

// recoverSets begins what a recovery asks of the storage sets. Every set has been cut at this entry.
func (m *Machine) recoverSets() {
	fork := &pb.SetsRecovery_Fork{After: m.recovery.GetEpoch(), Epoch: m.epochs.ID()}
	fork.Ends, fork.LastAppends = newEnds(m.shardCount).lists(&m.streams) // no append waits during a recovery
	for _, l := range m.ledgers {
		fork.Windows = append(fork.Windows, l.window().Number)
		for _, node := range sets.Nodes(l.State) {
			m.restart(node.GetId(), 0)
		}
	}
	forks := append(slices.Clip(m.recovery.GetForks()), fork)
	m.recovery = &pb.SetsRecovery{Epoch: fork.Epoch, Index: m.index, BeganMs: m.clock.now.Milliseconds(), Forks: forks[max(len(forks)-maxForks, 0):]}
}

func (m *Machine) sinceRecovery() time.Duration {
	return m.clock.now - time.Duration(m.recovery.GetBeganMs())*time.Millisecond
}

// setsRecovered says why the storage sets are not yet ready for appends after a recovery.
func (m *Machine) setsRecovered() error {
	if why := m.SetsAwaited(); why != "" {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s", why)
	}
	return nil
}

// SetsAwaited says which storage nodes a recovery waits for, or returns "".
func (m *Machine) SetsAwaited() string {
	if m.recovery == nil || m.sinceRecovery() >= setsWait {
		return ""
	}
	for set, l := range m.ledgers {
		if waiting := notEntered(l.State.Members); len(waiting) > 0 && 2*len(waiting) >= len(l.State.Members) && l.Added < m.recovery.Index {
			return fmt.Sprintf("the cluster has been recovered, and opens no session until the nodes %v of set %d have cut their files at the fork, or for another %v",
				waiting, set, (setsWait - m.sinceRecovery()).Round(time.Second))
		}
	}
	return ""
}

func notEntered(nodes []*pb.SetMember) (ids []uint64) {
	for _, node := range nodes {
		if node.GetIncarnation() == 0 {
			ids = append(ids, node.GetId())
		}
	}
	return ids
}

// forgetForks drops the records once every listed node has entered the epoch, and every set has sealed the fork.
func (m *Machine) forgetForks() {
	if r := m.recovery; len(r.GetForks()) > 0 && m.sinceRecovery() >= forksKeptFor && !slices.ContainsFunc(m.ledgers, func(l *ledger) bool {
		return len(notEntered(sets.Nodes(l.State))) > 0 || l.Added < r.Index && l.State.Sealed < r.Index
	}) {
		m.recovery = &pb.SetsRecovery{Epoch: r.Epoch, Index: r.Index, BeganMs: r.BeganMs}
	}
}

// ForkAfter returns the record of the first recovery that a folder has not entered, or nil if that has been forgotten.
func (ts *setTable) ForkAfter(folder epoch.Chain) *pb.SetsRecovery_Fork {
	for _, fork := range ts.recovery.GetForks() {
		if folder.Has(fork.GetAfter()) && !folder.Has(fork.GetEpoch()) {
			return fork
		}
	}
	return nil
}
