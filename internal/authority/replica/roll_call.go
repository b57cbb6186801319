package replica

import (
	"hash/fnv"
	"iter"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/version"
)

// The log does not list the gateways, and an old one could not. So each mark that a gateway is given sums up who they all are.
// After a reboot, the gateways that have outlived it show whether any is missing. See journal/roll-call-after-a-reboot.md.

// rollOf is zero if there is no gateway. Several may give the same address.
func rollOf(links iter.Seq[*doorLink]) (sum uint64) {
	for l := range links {
		if l.gateway != "" {
			h := fnv.New64a()
			_, _ = h.Write([]byte(l.gateway))
			sum += h.Sum64() * (h.Sum64() | 1) // the plain hashes of ports 1 and 4 can add up like those of 2 and 3
		}
	}
	return sum
}

// noteRoll needs d.mu.
func (d *doors) noteRoll(cluster uint8) {
	if cluster >= version.V7 {
		d.roll.Store(rollOf(maps.Values(d.links)))
	}
}

// callRoll notes whether a leader's links are to all the gateways that there were. It follows the check of their marks.
func (r *Replica) callRoll(links []*doorLink) {
	q, s := &r.inquiry, r.raft.Load()
	if !s.Leading || !q.unproven.Load() {
		return
	}
	var lastLeader uint32
	_, err := r.viewAs(s, func(m *state.Machine) error {
		lastLeader = m.MarkBeforeElections().GetLineage()
		return nil
	})
	roll, attested, complete := rollOf(slices.Values(links)), false, err == nil
	for _, l := range links {
		if l.greeted != nil { // or else it has restarted too
			complete = complete && l.seen.Load() == nil && l.greeted.GetGateways() == roll
			attested = attested || l.greeted.GetLineage() == lastLeader
		}
	}
	if attested && complete {
		q.presentIn.Store(s.Term)
	} else {
		q.presentIn.Store(0)
	}
}
