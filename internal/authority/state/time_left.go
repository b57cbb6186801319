package state

import (
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// TimeLeft answers renewals that have not been applied with the time that their sessions have in any case. It changes nothing.
// Those whose leases are not below leasesBelow get wire.AwaitsCommit.
//
// The caller must have been the leader at some moment after the renewals came. uncounted is the most that the ticks which
// the machine lacks can report of the time before they came. See journal/renewals-behind-large-appends.md.
func (m *Machine) TimeLeft(renewals []*pb.Request, uncounted, leasesBelow time.Duration) []*pb.Response {
	responses, room := make([]*pb.Response, len(renewals)), maxChangesPerEntry
	for i, r := range renewals {
		switch s, err := m.findRenewer(m.KeyOf(r), r.GetRenew()); {
		case err != nil:
			responses[i] = pb.Failure(err)
		case s.lease >= leasesBelow:
			responses[i] = wire.AwaitsCommit
		case s.opened <= m.lastVouch: // barIfAhead would take the answer for one that the vouch has lost
			responses[i] = pb.Failure(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the renewal waits behind large appends: renew again"))
		default:
			u := m.page(s, r.GetRenew().GetHave(), min(room, maxChangesPerPage))
			u.HoldMs, room = m.holdMillis(s, uncounted), room-len(u.Changes)
			responses[i] = &pb.Response{Body: &pb.Response_Update{Update: u}}
		}
	}
	return responses
}

// LeaseTimes returns those of the renewals' sessions that have not ended.
func (ss *sessionTable) LeaseTimes(renewals []*pb.Request) (leases []time.Duration) {
	for _, r := range renewals {
		if s := ss.bySecret[wire.Secret(r.GetRenew().GetSession().GetSecret())]; s != nil {
			leases = append(leases, s.lease)
		}
	}
	return leases
}
