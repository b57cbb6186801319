package replica

import (
	"context"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/turns"
)

// withPool returns a server whose pool has three events of a size in each of the streams p/0 and p/1.
func withPool(t *testing.T, size int) *rig {
	r := startAlone(t)
	r.call(&pb.Request{Body: &pb.Request_PutPool{PutPool: &pb.PoolSpec{Name: "p", Shards: 2, RebalanceDelayMs: 1}}})
	session := r.acquire("other").session
	r.call(&pb.Request{Body: &pb.Request_JoinPool{JoinPool: &pb.JoinPoolRequest{Session: session, Counter: 2, Have: 1, Pool: "p"}}})
	var grants []*pb.Change
	r.until("both shards are granted", func() bool {
		grants = r.call(&pb.Request{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{Session: session, Have: 1}}}).GetUpdate().GetChanges()
		return len(grants) == 2
	})
	for _, grant := range grants {
		r.fill(lease{session, grant}, 1, 3, size)
	}
	return r
}

func TestAFeedTakesAPoolsEventsWhileApplyHasTheState(t *testing.T) {
	r := withPool(t, 10)
	r.aroundPage.Store(new(func(_ context.Context, read func()) {
		r.mu.Lock()
		stuck := time.AfterFunc(20*time.Second, r.mu.Unlock)
		if read(); stuck.Stop() {
			r.mu.Unlock()
		} else {
			t.Error("the page waited for the state's lock")
		}
	}))
	r.consume(&pb.FeedRequest{}).drain(map[string]uint64{"p/0": 4, "p/1": 4}, nil)
	if r.aroundPage.Load() != nil {
		t.Error("no page was read from the node")
	}
}

func TestAFeedTellsOfAPoolsTrimsThatComeWhileItsPageIsRead(t *testing.T) {
	for name, first := range map[string]bool{"the first trim of all": true, "a later trim": false} {
		t.Run(name, func(t *testing.T) {
			r := withPool(t, 1000)
			r.sealWith(6)
			c, next := r.consume(&pb.FeedRequest{}), map[string]uint64{"p/1": 4}
			if !first {
				r.call(trim("p/1", 2))
				c.next["p/1"] = 2
			}
			reading, trimmed, drained := make(chan struct{}), make(chan struct{}), make(chan struct{})
			r.aroundPage.Store(new(func(ctx context.Context, read func()) {
				close(reading)
				_ = turns.Away(ctx, func() error {
					<-trimmed
					return nil
				})
				read()
			}))
			go func() {
				defer close(drained)
				c.drain(next, map[string]uint64{"p/0": 4})
			}()
			<-reading
			r.call(trim("p/0", 4))
			r.until("the trimmed events are freed", func() bool { return r.stored().Events <= 3 })
			close(trimmed)
			<-drained
		})
	}
}
