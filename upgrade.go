package driftproof

import (
	"context"
	"math"

	"github.com/driftproof/driftproof/internal/pb"
)

// NodeProgram says which release a node runs.
type NodeProgram struct {
	// Node is such as "server 1", "storage node 6" or "gateway gw1:7400".
	Node    string
	Release string
	// NewestVersion is the highest version of the cluster that the release supports.
	NewestVersion int
}

// RaiseVersion ends an upgrade: the cluster begins to use the formats and features of the given version. No node
// can then go back to a release that does not support it. It fails with ErrRefused unless every server and storage
// node answers, and they and the gateways all support the version. Calling it twice changes nothing.
func (a Admin) RaiseVersion(ctx context.Context, version int) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_RaiseVersion{RaiseVersion: &pb.RaiseVersionRequest{Version: uint32(min(max(version, 0), math.MaxInt32))}}})
}
