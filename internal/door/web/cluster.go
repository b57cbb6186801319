package web

import (
	"context"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
)

// ClusterHeader carries a cluster's id: in a reply the door's own, and in a request the one that the caller expects.
const ClusterHeader = "Driftproof-Cluster"

// FoundingHeader is the same for the cluster's first epoch, which tells it from one that was founded again under its id.
const FoundingHeader = "Driftproof-Founding"

// DoorHeader tells a client behind a load balancer whether two of its connections lead to the same door.
const DoorHeader = "Driftproof-Door"

// onlyFor refuses a request that is meant for another cluster, before its key or its body is looked at.
func onlyFor(cluster string, d *door.Door, next http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(ClusterHeader, cluster)
		w.Header().Set(DoorHeader, d.Name())
		if err := checkCluster(cluster, r); err != nil {
			w.Header().Set("Connection", "close") // a load balancer may pick another door next time
			_ = refusals.Write(w, r, connectError(err))
			return
		}
		if founding := d.Founding(); founding != 0 {
			w.Header().Set(FoundingHeader, epoch.Name(founding))
		}
		next.ServeHTTP(w, r)
	})
}

func checkCluster(cluster string, r *http.Request) error {
	for _, expected := range r.Header.Values(ClusterHeader) {
		if expected != "" && expected != cluster {
			return door.WrongCluster(cluster, expected)
		}
	}
	expected := r.Header.Get(FoundingHeader)
	if expected == "" {
		return nil
	}
	founding, err := strconv.ParseUint(expected, 16, 64)
	if err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID, "the %s header takes what a reply had in it, and not %.40q", FoundingHeader, expected)
	}
	return door.ExpectFounding(r.Context(), founding)
}

func (s service) RaiseVersion(ctx context.Context, req *pb.RaiseVersionRequest) (*pb.Done, error) {
	return call(ctx, s, &pb.Request{Body: &pb.Request_RaiseVersion{RaiseVersion: req}}, done)
}
