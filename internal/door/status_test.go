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
