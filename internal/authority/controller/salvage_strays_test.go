package controller

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

func TestANodeThatMissedThePollStopsTheSearch(t *testing.T) {
	src := query.Source{State: &pb.SetState{Members: []*pb.SetMember{{Id: 1}}}}
	v := &survey{lost: []lostPiece{{}}, strays: strays{reports: map[uint64]sets.Report{1: {}}}}
	if err := new(Controller).findAbandonedIn(t.Context(), v, src, nil); err == nil || !strings.Contains(err.Error(), "try again") {
		t.Errorf("the search gave %v", err)
	}
}
