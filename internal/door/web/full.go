package web

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/pb/pbconnect"
)

// unlessFull serves a connection that came while the door was full for one request, and only if the
// node's life or a lease may depend on it.
func unlessFull(next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if full := door.Full(r.Context()); full != nil {
			w.Header().Set("Connection", "close")
			switch r.URL.Path {
			case "/livez", "/readyz", healthCheckPath, "/metrics", pbconnect.DriftproofRenewProcedure:
			default:
				_ = refusals.Write(w, r, connectError(full))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
