package controller

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// Each copy starts anew with its turn here, and takes far longer than the first turns last.
func TestLearnersThatAllHaveAProblemStillFinishALongCopy(t *testing.T) {
	servers := []*pb.Member{{Id: 1}, {Id: 2, Learner: true}, {Id: 3, Learner: true}, {Id: 4, Learner: true}}
	views := []sets.View{{SetState: &pb.SetState{Members: []*pb.SetMember{{Id: 1}}}, OnServers: true}}
	reports, l := map[uint64]sets.Report{}, new(learners)
	l.begin(1)
	longest := map[uint64]uint64{}
	var last, since uint64
	for now := range 1000 * troubledBeats {
		for _, m := range servers[1:] {
			l.nominated[m.GetId()], reports[m.GetId()] = now, sets.Report{NodeReport: &pb.NodeReport{Problem: "the archive is down"}}
		}
		id := l.joiner(now, servers, views, reports).GetId()
		if views[0].Next = []*pb.SetMember{{Id: 1}, {Id: id}}; id != last {
			last, since = id, now
		}
		longest[id] = max(longest[id], now-since)
	}
	for _, m := range servers[1:] {
		if got := longest[m.GetId()]; got < 50*troubledBeats {
			t.Errorf("the longest turn of server %d had %d beats", m.GetId(), got)
		}
	}
}

func TestALearnerWithNoProblemKeepsItsTurn(t *testing.T) {
	servers := []*pb.Member{{Id: 1}, {Id: 2, Learner: true}, {Id: 3, Learner: true}}
	views := []sets.View{{SetState: &pb.SetState{Members: []*pb.SetMember{{Id: 1}, {Id: 3}}}, OnServers: true}}
	l := new(learners)
	l.begin(1)
	for now := range 10 * troubledBeats {
		l.nominated[2], l.nominated[3] = now, now
		if m := l.joiner(now, servers, views, map[uint64]sets.Report{3: {NodeReport: new(pb.NodeReport)}}); m.GetId() != 3 {
			t.Fatalf("at beat %d it is the turn of %v", now, m)
		}
	}
	if got := describeTurns(servers, views[0]); !slices.Equal(got, []string{"server 2 waits for server 3 to copy the events first"}) {
		t.Errorf("the status says %q", got)
	}
}

func TestALearnerWhoseCopyIsStuckGivesWayThoughItShowsNoProblem(t *testing.T) {
	servers := []*pb.Member{{Id: 1}, {Id: 2, Learner: true}, {Id: 3, Learner: true}}
	views := []sets.View{{SetState: &pb.SetState{Members: []*pb.SetMember{{Id: 1}}, Next: []*pb.SetMember{{Id: 1}, {Id: 3}}}, OnServers: true, ChangeBegan: 9}}
	with := func(bytes uint64) sets.Report {
		return sets.Report{NodeReport: &pb.NodeReport{Sets: []*pb.SetReport{{RunBytes: bytes}}}}
	}
	for _, copies := range []uint64{0, 1} {
		l, gaveWay := new(learners), false
		l.begin(1)
		for now := range 100 * troubledBeats {
			l.nominated[2], l.nominated[3] = now, now
			reports := map[uint64]sets.Report{1: with(1<<30 + now), 3: with(now + copies*now/troubledBeats)} // both take new appends
			gaveWay = gaveWay || l.joiner(now, servers, views, reports).GetId() == 2
		}
		if gaveWay != (copies == 0) {
			t.Errorf("a learner that copies %d bytes now and then gave way: %v", copies, gaveWay)
		}
	}
}
