package door

import (
	"fmt"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
)

const (
	statusTimeout = 700 * time.Millisecond
	// A server says when it is behind, but one that has just woken may not know yet.
	laggingEntries = 10_000
)

// status asks every server how it sees itself, so it works with no leader too. Any key may ask.
func (d *Door) status() *pb.Response {
	u := d.upstream
	u.mu.Lock()
	members := u.members
	u.mu.Unlock()

	ctx, cancel := clock.WithTimeout(d.ctx, d.cfg.Clock, statusTimeout)
	defer cancel()
	req := &pb.Request{Body: &pb.Request_MemberStatus{MemberStatus: &pb.StatusRequest{}}}
	views := make([]*pb.ClusterStatus, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		r := route{server: m.GetId()}
		if l, _ := u.pick(r, nil); l == nil {
			continue
		}
		asking.Go(func() {
			resp, _ := d.await(ctx, func(reply replyFunc) { d.queries.add(req, r, reply) })
			views[i] = resp.GetStatus()
		})
	}
	asking.Wait()
	status := judge(members, views, u.diskFull.Load())
	status.Cluster = d.cfg.Cluster
	return &pb.Response{Body: &pb.Response_Status{Status: status}}
}

// judge merges the members' views of themselves. A member that did not answer has a nil view.
func judge(members []*pb.Member, views []*pb.ClusterStatus, diskFull bool) *pb.ClusterStatus {
	own := make([]*pb.MemberStatus, len(members))
	status := new(pb.ClusterStatus)
	var leader *pb.MemberStatus
	for i, m := range members {
		own[i] = &pb.MemberStatus{Role: "unreachable", Problem: "does not answer at " + m.GetPeerAddr()}
		if len(views[i].GetMembers()) > 0 {
			own[i] = views[i].GetMembers()[0]
		}
		own[i].Member = m
		if views[i].GetLeader() == m.GetId() && views[i].GetTerm() > leader.GetTerm() {
			status, leader = views[i], own[i]
		}
	}
	status.Members, status.Health = own, "healthy"

	voters, behindLeader := 0, 0
	for i, m := range own {
		if leader != nil && views[i] != nil {
			m.Lag = leader.GetAppliedIndex() - min(m.GetAppliedIndex(), leader.GetAppliedIndex())
		}
		if m.GetProblem() == "" && m.GetLag() > laggingEntries {
			m.Problem = fmt.Sprintf("is %d entries behind the leader", m.GetLag())
		}
		if m.GetProblem() == "" && leader != nil && views[i].GetLeader() != status.GetLeader() {
			m.Problem = "does not hear the leader"
		}
		if m.GetProblem() != "" {
			status.Health = "degraded"
			status.Reasons = append(status.Reasons, fmt.Sprintf("server %d: %s", m.GetMember().GetId(), m.GetProblem()))
		}
		if !m.GetMember().GetLearner() {
			voters++
			if leader != nil && views[i].GetLeader() == status.GetLeader() && m.GetRole() != "unsure" {
				behindLeader++
			}
		}
	}
	var down string
	switch {
	case leader == nil:
		down = fmt.Sprintf("there is no leader: electing one takes %d of the %d voting servers", voters/2+1, voters)
	case 2*behindLeader <= voters:
		down = fmt.Sprintf("only %d of the %d voting servers are with the leader", behindLeader, voters)
	case diskFull:
		down = "appends are refused for lack of disk space: trim streams or add space"
	default:
		return status
	}
	status.Health, status.Reasons = "down", append([]string{down}, status.GetReasons()...)
	return status
}
