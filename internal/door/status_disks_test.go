package door

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

func TestTheStatusIsDownWhileMostDisksHang(t *testing.T) {
	for hung, want := range []string{"healthy", "degraded", "down"} {
		var views []*pb.ClusterStatus
		for i := range 3 {
			own := &pb.MemberStatus{Term: 4}
			if i >= 3-hung {
				own.Problem = sets.DiskHangs
			}
			views = append(views, &pb.ClusterStatus{Leader: 1, Term: 4, Members: []*pb.MemberStatus{own}})
		}
		if got := judge([]*pb.Member{{Id: 1}, {Id: 2}, {Id: 3}}, views, false).GetHealth(); got != want {
			t.Errorf("with %d hung disks the cluster is %s", hung, got)
		}
	}
}

func TestTheStatusIsDownWhileTheLeaderCommitsNothing(t *testing.T) {
	var views []*pb.ClusterStatus
	for _, problem := range []string{sets.CommitsNothing, "", ""} {
		views = append(views, &pb.ClusterStatus{Leader: 1, Term: 4, Members: []*pb.MemberStatus{{Term: 4, Problem: problem}}})
	}
	if got := judge([]*pb.Member{{Id: 1}, {Id: 2}, {Id: 3}}, views, false).GetHealth(); got != "down" {
		t.Errorf("the cluster is %s", got)
	}
}
