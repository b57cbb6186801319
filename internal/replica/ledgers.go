package replica

import (
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/wire"
)

// feeder remembers how much of each set's ledger a storage node has been given.
type feeder struct {
	mu   sync.Mutex
	sets []fedSet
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
	for set := 0; r.machine != nil && set < r.machine.SetCount(); set++ {
		if set == len(f.sets) {
			f.sets = append(f.sets, fedSet{})
		}
		if u := r.nextUpdate(n.id, wire.SetID(set), &f.sets[set], beat); u != nil {
			updates = append(updates, u)
		}
	}
	r.mu.RUnlock()
	for _, u := range updates {
		if !n.Feed(u) {
			f.sets[u.Set] = fedSet{refused: true}
		}
	}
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
