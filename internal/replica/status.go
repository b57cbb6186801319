package replica

import (
	"cmp"
	"fmt"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// Members returns the cluster's members, as far as this server knows.
func (r *Replica) Members() []*pb.Member { return r.node.Status().Members }

// status tells a door how this server sees itself. The door merges all the servers' answers.
func (r *Replica) status() *pb.Response {
	totals, known := r.knownTotals()
	freshness := pb.TotalsLastKnown
	switch s := r.standing.Load(); {
	case !known:
		freshness = pb.TotalsUnknown
	case s.Leading && s.serving():
		freshness = pb.TotalsCurrent
	}
	node, stored := r.node.Status(), r.store.Stats()
	own := &pb.MemberStatus{
		Role: node.Role, Term: node.Term, LastIndex: node.Last, AppliedIndex: node.Applied,
		Problem: cmp.Or(node.Problem, stored.Problem), DiskFreeBytes: r.free.Load(),
		SealedBytes: stored.SealedBytes, SealedEvents: stored.SealedEvents, Version: version.String(),
	}
	if r.diskFull() {
		own.Problem = fmt.Sprintf("has less than its reserve of %d MiB free on its disk", diskReserve>>20)
	}
	r.doors.mu.RLock()
	defer r.doors.mu.RUnlock()
	return &pb.Response{Body: &pb.Response_Status{Status: &pb.ClusterStatus{
		Leader: node.Leader, Term: node.Term, Members: []*pb.MemberStatus{own}, Gateways: r.doors.gatewaysLocked(),
		Sessions: uint64(totals.Sessions), Shards: uint64(totals.Shards), Events: totals.Events,
		ServiceTimeMs: uint64(totals.ServiceTime.Milliseconds()), Totals: freshness,
	}}}
}
