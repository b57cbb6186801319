package driftproof

import (
	"context"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/client/private"
	"github.com/driftproof/driftproof/internal/pb"
)

// Group is a consumer group: a feed that is split into shares, which the service deals to consumers as it deals a
// pool's shards. Groups and pools have one set of names, and Admin's calls for pools also describe, pause and retire groups.
type Group struct {
	Name string
	// Prefix selects streams by name. Empty selects all.
	Prefix string
	// Shares is from 1 to 1,024, and bounds how many consumers can work at once.
	Shares int
	// FromNow begins with the events that follow the group's creation, and not with the oldest.
	FromNow bool
	// These are as for a Pool. PutGroup can change only them.
	MaxPerWorker   int
	RebalanceDelay time.Duration
	ByCount        bool
}

// PutGroup creates a consumer group. Calling it twice changes nothing. Every key that may write under "<Name>/" can
// then consume the group's streams, so the caller's key must reach both.
func (a Admin) PutGroup(ctx context.Context, g Group) error {
	if err := checkPrefix(g.Prefix); err != nil {
		return err
	}
	return a.putPool(ctx, Pool{Name: g.Name, Shards: g.Shares, MaxPerWorker: g.MaxPerWorker, RebalanceDelay: g.RebalanceDelay, ByCount: g.ByCount},
		&pb.GroupSpec{Prefix: g.Prefix, FromNow: g.FromNow})
}

func init() {
	private.PauseForResize = func(ctx context.Context, admin any, name string) (func(context.Context) error, error) {
		a := admin.(Admin)
		enter := func(ctx context.Context, state pb.PoolState) error {
			return a.do(ctx, &pb.Request{Body: &pb.Request_SetPoolState{SetPoolState: &pb.SetPoolStateRequest{Name: name, State: state, ForResize: true}}})
		}
		return func(ctx context.Context) error { return enter(ctx, pb.PoolState_POOL_STATE_ACTIVE) }, enter(ctx, pb.PoolState_POOL_STATE_PAUSED)
	}
}

// ResizeGroup changes the number of a group's shares. Each begins where the slowest old one was, so no event is skipped, and some may come again.
// It returns ErrRefused while a share is held, so pause the group first. Consumers that keep their own positions get ErrInvalid until it is resized back.
func (a Admin) ResizeGroup(ctx context.Context, name string, shares int) error {
	if err := checkNames(name); err != nil {
		return err
	} else if !fitsUint32(shares) {
		return invalid(fmt.Errorf("a group cannot have %d shares", shares))
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_ResizeGroup{ResizeGroup: &pb.ResizeGroupRequest{Name: name, Shares: uint32(shares)}}})
}

// DeleteGroup is DeletePool for a consumer group. Its positions are dropped, and the streams that it reads stay.
func (a Admin) DeleteGroup(ctx context.Context, name string) error {
	if err := checkNames(name); err != nil {
		return err
	}
	return a.do(ctx, &pb.Request{Body: &pb.Request_DeletePool{DeletePool: &pb.DeletePoolRequest{Name: name, Group: true}}})
}
