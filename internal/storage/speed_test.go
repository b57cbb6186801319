package storage

import (
	"math"
	"testing"
	"time"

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

func TestASlowReadHasANodeWithNoAppendsTimeItsDisk(t *testing.T) {
	t.Parallel()
	h, slow := newHistory(5, 40), &hangingDisk{FS: newMem(1)}
	n := newNode(t, h, slow, small)
	h.grow(200)
	n.seal()
	n.shut()
	n.open() // so that it has written nothing
	n.seal()
	must(t, n.readAll())
	eventually(t, "it reports the time of a write", func() bool {
		slow.hang.Lock()
		time.AfterFunc(2*doubtfulAfter, slow.hang.Unlock)
		must(t, n.remote.Set(0).Read(t.Context(), n.latest(), 0, 1, 2, math.MaxUint64, func(Event) bool { return true }))
		report, err := n.node.Report(t.Context())
		return err == nil && report.GetWriteMicros() > 0
	})
}
