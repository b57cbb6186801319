package web

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

const (
	// maxCalls bounds the calls other than renewals that are in flight on one HTTP/2 connection. The connection
	// allows twice as many streams, since a client with none left queues its renewals behind its long polls.
	maxCalls   = 4096
	maxStreams = 2 * maxCalls
)

// connUse is what the calls of one connection hold.
type connUse struct {
	calls      atomic.Int32
	replyBytes atomic.Int64
}

type connUseInContext struct{}

func useOf(ctx context.Context) *connUse { return ctx.Value(connUseInContext{}).(*connUse) }

// withConn prepares the context of a connection's calls.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(door.WithConn(ctx, conn), connUseInContext{}, new(connUse))
}

// sparingRenewals sends renewals to a handler of their own, and keeps other calls from taking all of a connection's streams.
func sparingRenewals(renewals, others http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == pbconnect.DriftproofRenewProcedure {
			renewals.ServeHTTP(w, r)
			return
		}
		calls := &useOf(r.Context()).calls
		defer calls.Add(-1)
		if calls.Add(1) > maxCalls {
			_ = refusals.Write(w, r, connectError(pb.Errorf(pb.Code_CODE_UNAVAILABLE,
				"a connection can have %d calls in flight besides renewals: send this one again later, or on another connection", maxCalls)))
			return
		}
		others.ServeHTTP(w, r)
	})
}
