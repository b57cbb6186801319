package replica

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// peekCounter counts how often a query takes the state's lock.
type peekCounter struct {
	readable
	peeks int
}

func (c *peekCounter) Peek(f func(*state.Machine)) {
	c.peeks++
	c.readable.Peek(f)
}

func TestTheTrialOfARuleLetsAppendsPassMoreOftenIfStreamsHaveManyReaders(t *testing.T) {
	const groups, streams = 128, 512
	r := startAlone(t)
	for i := range groups {
		r.call(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: fmt.Sprint("g", i), Shards: 1, Group: &pb.GroupSpec{}}}})
	}
	acquire := &pb.AcquireRequest{Session: r.acquire("first").session, Counter: 2, Have: 1}
	for i := range streams {
		acquire.Shards = append(acquire.Shards, fmt.Sprint("read/", i))
	}
	var appending sync.WaitGroup
	for _, grant := range r.call(&pb.Request{Body: &pb.Request_Acquire{Acquire: acquire}}).GetUpdate().GetChanges() {
		appending.Go(func() {
			if got := r.append(lease{acquire.Session, grant}, 1, "x"); got != wire.Stored {
				t.Errorf("an append got %v", got)
			}
		})
	}
	appending.Wait()

	steps := func(prefix string) int {
		server := &peekCounter{readable: readable{r.Replica}}
		call := query.New(query.Config{Clock: r.cfg.Clock}, server, r.controller.Nodes).Call(r.ctx, nil, &pb.Request{KeyId: r.root.GetId()}, nil)
		must(call.TryRule(&pb.RetentionRule{Name: prefix, IsPrefix: true, MaxAgeMs: 3600_000}, func(context.Context, query.Trial) ([]wire.Seq, error) { return nil, nil }))
		return server.peeks
	}
	if read, empty := steps("read/"), steps("empty/"); read < empty+3 {
		t.Errorf("%d streams with %d readers each take %d steps, and none take %d", streams, groups, read, empty)
	}
}
