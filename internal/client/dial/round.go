package dial

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// gatewaysInARound bounds the dials of a round, however many gateways a cluster has.
	gatewaysInARound = 3
	// lossesLast is how long after the last change to its doors a cluster counts as having lost some.
	lossesLast = time.Minute
)

// shortRound picks the addresses that a client tries after it has lost its door, keeping their order
// among the servers and among the rest.
//
// Gateways fail in groups, and the client's list of them is from before the failure. So it tries one,
// and then the servers: most of them are up whenever the cluster works, and they have the true list.
// From there it moves to a gateway at leisure, once enough are up. While most gateways are missing, it skips the one.
func shortRound(addrs, servers []string, maxLost bool) []string {
	isServer := func(addr string) bool { return slices.Contains(servers, addr) }
	others := slices.DeleteFunc(slices.Clone(addrs), isServer)
	others = others[:min(len(others), gatewaysInARound)]
	before := 0
	if len(addrs) > 0 && !isServer(addrs[0]) && !maxLost {
		before = 1
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return !isServer(addr) })
	return slices.Concat(others[:before], addrs, others[before:])
}

// losses follows the number of a cluster's doors through a spell of changes.
type losses struct {
	peak      int
	halved    bool
	changedAt clock.Instant
}

func (l *losses) note(before, after int, now clock.Instant) {
	if before == after {
		return
	}
	if now.Sub(l.changedAt) > lossesLast {
		*l = losses{}
	}
	l.peak = max(l.peak, before)
	l.halved, l.changedAt = 2*after < l.peak, now
}

// most reports whether more than half of the doors were lost lately, and are still missing.
func (l *losses) most(now clock.Instant) bool { return l.halved && now.Sub(l.changedAt) <= lossesLast }
