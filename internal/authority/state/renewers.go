package state

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/prefetch"
)

// A session has left the processor's cache by the time of its next renewal, and appends wait behind that. So the memory
// of so many is asked for together. See journal/servers-tail.md.
const renewalsAhead = 32

// fetchRenewers follows one pointer of each session in each pass, so that the misses overlap.
func (ss *sessionTable) fetchRenewers(commands []*pb.Request) {
	sessions := make([]*session, 0, renewalsAhead)
	for _, r := range commands {
		if s := ss.bySecret[wire.Secret(r.GetRenew().GetSession().GetSecret())]; s != nil {
			sessions = append(sessions, s)
			prefetch.Of(s).Fetch()
		}
	}
	for _, s := range sessions {
		prefetch.Of(&s.holdings[len(s.holdings)-1]).Fetch()
		prefetch.Of(&ss.sessions[s.id]).Fetch()
		prefetch.Of(&ss.writers[s.id]).Fetch()
		prefetch.Of(s.scheduleAt).Fetch()
	}
	for _, s := range sessions {
		prefetch.Of(s.holdings[len(s.holdings)-1]).Fetch()
	}
}
