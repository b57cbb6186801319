package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/authority/consensus"
	"github.com/driftproof/driftproof/internal/authority/controller"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/monitor"
)

// Members returns the cluster's members, as far as this server knows.
func (r *Replica) Members() []*pb.Member { return r.node.Status().Members }

// status tells a door how this server sees itself. The door merges all the servers' answers.
// The first of the members is this server. A leader then lists them all, so that the door can tell whom it has not asked.
func (r *Replica) status(ctx context.Context, req *pb.StatusRequest) *pb.Response {
	var health controller.Health
	if !req.GetDoorsOnly() {
		health = r.controller.FreshHealth(ctx)
	}
	totals, known := r.knownTotals()
	freshness := pb.TotalsLastKnown
	switch s := r.raft.Load(); {
	case !known:
		freshness = pb.TotalsUnknown
	case s.Leading && s.Serving():
		freshness = pb.TotalsCurrent
	}
	node, stored := r.node.Status(), r.stored()
	own := &pb.MemberStatus{
		Role: node.Role, Term: node.Term, LastIndex: node.Last, AppliedIndex: node.Applied,
		Problem: r.ownProblem(node, stored), DiskFreeBytes: r.space.free.Load(),
		SealedBytes: stored.Bytes, SealedEvents: stored.Events, Version: r.versions().Program.Release, Zone: r.cfg.Net.Zone(),
	}
	if node.Leading && !health.Judged {
		health.Reasons = []string{"the leader has yet to hear from the storage nodes"}
	}
	if node.Leading {
		health.Reasons = append(health.Reasons, r.describeWait()...)
	}
	for _, b := range r.blockedDoors() {
		health.Reasons = append(health.Reasons, fmt.Sprintf("the door at %s gets no appends stored on set %d: check its network to that set's nodes", b.addr, b.set))
	}
	if node.Leading && totals.Shards >= state.MaxShards/10*9 {
		health.Reasons = append(health.Reasons, fmt.Sprintf("the cluster has %d shards, and can never have more than %d: "+
			"`driftproof pool delete` or `pool shrink` gives back a pool's shards that have stored nothing", totals.Shards, state.MaxShards))
	}
	if node.SlowItself && own.GetProblem() == "" {
		own.Problem = "is much slower than its peers: check its disk and CPU"
	}
	if node.Leading {
		health.Reasons = slices.Concat(health.Reasons, r.controller.SlowDisks(), r.cfg.Net.ExpiringSoon())
	}
	members := []*pb.MemberStatus{own}
	if node.Leading {
		for _, m := range node.Members {
			members = append(members, &pb.MemberStatus{Member: m})
		}
	}
	slow := r.describeSlow(node.View)
	programs := slices.Concat([]*pb.NodeProgram{controller.DescribeProgram(r.cfg.ID, true, r.versions().Program)}, health.Programs, r.doors.programs())
	r.doors.mu.RLock()
	defer r.doors.mu.RUnlock()
	return &pb.Response{Body: &pb.Response_Status{Status: &pb.ClusterStatus{
		Reasons: health.Reasons, Leader: node.Leader, Term: node.Term, Members: members, Gateways: r.doors.gatewaysToTell(node.Leader != 0 && !node.Leading),
		Sessions: uint64(totals.Sessions), Shards: uint64(totals.Shards), Events: totals.Events,
		ServiceTimeMs: uint64(totals.ServiceTime.Milliseconds()), Totals: freshness, Sets: health.Sets, Slow: slow, FailingShards: uint64(totals.Failing),
		ClusterVersion: r.clusterVersion().GetVersion(), Programs: programs, PreferredZones: health.Preferred, DoorZones: r.doors.zonesLocked(node.Members),
	}}}
}

// ownProblem is what the server finds wrong with itself, for both the status and the metrics.
func (r *Replica) ownProblem(node consensus.Status, stored monitor.Stored) string {
	if expired := r.cfg.Net.Expired(); expired != "" {
		return expired
	}
	if r.space.isFull() {
		return monitor.SpaceProblem(stored.Problem)
	}
	if node.StuckFor > sets.DiskHangsAfter && node.StuckOnRecord {
		return sets.DiskHangs + ": " + node.Problem
	} else if node.StuckFor > sets.DiskHangsAfter {
		return sets.DiskHangs
	}
	if node.Leader == 0 && node.Problem != "" && r.checkVersion() != nil {
		return node.Problem + "; its data is of an earlier version, and it refuses any node that still runs at that version, as its log then says"
	}
	return cmp.Or(node.Problem, stored.Problem, r.snapshots.problem(), r.doorProblem(node.Members))
}

// doorProblem compares the address that clients are given for this server with the server's own setting.
func (r *Replica) doorProblem(members []*pb.Member) string {
	doorIn := func(list []*pb.Member) string {
		if i := slices.IndexFunc(list, func(m *pb.Member) bool { return m.GetId() == r.cfg.ID }); i >= 0 {
			return list[i].GetDoorAddr()
		}
		return ""
	}
	if given, own := doorIn(members), doorIn(r.cfg.Seeds); given != "" && own != "" && !strings.EqualFold(given, own) {
		return fmt.Sprintf("has its door at %s, but clients are sent to %s: correct its `member` setting, or replace it if it was added with a wrong address", own, given)
	}
	return ""
}

// stored sums up the sets on this server's own disk.
func (r *Replica) stored() (sum monitor.Stored) {
	s := r.raft.Load()
	views, _ := r.viewSets(s) // before the report, so that what is due was due by then
	report, _ := r.storage.Report(r.ctx)
	sum = monitor.SumUp(report)
	for _, v := range views {
		if own := sets.Find(sets.Nodes(v), r.cfg.ID); own != nil && s.Leader != 0 {
			sum.Problem = cmp.Or(sum.Problem, v.Trouble(own, sets.Report{NodeReport: report}))
		}
	}
	return sum
}

// Whole implements door.Voter. A rolling restart goes by it, and must not take the next server while this one lacks events.
// It does not wait for a set that the server is only joining, nor for events that no peer can give.
func (r *Replica) Whole(afresh bool) error {
	if err := r.caughtUpLately(afresh); err != nil {
		return err
	}
	if r.whole.Load() {
		return nil
	}
	views, err := r.viewSets(r.raft.Load())
	if err != nil {
		return err
	}
	report, _ := r.storage.Report(r.ctx)
	for _, v := range views {
		own, said := sets.Find(v.GetMembers(), r.cfg.ID), sets.Report{NodeReport: report}
		if own != nil && !v.HasCopy(own, said) && said.Of(v.ID).GetProblem() == "" {
			return fmt.Errorf("the server %s", v.Trouble(own, said))
		}
	}
	r.whole.Store(true)
	return nil
}

// describeSlow names this server if it is slow. The leader also names the slow storage nodes and doors.
func (r *Replica) describeSlow(v consensus.View) (names []string) {
	if v.Slow {
		names = append(names, fmt.Sprint("server ", r.cfg.ID))
	}
	if !v.Leading {
		return names
	}
	names = append(names, r.controller.SlowNodes()...)
	r.doors.mu.RLock()
	defer r.doors.mu.RUnlock()
	for _, addr := range r.doors.slow {
		names = append(names, "the door at "+addr)
	}
	return names
}
