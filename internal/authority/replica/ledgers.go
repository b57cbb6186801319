package replica

import (
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// feeder remembers how much of each set's ledger a storage node has been given.
type feeder struct {
	mu   sync.Mutex
	sets []fedSet
	// The server's own node reads events from the Raft log, and what it has counts as synced. So its
	// updates are held, oldest first, until the log is settled through the state that they came from.
	held    []heldUpdates
	settled uint64
}

type heldUpdates struct {
	index   uint64
	updates []*pb.LedgerUpdate
}

// fedSet is zero if the next update must start afresh.
type fedSet struct {
	state           *pb.SetState
	spared, through uint64
	listed          bool
	refused         bool // the node took no update, and is tried again at the next beat
}

func (f *feeder) reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sets = nil
}

// feedLedgers gives the nodes that this server feeds whatever is new to them. At a beat, it tells them the time in any case.
func (r *Replica) feedLedgers(beat bool) {
	for _, n := range *r.nodes.fed.Load() {
		r.feedNode(n, beat)
	}
}

func (r *Replica) feedNode(n *storageNode, beat bool) {
	f := &n.feeder
	f.mu.Lock()
	defer f.mu.Unlock()
	updates := make([]*pb.LedgerUpdate, 0, 4)
	r.mu.RLock()
	if last := len(f.held) - 1; last >= 0 && f.held[last].index == r.index {
		beat = false // or behind a hung disk, beats would pile up without end
	}
	for set := 0; r.machine != nil && set < r.machine.SetCount(); set++ {
		if set == len(f.sets) {
			f.sets = append(f.sets, fedSet{})
		}
		if u := r.nextUpdate(n.id, wire.SetID(set), &f.sets[set], beat); u != nil {
			u.Slow = r.isSlow(n)
			updates = append(updates, u)
		}
	}
	index := r.index
	r.mu.RUnlock()
	switch {
	case n != r.nodes.own || index <= f.settled:
		n.feed(updates)
	case len(updates) > 0:
		f.held = append(f.held, heldUpdates{index, updates})
	}
}

// feed needs the feeder's lock.
func (n *storageNode) feed(updates []*pb.LedgerUpdate) {
	for _, u := range updates {
		if !n.Feed(u) {
			n.feeder.sets[u.Set] = fedSet{refused: true}
		}
	}
}

// Settled implements consensus.App.
func (a app) Settled(index uint64) {
	own := a.nodes.own
	f := &own.feeder
	f.mu.Lock()
	defer f.mu.Unlock()
	due := 0
	for f.settled = index; due < len(f.held) && f.held[due].index <= index; due++ {
		own.feed(f.held[due].updates)
	}
	f.held = slices.Delete(f.held, 0, due)
}

// nextUpdate returns nil if there is nothing to tell. A node that a set does not list hears only of its members.
func (r *Replica) nextUpdate(node uint64, set wire.SetID, fed *fedSet, beat bool) *pb.LedgerUpdate {
	m, spared := r.machine, r.standing.Load().Leader
	s := m.SetState(set)
	changed, listed := s != fed.state || spared != fed.spared, lists(s, node)
	if !listed && beat && m.ErasureOf(set) != nil && r.beats.Load()%leftBeats == 0 {
		changed = true // it may have files of the set
	}
	news := changed || listed && (beat || m.Latest(set).Index > fed.through)
	if !news || fed.refused && !beat || len(s.GetMembers()) == 0 {
		return nil
	}
	u := &pb.LedgerUpdate{Set: uint32(set), After: s.Sealed, Through: s.Sealed, ServiceMs: m.ServiceTime().Milliseconds()}
	if changed {
		u.State = &pb.SetState{Members: s.Members, Next: s.Next, Sealed: s.Sealed, SealedDigest: s.SealedDigest, SealedWindows: s.SealedWindows,
			SealedSlack: s.SealedSlack, Spared: spared, Erasure: m.ErasureOf(set), AsOf: r.index}
		if listed {
			u.State.Archived = archivedRuns(m, set)
		}
	}
	if node != r.cfg.ID {
		u.Term = r.standing.Load().Term
	}
	if listed || fed.listed {
		u.After, u.Through = max(fed.through, s.Sealed), max(r.index, s.Sealed)
		u.Verdicts = m.Verdicts(set, u.After)
	}
	*fed = fedSet{state: s, spared: spared, through: u.Through, listed: listed}
	return u
}

func archivedRuns(m *state.Machine, set wire.SetID) (names []string) {
	for _, run := range m.Archived() {
		if run.GetSet() == uint32(set) {
			names = append(names, run.GetName())
		}
	}
	return names
}
