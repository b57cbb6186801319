package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestAReadFromATimeStopsScanningTheEventsFromBeforeTheUpgrade(t *testing.T) {
	r := startOld(t)
	l := r.acquire("a")
	r.fill(l, 1, 1000, 1)
	r.wallAhead.Add(int64(time.Hour))
	r.append(l, 1001, "wanted")
	since := r.call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a", Last: 1}}}).GetRead().GetEvents()[0].GetTimeUnixMs()
	r.raise()
	var fromTheStart atomic.Bool
	r.bent.Store(&bentHistory{beforeRead: func(_ context.Context, from wire.Seq) error {
		fromTheStart.CompareAndSwap(false, from == 1)
		return nil
	}})
	r.until("a read leaves the early events alone", func() bool {
		fromTheStart.Store(false)
		since-- // so that no search is remembered
		page := r.call(&pb.Request{Body: &pb.Request_Read{Read: &pb.ReadRequest{Shard: "a", SinceUnixMs: since}}}).GetRead()
		if got := numbers(page.GetEvents()); !slices.Equal(got, []uint64{1001}) {
			t.Fatalf("the read gave %v", got)
		}
		return !fromTheStart.Load()
	})
}
