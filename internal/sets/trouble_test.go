package sets

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestAReportIsHeldAgainstWhatWasDueWhenItWasAskedFor(t *testing.T) {
	const lacks = "is copying the events of set 1 that it lacks"
	v, m := View{ID: 1, Due: 50}, &pb.SetMember{Id: 101, Incarnation: 7}
	for _, c := range []struct {
		name        string
		held, asked uint64
		due         []uint64
		want        string
	}{
		{"an old report of a whole node", 40, 7, []uint64{90, 40}, ""},
		{"an old report of a lacking node", 39, 7, []uint64{0, 40}, lacks},
		{"a node that has restarted since", 40, 6, []uint64{0, 40}, lacks},
		{"a set that was added since", 40, 7, []uint64{0}, lacks},
	} {
		report := &pb.NodeReport{Incarnation: 7, Sets: []*pb.SetReport{{Set: 1, Held: c.held}}}
		if got := v.Trouble(m, Report{NodeReport: report, Asked: c.asked, Due: c.due}); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}
