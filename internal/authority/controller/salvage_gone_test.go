package controller

import (
	"fmt"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
)

func TestFormerNodesWithNoRecordMustBeNamedAsGone(t *testing.T) {
	plan := &lossPlan{former: []uint64{state.UnnamedNodes}}
	if err := plan.checkGone([]uint64{103}); !strings.Contains(fmt.Sprint(err), "add --gone 0") {
		t.Errorf("without them, the check gave %v", err)
	}
	if err := plan.checkGone([]uint64{0}); err != nil {
		t.Error(err)
	}
}
