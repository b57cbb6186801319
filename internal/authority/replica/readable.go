package replica

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/state"
)

// readable is the replica as its readers see it. It implements query.Server.
type readable struct{ *Replica }

func (r readable) View(f func(*state.Machine) error) (uint64, error) { return r.view(f) }

func (r readable) Peek(f func(*state.Machine)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	f(r.machine)
}

func (r readable) Barrier(ctx context.Context) error { return r.readBarrier(ctx) }
func (r readable) KeepingUp() bool                   { return r.keepingUp() }
func (r readable) Sure() bool                        { return r.raft.Load().Sure }
func (r readable) UnderLeader() context.Context      { return r.raft.Load().Ctx }

// InReadersTurn implements door.Voter.
func (r *Replica) InReadersTurn(ctx context.Context, reader any, work func() error) error {
	return r.readers.InDoorsTurn(ctx, reader, work)
}
