package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestANodeThatIsToldItIsSlowStandsBack(t *testing.T) {
	n := three(t, newHistory(1, 10), small)[0]
	for _, slow := range []bool{false, true, false} {
		n.node.UpdateLedger(&pb.LedgerUpdate{Set: uint32(n.voter.id), After: n.sent, Through: n.sent, Slow: slow})
		report, err := n.node.Report(t.Context())
		must(t, err)
		able, last := n.listNow(&pb.ListRuns{}).GetAble(), n.spared(n.setState()) == n.member.GetId()
		if report.GetSlow() != slow || able == slow || last != slow {
			t.Errorf("told %v, it reports slow %v and able %v, and goes last: %v", slow, report.GetSlow(), able, last)
		}
	}
}
