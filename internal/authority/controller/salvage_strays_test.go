package controller

import (
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/version"
)

func TestOnlyANodeThatReportsAnEarlierReleaseIsToldToUpgrade(t *testing.T) {
	src := query.Source{State: &pb.SetState{Members: []*pb.SetMember{{Id: 1}}}}
	for advice, report := range map[string]*pb.NodeReport{"try again": nil, "must be upgraded": {NewestVersion: version.V5}} {
		v := &survey{lost: []lostPiece{{}}, strays: strays{reports: map[uint64]sets.Report{1: {NodeReport: report}}}}
		if err := new(Controller).findAbandonedIn(t.Context(), v, src, nil); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("the report %v gave %v", report, err)
		}
	}
}
