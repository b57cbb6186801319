package driftproof

import (
	"context"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/client/holder"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

// A server may send a reader as many bytes ahead as the reader has lately used in windowTrips round trips. So the window
// follows bandwidth times delay, and a reader that is slow, or one of many, holds next to nothing.
const (
	windowTrips               = 3
	leastWindow, mostWindow   = 256 << 10, 32 << 20
	shortestTrip, longestTrip = 2 * time.Millisecond, time.Second
	// Between busy processes a round trip takes this long, however near they are.
	busyTrip = 20 * time.Millisecond
)

// pager gets a reader's consecutive pages. It has the server push them where it can.
type pager struct {
	client *Client
	push   *push         // nil unless one is under way
	trip   time.Duration // the quickest that a request has been answered, or 0
	// used is the bytes of the pages so far, each of which fades over the horizon.
	used   float64
	usedAt clock.Instant
}

// push holds the pages that a server has sent unasked.
type push struct {
	call    *holder.Call
	room    int // what the server has been allowed, less the pages that the reader has taken
	arrived wake.Bell
	waiting []pushedPage // guarded by the client's lock
}

type pushedPage struct {
	*pb.Response
	at clock.Instant
}

func (p *push) add(r *pb.Response, now clock.Instant) {
	p.waiting = append(p.waiting, pushedPage{r, now})
	p.arrived.Ring()
}

// next returns the page that r asks for, which must be the one after the last. ahead says that more will be wanted.
func (p *pager) next(ctx context.Context, r *pb.Request, waitMs uint32, ahead bool) (page *pb.Response, err error) {
	c := p.client
	if page = p.pushed(ctx, r.GetEarly()); page == nil {
		p.stop()
		if ahead {
			r.PushBytes = uint32(p.window())
		}
		asked, began := &push{room: int(r.PushBytes), arrived: wake.NewBell()}, c.clock.Now()
		if page, err = c.callFor(ctx, r, waitMs, asked); err != nil {
			return nil, err
		}
		if took := min(max(c.clock.Now().Sub(began), shortestTrip), longestTrip); p.trip == 0 || took < p.trip {
			p.trip = took
		}
		if page.GetPushed() == 0 {
			return page, nil
		}
		p.push = asked
	}
	now := c.clock.Now()
	p.used = p.used*math.Exp(-float64(now.Sub(p.usedAt).Abs())/float64(p.horizon())) + float64(page.GetPushedBytes())
	p.usedAt, p.push.room = now, p.push.room-int(page.GetPushedBytes())
	return page, nil
}

func (p *pager) horizon() time.Duration { return windowTrips * max(p.trip, busyTrip) }

func (p *pager) window() int { return min(leastWindow+int(p.used), mostWindow) }

// pushed returns nil if no push brings the next page. That includes one that has waited so long for the reader that
// a trim or a revoke may have come between, unless it is early and so has yet to be confirmed.
func (p *pager) pushed(ctx context.Context, early bool) *pb.Response {
	c, push := p.client, p.push
	for push != nil && ctx.Err() == nil {
		var page pushedPage
		c.lock()
		if more := p.window() - push.room; more >= p.window()/4 {
			c.core.Allow(push.call, uint32(more))
			push.room += more
		}
		found := len(push.waiting) > 0
		if found {
			page, push.waiting[0], push.waiting = push.waiting[0], pushedPage{}, push.waiting[1:]
		}
		c.unlock()
		switch {
		case !found:
			push.arrived.Wait(ctx)
		case page.GetPushed() > 0 && (early || c.clock.Now().Sub(page.at).Abs() <= quickPage+2*windowTrips*p.trip):
			return page.Response
		default:
			return nil
		}
	}
	return nil
}

// stop ends any push. The next page may then be any.
func (p *pager) stop() {
	if c := p.client; p.push != nil {
		c.lock()
		defer c.unlock()
		c.core.Withdraw(p.push.call)
		p.push = nil
	}
}
