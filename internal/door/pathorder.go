package door

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Two appends of one shard that swap places would cost a refusal and a second round trip. So a request that has overtaken
// another waits briefly for it, and replies say nothing of either meanwhile. See journal/bad-paths.md.
const (
	orderWait = 15 * time.Millisecond
	// A probe that comes so long after the last request has overtaken none. It asks about a loss, and does not wait.
	probeAlone = 2 * orderWait
	// Beyond these, requests are taken as they come. So a door whose full socket drops many spends little on the gaps.
	maxWaitingPaths, maxOvertakers = 256, 32
)

// overtakers are the requests of one path that wait for an earlier one.
type overtakers struct {
	requests []arrival   // by number
	timer    clock.Timer // nil once the wait is over
}

// holdBack reports whether it has kept a request, to pass it on later and in order. It needs the path's lock.
func (d *Door) holdBack(p *path, a arrival, now clock.Instant) bool {
	o := p.overtakers
	if o == nil {
		if a.Number <= p.passed+1 || len(a.Appends) == 0 && now.Sub(p.heardAt) >= probeAlone || d.paths.waiting.Load() >= maxWaitingPaths {
			return false
		}
		d.paths.waiting.Add(1)
		o = &overtakers{timer: d.cfg.Clock.AfterFunc(orderWait, func() { d.passOvertakers(p) })}
		p.overtakers = o
	} else if len(o.requests) == maxOvertakers {
		return false
	}
	a.Appends, a.Frames = bytes.Clone(a.Appends), nil
	o.requests = append(o.requests, a)
	slices.SortFunc(o.requests, func(a, b arrival) int { return cmp.Compare(a.Number, b.Number) })
	n := len(o.requests)
	if whole := o.requests[n-1].Number <= p.passed+uint32(n); (whole || n == maxOvertakers) && o.timer != nil && o.timer.Stop() {
		o.timer = nil
		go d.passOvertakers(p)
	}
	return true
}

// passOvertakers also passes on those that come meanwhile, which would otherwise overtake them inside the door.
func (d *Door) passOvertakers(p *path) {
	r := d.newDatagramReader(false)
	p.mu.Lock()
	defer p.mu.Unlock()
	for o := p.overtakers; len(o.requests) > 0; {
		for _, a := range o.requests {
			r.pass(p, a)
		}
		*o = overtakers{}
		p.mu.Unlock()
		r.finish()
		p.mu.Lock()
	}
	p.overtakers = nil
	d.paths.waiting.Add(-1)
}
