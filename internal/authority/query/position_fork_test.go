package query

import (
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

// A rule that waits for a group deletes what is older than the time of its positions.
func TestTheWayBackToAForkKeepsNoTimeOfTheLostHistory(t *testing.T) {
	const fork, lostTime = 10, 5000
	for name, at := range map[string]position{
		"between rounds":           {At: place{After: 20, Milli: lostTime}},
		"in a round past it":       {From: mark{20, lostTime}, To: mark{30, lostTime + 1}, At: place{After: 25, Milli: lostTime}},
		"in a round that spans it": {From: mark{5, 0}, To: mark{30, lostTime}, At: place{After: 25, Milli: lostTime}},
	} {
		f := feedPage{at: at, nowMs: 2 * lostTime, log: state.New(nil).Log()}
		f.at.cutAt(fork, 2)
		f.wayBack(new(pb.LogMark))
		if latest := max(f.at.At.Milli, f.at.From.Milli, f.at.To.Milli); latest >= lostTime {
			t.Errorf("a position %s becomes %+v", name, f.at)
		}
	}
}
