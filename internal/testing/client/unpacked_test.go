package client_test

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// asRelease3835a9c hides from the cluster what that release's servers ignore in a request for a page.
func asRelease3835a9c(c *driftproof.Config) {
	c.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		door, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			_, _ = io.Copy(far, door)
		}()
		go func() {
			defer door.Close()
			for frames := wire.NewReader(far); ; {
				kind, body, err := frames.Next()
				if err != nil {
					return
				}
				r := new(pb.Request)
				if id, rest, _ := wire.SplitID(body); kind == wire.TypeRequest && wire.ParseMessage(rest, r) == nil && r.GetFeed() != nil {
					r.Packed, r.PayloadRefs, r.Early, r.PreferServer = false, false, false, 0
					body = wire.AppendMessage(wire.AppendID(nil, id), r)
				}
				_, _ = door.Write(wire.AppendFrame(nil, kind, body))
			}
		}()
		return near, nil
	}
}

func TestAFeedSkipsNothingAtServersThatPackNoPages(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	const events = 40
	l := must(cluster.Client(longLease).Acquire(ctx, "s"))(t)
	for range events {
		must(l.Append(nil, make([]byte, 600<<10)))(t)
	}
	next := driftproof.Seq(1)
	for page, err := range cluster.Client(longLease, asRelease3835a9c).Feed(ctx, driftproof.FeedOptions{}) {
		check(t, err)
		for _, e := range page.Events {
			if e.Seq != next {
				t.Fatalf("got event %d in place of %d", e.Seq, next)
			}
			next++
		}
		time.Sleep(30 * time.Millisecond) // any pages that were asked for early arrive meanwhile
	}
	if next != events+1 {
		t.Errorf("the feed ended before event %d", next)
	}
}
