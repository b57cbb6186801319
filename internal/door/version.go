package door

import (
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Version returns the cluster's.
func (d *Door) Version() uint8 { return d.cfg.Net.Versions().Current() }

// refuseUnknown keeps what the cluster's version does not know out of the log, where it would stop the servers.
// It returns a coded refusal, or nil. Queries change nothing, so their unknown fields are ignored.
func (d *Door) refuseUnknown(req *pb.Request) []byte {
	if wire.Lane(req) == 0 && !wire.IsStamped(req) {
		return nil
	}
	v := d.Version()
	if wire.IsVouch(req) { // it is never logged, and must work on data of any version
		v = d.cfg.Net.Versions().Program.Newest
	}
	if what := wire.Unknown(req, v); what != "" {
		return wire.Failure(pb.Code_CODE_INVALID, "the cluster is at version %d, which has no %s: correct the request, or upgrade the cluster", v, what)
	}
	return nil
}

// mergePrograms lists each node's program once. Every server names its own and its gateways', and the leader also the storage nodes'.
func mergePrograms(status *pb.ClusterStatus, views []*pb.ClusterStatus) {
	var servers, others []*pb.NodeProgram
	for _, v := range views {
		status.ClusterVersion = max(status.GetClusterVersion(), v.GetClusterVersion())
		for i, p := range v.GetPrograms() {
			if i == 0 {
				servers = append(servers, p)
			} else if !slices.ContainsFunc(others, func(o *pb.NodeProgram) bool { return o.GetNode() == p.GetNode() }) {
				others = append(others, p)
			}
		}
	}
	status.Programs = append(servers, others...)
}
