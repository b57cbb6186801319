package driftproof

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// Member is a server of the cluster.
type Member struct {
	ID uint64
	// PeerAddr is where other nodes reach it, and DoorAddr where clients do.
	PeerAddr, DoorAddr string
	// Learner says that it does not vote yet.
	Learner bool
}

// MemberStatus says how a server is doing.
type MemberStatus struct {
	Member
	// Role is leader, follower, candidate, learner, unsure or unreachable.
	Role                          string
	Term, LastIndex, AppliedIndex uint64
	// Lag counts the log entries by which it is behind the leader, or with no leader behind the server that has applied the most.
	Lag uint64
	// Problem says what is wrong, or what the server waits for. It is empty if the server is well.
	Problem                                  string
	DiskFreeBytes, SealedBytes, SealedEvents uint64
	Version                                  string
}

// Health sums up a cluster.
type Health string

// A cluster takes appends to every shard unless it is Down.
const (
	Healthy  Health = "healthy"
	Degraded Health = "degraded"
	Down     Health = "down"
)

// Totals says how fresh the counts in a Status are.
type Totals string

const (
	// TotalsCurrent are those of a working leader.
	TotalsCurrent Totals = pb.TotalsCurrent
	// TotalsLastKnown are those of the server that has applied the most. They may lack the latest changes.
	TotalsLastKnown Totals = pb.TotalsLastKnown
	// TotalsUnknown says that no server that answered has loaded its data. The counts are then 0.
	TotalsUnknown Totals = pb.TotalsUnknown
)

// Status says how a cluster is doing.
type Status struct {
	Cluster string
	Health  Health
	// Reasons say why the cluster is not healthy.
	Reasons []string
	// Slow names the nodes that are much slower than their peers, such as "server 2". Work has moved
	// away from them, and they do not make the cluster degraded.
	Slow []string
	// Leader is a member's id, or 0 if there is none.
	Leader, Term             uint64
	Members                  []MemberStatus
	Gateways                 []string
	Sessions, Shards, Events uint64
	// ServiceTime is the time that the cluster has had a leader. Leases expire by it.
	ServiceTime time.Duration
	// Totals says how fresh Sessions, Shards, Events and ServiceTime are.
	Totals Totals
	// Sets are the storage sets, in the order of their ids. It is empty if Totals is TotalsUnknown.
	Sets []StorageSet
	// ClusterVersion decides the formats that the nodes speak and write. See Admin.RaiseVersion.
	ClusterVersion int
	// Programs say what each server, storage node and gateway that answered is running.
	Programs []NodeProgram
}

// Status asks how the cluster is doing. It needs no quorum.
func (a Admin) Status(ctx context.Context) (Status, error) {
	reply, err := a.client.call(ctx, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}, 0)
	s := reply.GetStatus()
	status := Status{
		Cluster: s.GetCluster(), Health: Health(s.GetHealth()), Reasons: s.GetReasons(), Leader: s.GetLeader(), Term: s.GetTerm(),
		Gateways: s.GetGateways(), Sessions: s.GetSessions(), Shards: s.GetShards(), Events: s.GetEvents(),
		ServiceTime: millis(s.GetServiceTimeMs()), Totals: Totals(s.GetTotals()), Slow: s.GetSlow(), ClusterVersion: int(s.GetClusterVersion()),
	}
	for _, p := range s.GetPrograms() {
		status.Programs = append(status.Programs, NodeProgram{p.GetNode(), p.GetRelease(), int(p.GetNewestVersion())})
	}
	for _, ms := range s.GetMembers() {
		m := ms.GetMember()
		status.Members = append(status.Members, MemberStatus{
			Member: Member{ID: m.GetId(), PeerAddr: m.GetPeerAddr(), DoorAddr: m.GetDoorAddr(), Learner: m.GetLearner()},
			Role:   ms.Role, Term: ms.Term, LastIndex: ms.LastIndex, AppliedIndex: ms.AppliedIndex, Lag: ms.Lag, Problem: ms.Problem,
			DiskFreeBytes: ms.DiskFreeBytes, SealedBytes: ms.SealedBytes, SealedEvents: ms.SealedEvents, Version: ms.Version,
		})
	}
	for _, set := range s.GetSets() {
		status.Sets = append(status.Sets, setOf(set))
	}
	return status, err
}

// AddMember adds a server as a learner. It becomes a voter once it has caught up.
func (a Admin) AddMember(ctx context.Context, m Member) error {
	if err := checkNames(m.PeerAddr, m.DoorAddr); err != nil {
		return err
	}
	return a.member(ctx, pb.MemberRequest_ACTION_ADD, &pb.Member{Id: m.ID, PeerAddr: m.PeerAddr, DoorAddr: m.DoorAddr})
}

// RemoveMember removes a server. Once it has returned nil, that server can be stopped for good. It
// fails with ErrRefused if the rest would have no working majority.
func (a Admin) RemoveMember(ctx context.Context, id uint64) error {
	return a.member(ctx, pb.MemberRequest_ACTION_REMOVE, &pb.Member{Id: id})
}

// TransferLeadership makes a server the leader. It fails with ErrRefused if that server is down or unsure.
func (a Admin) TransferLeadership(ctx context.Context, id uint64) error {
	return a.member(ctx, pb.MemberRequest_ACTION_TRANSFER_LEADERSHIP, &pb.Member{Id: id})
}

// Vouch tells an unsure server that its disk holds everything that it ever acknowledged. If that
// is not so, confirmed appends may be lost.
func (a Admin) Vouch(ctx context.Context, id uint64) error {
	return a.member(ctx, pb.MemberRequest_ACTION_VOUCH, &pb.Member{Id: id})
}

func (a Admin) member(ctx context.Context, action pb.MemberRequest_Action, m *pb.Member) error {
	return a.do(ctx, &pb.Request{Body: &pb.Request_Member{Member: &pb.MemberRequest{Action: action, Member: m}}})
}
