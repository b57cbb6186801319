package replica

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/storage"
)

// readable is the replica as its readers see it. It implements query.Server.
type readable struct{ *Replica }

func (r readable) View(f func(*state.Machine) error) (uint64, error) { return r.view(f) }

func (r readable) Peek(f func(*state.Machine)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	f(r.machine)
}

func (r readable) Barrier(ctx context.Context) error {
	return asked{Replica: r.Replica, ctx: ctx}.barrier()
}
func (r readable) KeepingUp() bool                              { return r.keepingUp() }
func (r readable) Sure() bool                                   { return r.raft.Load().Sure }
func (r readable) UnderLeader() context.Context                 { return r.raft.Load().Ctx }
func (r readable) AwaitOwn(ctx context.Context, s query.Source) { r.controller.Nodes.AwaitOwn(ctx, s) }

func (r readable) AnswersItself(s query.Source, local bool) bool {
	return r.controller.Nodes.AnswersItself(s, local)
}

func (r readable) Ask(ctx context.Context, s query.Source, local bool, question func(storage.History) error) error {
	return r.controller.Nodes.Ask(ctx, s, local, question)
}
