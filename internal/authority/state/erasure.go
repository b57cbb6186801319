package state

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// An erasure cuts every set twice. A bundle may count in the window that it names and in the next, so once the second
// cut is sealed, neither the state nor any node needs a bundle from before the request. The nodes do the rest.

// secondCutAfter gives the bundles that are on their way time to count, so that doors need not store them again.
const secondCutAfter = time.Second

// erase begins an erasure. All that are asked for while one is under way share the next, so that they cannot starve it.
// Before version 4, each takes the place of the last.
func (m *Machine) erase(key uint64) (*pb.Response, error) {
	if err := m.Authorize(key, pb.Role_ROLE_ADMIN, ""); err != nil {
		return nil, err
	}
	if m.has(queuedErasures) && m.erasure.GetDone() != m.erasure.GetIndex() {
		m.editErasure(func(e *pb.ErasureState) { e.Queued = m.index })
		m.cutAll()
	} else {
		m.beginErasure()
	}
	return &pb.Response{Body: &pb.Response_Erasure{Erasure: &pb.Erasure{Index: m.index, Done: m.erasure.Done}}}, nil
}

func (m *Machine) beginErasure() {
	m.editErasure(func(e *pb.ErasureState) {
		if e.Asked = 0; m.has(datedErasures) {
			e.Asked = e.Queued
		}
		e.Index, e.BeganMs, e.Cut, e.Sealed, e.Queued = m.index, m.clock.now.Milliseconds(), 0, 0, 0
	})
	m.cutAll()
}

func (m *Machine) editErasure(edit func(*pb.ErasureState)) {
	e := new(pb.ErasureState)
	proto.Merge(e, m.erasure)
	edit(e)
	m.erasure = e
	for _, l := range m.ledgers {
		m.editState(l, func(*pb.SetState) {}) // so that its nodes are told
	}
}

// cutForErasure follows each tick. It does not wait in a grace, when service time stands still.
func (m *Machine) cutForErasure() {
	if e := m.erasure; e != nil && e.Cut == 0 && (m.clock.inGrace() || (m.clock.now-secondCutAfter).Milliseconds() >= e.BeganMs) {
		m.editErasure(func(e *pb.ErasureState) { e.Cut = m.index })
		m.cutAll()
	}
}

// takeErasureSteps follows the steps that seal.
func (m *Machine) takeErasureSteps(steps *pb.SetSteps) {
	unsealed := func(l *ledger) bool { return l.Added < m.erasure.Index && l.State.Sealed < m.erasure.Cut }
	switch e := m.erasure; {
	case e.GetCut() == 0:
	case e.Sealed == 0:
		if !slices.ContainsFunc(m.ledgers, unsealed) {
			m.editErasure(func(e *pb.ErasureState) { e.Sealed = m.index })
			if m.LogNeededAfter() < m.index { // servers now drop their logs through here, which takes later events out too
				m.verdict(m.ledgers[0]).Cut = true
			}
		}
	case e.Disks != e.Index:
		if steps.GetErasedDisks() == e.Index {
			m.editErasure(func(e *pb.ErasureState) { e.Disks = e.Index })
		}
	case sets.ErasedInArchive(e) != e.Index:
		if ended := steps.GetErasedArchive() == e.Index && len(sets.LeftPlaces(m.places)) == 0; ended && m.has(erasedIndexes) {
			m.editErasure(func(e *pb.ErasureState) { e.Archive = e.Index })
		} else if ended {
			m.endErasure()
		}
	case e.Done != e.Index && steps.GetErasedIndexes() == e.Index:
		m.endErasure()
	}
}

func (m *Machine) endErasure() {
	if m.editErasure(func(e *pb.ErasureState) { e.Done = e.Index }); m.erasure.Queued != 0 {
		m.beginErasure()
	}
}

// Erasure returns how far the latest erasure has come, or nil if there never was one. The caller must not change it.
func (ts *setTable) Erasure() *pb.ErasureState { return ts.erasure }

// ErasureAsked returns the index of the latest erasure, counting one that waits its turn.
func (ts *setTable) ErasureAsked() uint64 { return max(ts.erasure.GetIndex(), ts.erasure.GetQueued()) }

// ErasureOf is Erasure, but nil for a set that was added after the request.
func (ts *setTable) ErasureOf(set wire.SetID) *pb.ErasureState {
	if ts.ledgers[set].Added >= ts.erasure.GetIndex() {
		return nil
	}
	return ts.erasure
}

// MayHaveErasedAt is ErasureAsked for backups. A recovery counts too, since it may have lost an erasure that had ended.
func (ts *setTable) MayHaveErasedAt() uint64 { return max(ts.ErasureAsked(), ts.recovery.GetIndex()) }
