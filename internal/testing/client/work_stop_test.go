package client_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// slowToClose holds back each request to close a session, until a channel is closed.
type slowToClose struct {
	net.Conn
	until <-chan struct{}
}

func (c slowToClose) Write(p []byte) (int, error) {
	var passed []byte
	frames := wire.NewReader(bytes.NewReader(p))
	for kind, body, err := frames.Next(); err == nil; kind, body, err = frames.Next() {
		var r pb.Request
		if _, coded, _ := wire.SplitID(body); kind != wire.TypeRequest || wire.ParseMessage(coded, &r) != nil || r.GetCloseSession() == nil {
			passed = wire.AppendFrame(passed, kind, body)
			continue
		}
		held := wire.AppendFrame(nil, kind, body)
		go func() {
			<-c.until
			_, _ = c.Conn.Write(held)
		}()
	}
	_, err := c.Conn.Write(passed)
	return len(p), err
}

func TestASlowCloseIsNotTakenForAnOutage(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	expired := make(chan struct{})
	observer, c := cluster.Client(), cluster.Client(quiet, func(config *driftproof.Config) {
		config.Lease = 3 * time.Second
		config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return slowToClose{conn, expired}, err
		}
	})
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 2, Partitions: 1}))
	working, stop := context.WithCancel(ctx)
	defer stop()
	returned := make(chan error, 1)
	go func() {
		returned <- c.WorkBlocks(working, "scans", func(b *driftproof.Block) error {
			stop()
			<-b.Draining().Done()
			return nil
		})
	}()
	<-working.Done()
	eventually(t, "the session has run out", func() bool { return must(observer.Admin().Status(ctx))(t).Sessions == 0 })
	close(expired)
	check(t, receive(ctx, t, returned))
}

func TestAHandlerThatSharesTheWorkersContextStopsWithoutAWarning(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var logged strings.Builder
	c := cluster.Client(func(config *driftproof.Config) { config.Logger = slog.New(slog.NewTextHandler(&logged, nil)) })
	check(t, c.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: 1}))
	for _, why := range []func(context.Context) error{context.Context.Err, context.Cause} {
		working, stop := context.WithCancelCause(ctx)
		check(t, c.Work(working, "scans", func(*driftproof.Lease) error {
			stop(errors.New("terminated signal received"))
			return why(working)
		}))
		stop(nil)
	}
	if check(t, c.Close()); strings.Contains(logged.String(), "a handler failed") {
		t.Error(logged.String())
	}
}
