package replica

import (
	"context"

	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// controlled is the replica as its controller sees it. It implements controller.Server.
type controlled struct{ *Replica }

func (r controlled) Raft() *controller.RaftView         { return r.raft.Load() }
func (r controlled) FirstKept(id wire.ShardID) wire.Seq { return r.firstKept(id) }
func (r controlled) Erasure() *pb.ErasureState          { return r.erasure() }
func (r controlled) Version() uint32                    { return r.version.Load() }
func (r controlled) Inquiring() bool                    { return r.inquiry.unproven.Load() }
func (r controlled) Announce()                          { r.announce() }
func (r controlled) RUnlock()                           { r.mu.RUnlock() }

func (r controlled) RLock() (*state.Machine, uint64) {
	r.mu.RLock()
	return r.machine, r.index
}

func (r controlled) ViewAs(s *controller.RaftView, f func(*state.Machine) error) (uint64, error) {
	return r.viewAs(s, f)
}

func (r controlled) Submit(ctx context.Context, s *controller.RaftView, req *pb.Request) error {
	return r.submit(ctx, s, req)
}
