package controller

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/version"
)

// logWithLeaders returns the state of a log of version 4, in which each term's leader has logged two entries.
func logWithLeaders(t *testing.T, terms ...uint64) *state.Machine {
	m, index := state.New(nil), uint64(1)
	for _, term := range terms {
		labelled := wire.CommandsEntry(wire.KindCommands, 0, &pb.Request{Body: &pb.Request_SetVersion{SetVersion: &pb.ClusterVersion{Version: version.V4}}})
		wire.StampEntry(labelled, 0, int64(term))
		for _, entry := range [][]byte{nil, labelled} {
			index++
			m.NoteTerm(index, term)
			if err := m.Apply(index, entry, new(state.Outcome)); err != nil {
				t.Fatal(err)
			}
		}
	}
	return m
}

func TestOnlyALogThatPartsAtAnOldVouchIsNoNewsOfALoss(t *testing.T) {
	const vouched = 1 << 20
	m := logWithLeaders(t, 2, 3, vouched, vouched+1)
	for name, c := range map[string]struct {
		terms  []uint64
		missed bool
	}{
		"the leader before the vouch": {[]uint64{2, 3}, true},
		"a successor of that":         {[]uint64{2, 3, 4}, true},
		"the leader after it":         {[]uint64{2, 3, vouched}, false},
		"a log that parted earlier":   {[]uint64{2, 4}, false},
	} {
		followed := logWithLeaders(t, c.terms...)
		loan := &pb.LedgerLoan{Index: 100, Lineage: followed.Mark().GetLineage(), Earlier: followed.Lineage().Earlier()}
		if missedOldVouch(m, &pb.SetReport{Loan: loan}) != c.missed {
			t.Errorf("a node that has followed %s is judged wrongly", name)
		}
	}
}
