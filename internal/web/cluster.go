package web

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
)

// ClusterHeader carries a cluster's id: in a reply the door's own, and in a request the one that the caller expects.
const ClusterHeader = "Driftproof-Cluster"

// onlyFor refuses a request that is meant for another cluster, before its key or its body is looked at.
func onlyFor(cluster string, next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(ClusterHeader, cluster)
		for _, expected := range r.Header.Values(ClusterHeader) {
			if expected != "" && expected != cluster {
				w.Header().Set("Connection", "close") // a load balancer may pick another door next time
				_ = refusals.Write(w, r, connectError(door.WrongCluster(cluster, expected)))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
