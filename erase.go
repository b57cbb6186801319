package driftproof

import (
	"context"
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const erasurePoll = 250 * time.Millisecond

// Erasure is the progress of an erasure, which removes trimmed events from every disk and from the archive.
type Erasure struct {
	// Index is the log index at which it was asked for. It covers every event trimmed before then.
	Index uint64
	// Done says that they are gone.
	Done bool
	// Waiting says what the cluster is waiting for, unless it is done.
	Waiting []string
}

// Erase removes all events trimmed so far from every disk and from the archive, and returns when they are gone.
// That takes every node, so it waits for one that is down until that returns or is removed. Appends go on meanwhile,
// and the erasure goes on if ctx ends. Backups are not touched.
func (a Admin) Erase(ctx context.Context) error {
	e, err := a.BeginErasure(ctx)
	if err != nil {
		return err
	}
	return a.AwaitErasure(ctx, e.Index, nil)
}

// BeginErasure is Erase without the wait. It starts any unfinished erasure afresh.
func (a Admin) BeginErasure(ctx context.Context) (Erasure, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Erase{Erase: &pb.EraseRequest{}}}, 0)
	return Erasure{Index: reply.GetErasure().GetIndex()}, err
}

// Erasure describes the latest erasure. Its Index is 0 if there never was one.
func (a Admin) Erasure(ctx context.Context) (Erasure, error) {
	e, err := a.getErasure(ctx)
	return Erasure{e.GetIndex(), e.GetIndex() != 0 && e.GetDone() == e.GetIndex(), e.GetWaiting()}, err
}

// AwaitErasure returns when the erasure of an index is done. It calls waiting, unless that is nil, with each answer until then.
func (a Admin) AwaitErasure(ctx context.Context, index uint64, waiting func([]string)) error {
	for {
		e, err := a.getErasure(ctx)
		switch {
		case err != nil || e.GetDone() >= index:
			return err
		case e.GetIndex() < index:
			return errors.New("driftproof: the cluster knows of no such erasure, as can happen after a vouch or a restore: erase again")
		case waiting != nil:
			waiting(e.GetWaiting())
		}
		if err := clock.Sleep(ctx, a.client.clock, erasurePoll); err != nil {
			return context.Cause(ctx)
		}
	}
}

func (a Admin) getErasure(ctx context.Context) (*pb.Erasure, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_GetErasure{GetErasure: &pb.GetErasureRequest{}}}, 0)
	return reply.GetErasure(), err
}
