package web_test

import (
	"context"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestLongPollsLeaveRoomForRenewals(t *testing.T) {
	t.Parallel()
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	c := apiDial(t, cluster, cluster.Servers()[0], "", true)
	session := c.open()

	ctx, cancel := context.WithCancel(c.ctx)
	var polls sync.WaitGroup
	defer polls.Wait()
	defer cancel()
	const allowed = 4096
	ended := make(chan error, allowed+1)
	for range allowed + 1 {
		polls.Go(func() {
			_, err := c.Changes(ctx, &pb.ChangesRequest{Session: session, WaitMs: 30_000})
			ended <- err
		})
	}
	if err := <-ended; connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("the poll past the limit ended with %v", err)
	}
	if update, err := c.Renew(c.ctx, &pb.RenewRequest{Session: session, Number: 1}); update.GetHoldMs() == 0 {
		t.Fatalf("the renewal got %v, %v", update, err)
	}
}
