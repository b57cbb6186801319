package state

import "github.com/driftproof/driftproof/internal/version"

const (
	reopenedLeases applyRule = version.V6 // a lease that is given to `reopen` counts toward the longest
	drainedEnds    applyRule = version.V6 // a drain records where the streams end
)
