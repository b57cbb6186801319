package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/pb"
)

func TestOnlyALogThatHasNotPartedAgreesWithTheFollowedOne(t *testing.T) {
	marks := []logMark{{10, 1}, {20, 2}, {30, 3}}
	followed := &pb.LedgerLoan{Index: 35, Lineage: 3, Earlier: Lineage{marks}.Earlier()}
	for _, c := range []struct {
		marks  []logMark
		end    uint64
		agrees bool
	}{
		{nil, 9, false},
		{marks[:1], 19, true}, {marks[:1], 20, false}, {marks[:1], 99, false},
		{marks[:2], 29, true}, {marks[:2], 30, false},
		{marks, 31, true}, {marks, 99, true},
		{[]logMark{{10, 1}, {15, 7}}, 16, false},
		{append(marks[:3:3], logMark{33, 7}), 99, false}, {append(marks[:3:3], logMark{40, 7}), 99, true},
	} {
		if got := (Lineage{c.marks}).Agrees(c.end, followed); got != c.agrees {
			t.Errorf("that the log %v through %d agrees is %v", c.marks, c.end, got)
		}
	}
}
