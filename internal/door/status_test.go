package door

import (
	"fmt"
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestTotalsComeFromTheBestServerThatAnswers(t *testing.T) {
	view := func(leader, applied, events uint64, totals string) *pb.ClusterStatus {
		return &pb.ClusterStatus{Leader: leader, Term: 4, Events: events, Totals: totals, Members: []*pb.MemberStatus{{Term: 4, AppliedIndex: applied}}}
	}
	for name, c := range map[string]struct {
		views []*pb.ClusterStatus
		want  string // the totals, events, term, and the second server's lag
	}{
		"a leader":              {[]*pb.ClusterStatus{view(1, 9, 7, "current"), view(1, 8, 6, "last_known"), nil}, "current 7 4 1"},
		"a leader alone":        {[]*pb.ClusterStatus{view(1, 9, 7, "current"), nil, nil}, "last_known 7 4 0"},
		"a leader that replays": {[]*pb.ClusterStatus{view(1, 2, 0, "unknown"), view(1, 8, 6, "last_known"), nil}, "last_known 6 4 0"},
		"no leader":             {[]*pb.ClusterStatus{nil, view(0, 5, 3, "last_known"), view(0, 9, 7, "last_known")}, "last_known 7 4 4"},
		"no data":               {[]*pb.ClusterStatus{nil, view(0, 0, 0, "unknown"), nil}, "unknown 0 4 0"},
	} {
		s := judge([]*pb.Member{{Id: 1}, {Id: 2}, {Id: 3}}, c.views, false)
		if got := fmt.Sprintf("%s %d %d %d", s.Totals, s.Events, s.Term, s.Members[1].Lag); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestStatusJudgesTheServersThatTheLeaderLists(t *testing.T) {
	view := func(leader, term uint64, listed ...*pb.Member) *pb.ClusterStatus {
		v := &pb.ClusterStatus{Leader: leader, Term: term, Members: []*pb.MemberStatus{{Term: term}}}
		for _, m := range listed {
			v.Members = append(v.Members, &pb.MemberStatus{Member: m})
		}
		return v
	}
	type members = []*pb.Member
	type views = []*pb.ClusterStatus
	a, b, c, learner := &pb.Member{Id: 1}, &pb.Member{Id: 2}, &pb.Member{Id: 3}, &pb.Member{Id: 2, Learner: true}
	removing := view(3, 4, b, c)
	removing.Sets = []*pb.StorageSet{{Nodes: []*pb.StorageNodeStatus{{Node: &pb.StorageNode{Id: a.Id}}}}}
	for name, tc := range map[string]struct {
		asked members
		views views
		want  string // the health, and the number of members
	}{
		"the lists agree":             {members{a, b}, views{view(1, 4, a, b), view(1, 4)}, "healthy 2"},
		"the door lacks a voter":      {members{a}, views{view(1, 4, a, b)}, "down 2"},
		"the door lacks a learner":    {members{a}, views{view(1, 4, a, learner)}, "degraded 2"},
		"the door missed a promotion": {members{a, learner}, views{view(1, 4, a, b), nil}, "down 2"},
		"the door missed a removal":   {members{a, b, c}, views{nil, view(3, 4), view(3, 4, b, c)}, "healthy 2"},
		"a set has a removed server":  {members{a, b, c}, views{nil, view(3, 4), removing}, "degraded 3"},
		"a deposed leader answers":    {members{a, b}, views{view(1, 3, a, b), view(2, 4, a, b, c)}, "down 3"},
		"an older leader gives none":  {members{a, b}, views{view(1, 4), view(1, 4)}, "healthy 2"},
	} {
		s := judge(tc.asked, tc.views, false)
		if got := fmt.Sprint(s.Health, " ", len(s.Members)); got != tc.want {
			t.Errorf("%s: got %q, want %q: %q", name, got, tc.want, s.Reasons)
		}
	}
}

func TestDoorLearnsTheMembersFromALaggingFollower(t *testing.T) {
	r := newRig(t)
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	third := &pb.Member{Id: 3, PeerAddr: l.Addr().String()}
	state := func() (links, members int, led bool) {
		v := r.door.upstream.View()
		return len(v.Links), len(v.Members), v.Leader != 0
	}
	r.servers[0].Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 1, Members: r.servers.Members()})
	r.until("the door has no leader", func() bool { _, _, led := state(); return !led })

	follower := r.servers[1]
	<-follower.Linked
	follower.Out.SendMessage(wire.TypeTopology, &pb.Topology{Term: 2, MembersIndex: 5, Members: []*pb.Member{follower.Member, third}})
	r.until("the door dials the third server, and keeps its seeds", func() bool {
		links, members, _ := state()
		return links == 3 && members == 2
	})
	r.lead(r.servers[0], 3)
	if links, _, _ := state(); links != 2 {
		t.Errorf("the door has %d links, and the leader names 2 members", links)
	}
}
