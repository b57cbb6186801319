package query

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

func TestARefusalThatNamesNoLostNumberSparesTrimmedEvents(t *testing.T) {
	req := &pb.ReadRequest{Shard: "scans/1", From: 13}
	for _, standing := range []state.Standing{state.Forked, state.Foreign, state.UnknownEpoch, state.Ahead} {
		err := unnumberedLoss(req, state.LogView{}, standing, 11)
		if said := err.Error(); pb.CodeOf(err) != pb.Code_CODE_WRONG_CLUSTER || strings.Contains(said, "discard what you have read") ||
			!strings.Contains(said, "no event below 11, so keep") || !strings.Contains(said, `read on from 11 with the mark "any"`) ||
			strings.Contains(said, "nothing that says which") != (standing == state.Forked) {
			t.Errorf("with standing %d: %v", standing, err)
		}
	}
	if err := unnumberedLoss(req, state.LogView{}, state.Foreign, 1); !strings.Contains(err.Error(), "discard what you have read") {
		t.Errorf("with nothing trimmed: %v", err)
	}
}

func TestAFeedOfALostHistoryIsWarnedOfTrims(t *testing.T) {
	for _, ofGroup := range []bool{false, true} {
		if err := lostPosition(ofGroup); !strings.Contains(err.Error(), "has been trimmed") {
			t.Error(err)
		}
	}
}
