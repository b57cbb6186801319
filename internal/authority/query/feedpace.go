package query

import (
	"math"
	"math/bits"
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
	if share.Stall > 0 && nowMilli-share.Stall.Milliseconds() <= int64(int32(uint32(nowMilli)-p.Milli)) {
		fit = min(fit, int(p.Limit)) // service time has stood still, so the page may have taken far longer
	}
	return max(min(fit, max(int(p.Limit), pageGrowth*events), math.MaxUint16), 1)
}

// believe takes the holder's word for how long it needs, in place of the time since the page was sent.
func (p *pace) believe(nsPerEvent uint64, nowMilli int64) {
	if nsPerEvent > 0 {
		each := time.Duration(min(nsPerEvent, uint64(time.Hour)))
		p.Milli = uint32(nowMilli - min(time.Duration(p.Events)*each, 24*time.Hour).Milliseconds())
	}
}

// suspect reports whether a new holder follows one that failed, or that saved nothing, as when an event kills its process.
func (p pace) suspect(share state.Share) bool {
	return p.Token != uint16(share.Token) && (share.Failed || p.Token != uint16(share.Token-1))
}

// caution keeps a holder's pages small for about as many events as the page had on which the last holder failed. So each failure
// narrows down the event at fault, and after a few the saved position lies just before it.
type caution struct {
	// So many more Pages have at most 1<<Shift events.
	Pages, Shift uint8
}

// A page that failed is split into 1<<cautionShift. A few more than that are careful, since a holder's first are smaller still.
const cautionShift, cautiousPages = 6, 1<<cautionShift + 8

// plan returns how many events a held share's page may have, and notes that in the position. bound, unless it is 0, is the
// holder's own limit. It replaces the measuring of time, but pages still grow to it from one event.
func (p *position) plan(share state.Share, nowMilli int64, bound int) int {
	last, c := p.Pace, &p.Caution
	limit, isNew := last.next(share, nowMilli), last.Token != uint16(share.Token)
	largest := max(int(last.Limit), pageGrowth*int(last.Events))
	if bound > 0 {
		if largest = min(largest, bound); last.Limit > 0 && !isNew {
			limit = largest
		}
		if limit >= math.MaxUint16 { // which is all that a pace can count
			limit = bound
		}
	}
	if isNew && last.Limit > 0 && share.Failed {
		if c.Pages > 0 {
			largest = min(largest, 1<<min(c.Shift, 16))
		}
		shift := max(bits.Len(uint(largest-1))-cautionShift, 0)
		*c = caution{Pages: uint8(min(largest>>shift+cautiousPages-1<<cautionShift, cautiousPages)), Shift: uint8(shift)}
	}
	if c.Pages > 0 {
		limit = min(limit, 1<<min(c.Shift, 16))
		c.Pages--
	}
	p.Pace = pace{Token: uint16(share.Token), Limit: uint16(min(limit, math.MaxUint16))}
	return limit
}
