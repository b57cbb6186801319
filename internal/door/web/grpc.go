package web

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	healthCheckPath = "/" + grpchealth.HealthV1ServiceName + "/Check"
	// maxNameRequestBytes fits a request that holds only a name.
	maxNameRequestBytes = 4 << 10
)

// serveStandardGRPC adds the health service, which like /readyz needs no key, and reflection, which does.
func serveStandardGRPC(mux *http.ServeMux, d *door.Door, c clock.Clock) {
	small := connect.WithReadMaxBytes(maxNameRequestBytes)
	mux.Handle(grpchealth.NewHandler(readiness{d}, small))
	reflector := grpcreflect.NewStaticReflector(pbconnect.DriftproofName)
	for _, version := range []func(*grpcreflect.Reflector, ...connect.HandlerOption) (string, http.Handler){grpcreflect.NewHandlerV1, grpcreflect.NewHandlerV1Alpha} {
		path, handler := version(reflector, small)
		mux.Handle(path, authenticated(d.Authenticate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handler.ServeHTTP(&timedWriter{ResponseWriter: w, clock: c}, r)
		})))
	}
}

type readiness struct{ door *door.Door }

func (r readiness) Check(_ context.Context, req *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	switch {
	case req.Service != "" && req.Service != pbconnect.DriftproofName:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("there is no service %q: ask about %q", req.Service, pbconnect.DriftproofName))
	case r.door.Ready() != nil:
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
