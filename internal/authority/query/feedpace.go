package query

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/authority/lanes"
	"github.com/driftproof/driftproof/internal/authority/state"
)

// A share that is recalled has one lease in which to finish its page and save the position. Otherwise the page is
// handled twice. So a share's pages are sized by how soon its holder came back after the last one. The position
// carries the measurement, which makes it work on any server and for any client. journal/page-sizes.md has the options.

const (
	// A page should take no more than a lease divided by this.
	pagesPerLease = 3
	// A page has at most this many times the events of the largest that was measured.
	pageGrowth = 4
)

// pace describes the page that a position came with.
type pace struct {
	// Token and Milli are the low bits of the share's token, and of the service time when the page was sent.
	Token uint16
	Milli uint32
	// Events is what the page held, and Limit what it was allowed to.
	Events, Limit uint16
}

// next returns how many events the following page may hold. Nothing is known of a new holder, so it gets one.
func (p pace) next(share state.Share, nowMilli int64) int {
	events := int(p.Events)
	switch {
	case p.Limit == 0 || p.Token != uint16(share.Token):
		return 1
	case events == 0:
		return int(p.Limit)
	}
	// The difference is signed, since this server may be a tick behind the last.
	took := max(time.Duration(int32(uint32(nowMilli)-p.Milli))*time.Millisecond, lanes.TickEvery)
	fit := int(time.Duration(events) * (share.Lease / pagesPerLease) / took)
	if took < share.Lease/pagesPerLease {
		fit = max(fit, events+1) // or rounding would keep a holder whose time goes to each page, and not to each event, at one
	}
	return max(min(fit, max(int(p.Limit), pageGrowth*events), math.MaxUint16), 1)
}
