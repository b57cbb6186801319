package query

import (
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// Source is a set as of one state: whom to ask, and how far they must have come.
type Source struct {
	Set   wire.SetID
	State *pb.SetState
	At    storage.At
	// Together says that many readers want the same bundles, which each node that is asked would unpack anew.
	Together bool
	// Prefer, unless it is 0, is a node that is known to have the run which the reader is in.
	Prefer uint64
	// Hurry says that the reader may be able to do without the set, and wants ErrSilent in place of a long wait.
	Hurry bool
}

func sourceOf(m *state.Machine, set wire.SetID) Source {
	return Source{Set: set, State: m.SetState(set), At: storage.At(m.Latest(set))}
}

// AllSources returns every set, by its id.
func AllSources(m *state.Machine) (all []Source) {
	for set := range wire.SetID(m.SetCount()) {
		all = append(all, sourceOf(m, set))
	}
	return all
}

// sourcesOf returns the sets that may hold a stream's history, the present one first.
func sourcesOf(m *state.Machine, id wire.ShardID) (all []Source) {
	for _, set := range m.Holders(id) {
		all = append(all, sourceOf(m, set))
	}
	return all
}

const (
	// AdmittedReaders may be at work on one set that lies on other nodes. Each may hold a page, and the rest wait without one.
	// Those that wait for object storage leave room for as many others.
	AdmittedReaders = 2 * turns.MaxAside
	// severalSets stands for a set in the queue of the readers that need more than one such.
	severalSets = wire.SetID(sets.Max)
)

// admittedTo returns the query, set up so that its turns first wait for a place if other nodes are to answer it:
// its sources lie there, or this server's own node is behind.
func (a Call) admittedTo(sources []Source) Call {
	var queue wire.SetID
	elsewhere := false
	for _, s := range sources {
		if a.nodes.AnswersItself(s, a.local) {
			continue
		}
		if queue = s.Set; elsewhere {
			queue = severalSets
		}
		elsewhere = true
	}
	if elsewhere {
		a.admitting = a.queueOf(queue)
	}
	return a
}

func (r *Readers) queueOf(set wire.SetID) *turns.Scheduler[flow] {
	if queue := r.queues[set].Load(); queue != nil {
		return queue
	}
	r.queues[set].CompareAndSwap(nil, turns.New[flow](r.cfg.Clock, AdmittedReaders))
	return r.queues[set].Load()
}
