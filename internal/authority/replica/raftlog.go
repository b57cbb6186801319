package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

// The events of set 0 lie in the Raft log until they are sealed, and the server's storage node reads them from there.
// A snapshot does not have them. See journal/events-in-the-log.md.

// NeededAfter implements consensus.App. The first bound keeps confirmed events safe, and the second keeps them readable here.
func (a app) NeededAfter() uint64 {
	return max(min(a.logNeededAfter.Load(), a.storage.RaftLogNeededAfter()), a.space.sealedElsewhere.Load())
}

// keepLastCopies lets the log go once the storage node has seen to the sealed windows in it, whose runs it may lack.
func (r *Replica) keepLastCopies() {
	r.mu.RLock()
	m := r.machine
	if m == nil {
		r.mu.RUnlock()
		return
	}
	neededAfter, sealed, kept := m.LogNeededAfter(), m.Sealed(0), keptFor(m, r.cfg.ID)
	r.mu.RUnlock()
	if r.storage.KeepLastCopies(r.ctx, sealed, kept) {
		r.logNeededAfter.Store(neededAfter)
	}
}

// keptFor returns set 0's sealed windows that still have their verdicts. A server that has yet to join has only what another gave it.
func keptFor(m *state.Machine, server uint64) (kept []*pb.NotedWindow) {
	if m.IsMemberOf(0, server) {
		for _, w := range m.KeptWindows(0) {
			kept = append(kept, &pb.NotedWindow{After: w.After, Weight: w.Weight, Verdicts: w.Verdicts})
		}
	}
	return kept
}

// strandedEvery is how often a leader looks for damaged entries that only a seal can free.
const strandedEvery = time.Second

// strandedSealer returns what runs every strandedEvery. Servers that began from a snapshot have a window's events but
// not its entries, so they cannot repair a log. A quiet window would keep that damage for minutes.
func (r *Replica) strandedSealer() func() {
	var cutAfter uint64
	return func() {
		s := r.raft.Load()
		if !s.Leading || r.node.Stranded() <= cutAfter {
			return
		}
		cut, index, err := r.ownCut(s)
		// A node keeps its last sealed window for readers, so the next must be sealed too.
		if err == nil && r.submit(s.Ctx, s, cut) == nil && r.submit(s.Ctx, s, cut) == nil {
			cutAfter = index
		}
	}
}

// ownCut returns a request of the leader's own to cut the windows, and an index that lies before it.
func (r *Replica) ownCut(s *controller.RaftView) (cut *pb.Request, after uint64, err error) {
	cut = &pb.Request{Body: &pb.Request_Cut{Cut: &pb.CutRequest{}}}
	after, err = r.viewAs(s, func(m *state.Machine) error {
		cut.KeyId = m.RootKey()
		return nil
	})
	return cut, after, err
}

var _ consensus.Keeper = app{}

// Nominate implements consensus.Keeper.
func (a app) Nominate(term, learner uint64) bool { return a.controller.Nominate(term, learner) }

// Rescue implements consensus.Keeper. The snapshot says which entries have confirmed events that may have no other copy, which
// this server may not know of the end of its own log.
func (a app) Rescue(ctx context.Context, snapshot io.Reader) error {
	machine, err := state.Load(snapshot)
	if err != nil {
		return err
	}
	if uint32(machine.Version()) < a.version.Load() { // it lies past all that is applied here, and a version never goes down
		return errors.New("that server has a history which was given up, as by a vouch under an earlier release while it was away: " +
			"keep a copy of its data folder, then empty that and its witness folder, and start it again")
	}
	if err := a.storage.Rescue(ctx, machine.Verdicts(0, machine.Sealed(0)), keptFor(machine, a.cfg.ID)); err != nil {
		return fmt.Errorf("saving the events of the log that it replaces: %w", err)
	}
	return nil
}

// raftLog implements storage.RaftLog. The storage node has verdicts from the snapshot before the log is open.
type raftLog struct{ r *Replica }

func (l raftLog) open() bool {
	select {
	case <-l.r.started:
		return true
	case <-l.r.ctx.Done():
		return false
	}
}

func (l raftLog) Bounds() (first, last uint64) {
	if !l.open() {
		return 1, 0
	}
	return l.r.node.LogBounds()
}

func (l raftLog) HasEntry(index uint64) bool { return l.open() && l.r.node.HasEntry(index) }

func (l raftLog) ReadEntry(index uint64, buf []byte) ([]byte, error) {
	if !l.open() {
		return buf, l.r.ctx.Err()
	}
	return l.r.node.ReadEntry(index, buf)
}
