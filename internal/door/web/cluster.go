package web

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/pb"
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

func (s service) RaiseVersion(ctx context.Context, req *pb.RaiseVersionRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_RaiseVersion{RaiseVersion: req}}, done)
}
