package web

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

func unlessFull(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !turnAway(w, r, door.Full(r.Context())) {
			next.ServeHTTP(w, r)
		}
	})
}

// turnAway reports whether it has refused the request. If full says that the connection has no place, it is served for
// one request, and only if the node's life or a lease may depend on it.
func turnAway(w http.ResponseWriter, r *http.Request, full error) bool {
	if full == nil {
		return false
	}
	w.Header().Set("Connection", "close")
	switch r.URL.Path {
	case "/livez", "/readyz", "/revoked", healthCheckPath, "/metrics", pbconnect.DriftproofRenewProcedure:
		return false
	}
	_ = connect.NewErrorWriter().Write(w, r, connectError(full))
	return true
}
