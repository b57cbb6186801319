package sets

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func listed(ids ...uint64) (all []*pb.SetMember) {
	for _, id := range ids {
		all = append(all, &pb.SetMember{Id: id, PeerAddr: "host:1", Incarnation: 7})
	}
	return all
}

// completeThrough gives nodes 1 and up reports of set 1 with these indexes.
func completeThrough(indexes ...uint64) map[uint64]Report {
	reports := map[uint64]Report{}
	for i, index := range indexes {
		reports[uint64(i+1)] = Report{NodeReport: &pb.NodeReport{Incarnation: 7, Sets: []*pb.SetReport{{Set: 1, Complete: index}}}}
	}
	return reports
}

func TestARemovalEndsOnlyOnceEveryServerHasCopiedTheSet(t *testing.T) {
	v := View{ID: 1, SetState: &pb.SetState{Members: listed(4, 5, 6), Next: listed(1, 2, 3)}, ChangeBegan: 50, Due: 40, OnServers: true, Removing: true}
	reports := completeThrough(50, 50, 10, 50, 50, 50)
	if steps := Decide([]View{v}, listed(1, 2, 3), reports); steps != nil {
		t.Errorf("while a server is copying, the leader commits %v", steps)
	}
	if got, want := v.DescribeChange(reports), "its members are changing, and node 3 is copying the events of set 1 that it lacks"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if steps := Decide([]View{v}, listed(1, 2, 3), completeThrough(50, 50, 50)); len(steps.GetCopied()) != 1 {
		t.Errorf("once all have copied, the leader commits %v", steps)
	}
}

func TestAReplacementWaitsForTheNewNodeUnlessTheOldOneFails(t *testing.T) {
	v := View{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 4), Next: listed(1, 2, 3)}, ChangeBegan: 50, Due: 40}
	silent := completeThrough(50, 50, 10)
	silent[4] = Report{}
	for name, c := range map[string]struct {
		reports map[uint64]Report
		ends    bool
	}{
		"the new node is copying":          {completeThrough(50, 50, 10, 50), false},
		"the old one has not been asked":   {completeThrough(50, 50, 10), false},
		"the new node has copied":          {completeThrough(10, 50, 50, 50), true},
		"the old one does not answer":      {silent, true},
		"the old one has lost its events":  {completeThrough(50, 50, 10, 0), true},
		"only one of the next ones has it": {completeThrough(50, 10, 10, 0), false},
	} {
		if ends := len(Decide([]View{v}, nil, c.reports).GetCopied()) > 0; ends != c.ends {
			t.Errorf("%s, and the change ends: %v", name, ends)
		}
	}
}

func TestARemovedServerIsNeededWhileMostOthersLackEvents(t *testing.T) {
	views := []View{{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 3)}, Due: 40, OnServers: true}}
	if why := StillNeeded(CopiesOf(views, completeThrough(50, 0, 0)), 0, 4); !strings.Contains(why, "most of the others") {
		t.Errorf("with two of three disks emptied, the reason is %q", why)
	}
	if why := StillNeeded(CopiesOf(views, completeThrough(50, 50, 0)), 0, 4); why != "" {
		t.Errorf("with a whole majority, the reason is %q", why)
	}
}

func TestOnlyANodeThatIsWellIsGivenTimeForTheLatestVerdicts(t *testing.T) {
	views := []View{{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 3)}, Due: 40, Latest: 50}}
	for complete, want := range map[uint64]bool{39: false, 40: true, 49: true, 50: false} {
		if got := CatchingUp(1, views, completeThrough(complete)[1].NodeReport); got != want {
			t.Errorf("complete through %d: got %v", complete, got)
		}
	}
}

func TestALostObjectHoldsUpTheReplacementOfASilentNodeToo(t *testing.T) {
	v := View{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 4), Next: listed(1, 2, 3)}, ChangeBegan: 50, Due: 40}
	reports := completeThrough(10, 10, 10, 10)
	check := func(when string, leftOut int) {
		t.Helper()
		if len(Decide([]View{v}, nil, reports).GetCopied()) > 0 {
			t.Errorf("%s, the node was dropped before the others had opened the archived runs", when)
		} else if ids := v.SilentLeavers(reports); len(ids) != leftOut {
			t.Errorf("%s, a survey may leave out %v", when, ids)
		}
	}
	for _, r := range reports {
		r.Sets[0].Copied = 50
	}
	check("while it answers", 0)
	reports[4] = Report{}
	check("while it is silent", 1)
	reports[2].Sets[0].Copied, reports[3].Sets[0].Copied = 10, 10
	check("while the others lack events that were on disks", 1)
}

func TestAnArchiveThatIsDownKeepsOnlyANodeThatAnswers(t *testing.T) {
	v := View{ID: 1, SetState: &pb.SetState{Members: listed(1, 2, 4), Next: listed(1, 2, 3)}, ChangeBegan: 50, Due: 40}
	reports := completeThrough(10, 10, 10, 10)
	ends := func() bool { return len(Decide([]View{v}, nil, reports).GetCopied()) > 0 }
	for _, r := range reports {
		r.Sets[0].Copied, r.Sets[0].ArchiveDown = 50, true
	}
	if ends() {
		t.Error("a node that answers was dropped, and it may be the only one that reaches the archive")
	}
	if reports[4] = (Report{}); !ends() {
		t.Error("a silent node stays")
	}
	if reports[2].Sets[0].Copied, reports[3].Sets[0].Copied = 10, 10; ends() {
		t.Error("it was dropped while the others lack events that were on disks")
	}
}
