package monitor

import (
	"strings"

	"github.com/driftproof/driftproof/internal/sets"
)

// SpaceProblem returns the problem of a node that reports less than Reserve, given the problem in that report.
func SpaceProblem(reported string) string {
	if strings.HasPrefix(reported, sets.Unmeasured) {
		return reported
	}
	return LacksReserve
}
