package bundler

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// origin says who sent an append, and how its answer gets back.
type origin struct {
	sender Sender
	outlet Outlet
	share  *share
	meter  *meter
	trip   wire.Trip // 0 for a sender that obeys no pause
}

// replies are the answers that some appends are owed.
type replies struct {
	acks     []wire.Ack // in the order of the appends
	byOutlet []owed
	tiny     int      // see tinyEvents
	answers  []Answer // scratch space
}

type owed struct {
	outlet Outlet
	spans  []span
}

// span is a stretch of acks for one sender.
type span struct {
	meter      *meter
	sender     Sender
	share      *share
	since      clock.Instant
	start, end int32
	cost       int
	trip       wire.Trip
	terms      pace.Terms
}

// add takes an append that has been at the door since about the given time. Its status may be filled in later.
func (r *replies) add(from origin, t *Tagged, status wire.Status, cost int, since clock.Instant) *span {
	i := slices.IndexFunc(r.byOutlet, func(o owed) bool { return o.outlet == from.outlet })
	if i < 0 {
		i, r.byOutlet = len(r.byOutlet), append(r.byOutlet, owed{outlet: from.outlet})
	}
	o, at := &r.byOutlet[i], int32(len(r.acks))
	if n := len(o.spans); n == 0 || o.spans[n-1].share != from.share || o.spans[n-1].end != at {
		o.spans = append(o.spans, span{sender: from.sender, share: from.share, meter: from.meter, trip: from.trip, since: since, start: at})
	}
	last := &o.spans[len(o.spans)-1]
	last.end, last.cost, r.tiny = at+1, last.cost+cost, r.tiny+t.tinyEvents()
	r.acks = append(r.acks, wire.Ack{Tag: t.Tag, Shard: t.Shard, Token: t.Token, Seq: t.Seq, Status: status})
	return last
}

// deliver gives each outlet its answers, and empties r. With tellHeld, they say how long the door had their appends until now.
func (r *replies) deliver(credit wire.Credit, now clock.Instant, tellHeld bool, timers clock.Clock) {
	for i := range r.byOutlet {
		o := &r.byOutlet[i]
		if len(o.spans) == 0 {
			continue
		}
		var later []Answer
		for _, s := range o.spans {
			credit.Bytes, credit.Pause = s.terms.Credit, s.terms.Pause
			a := Answer{To: s.sender, Acks: r.acks[s.start:s.end], Credit: s.meter.lower(credit)}
			if tellHeld {
				a.Held = max(now.Sub(s.since), time.Microsecond)
			}
			if s.trip == 0 && a.Credit.Pause > 0 && !a.Acks[0].Status.IsPushBack() {
				a.Acks = slices.Clone(a.Acks)
				later = append(later, a)
			} else {
				r.answers = append(r.answers, a)
			}
		}
		holdBack(o.outlet, later, timers)
		o.outlet.Deliver(r.answers)
		clear(r.answers)
		clear(o.spans)
		r.answers, o.spans = r.answers[:0], o.spans[:0]
	}
	r.acks, r.tiny = r.acks[:0], 0
}

// holdBack has answers wait out their pause in the door, for senders that would not. They share the first one's.
func holdBack(to Outlet, answers []Answer, timers clock.Clock) {
	if len(answers) == 0 {
		return
	}
	pause := answers[0].Credit.Pause
	for i := range answers {
		answers[i].Held, answers[i].Credit.Pause = answers[i].Held+pause, 0
	}
	timers.AfterFunc(pause, func() { to.Deliver(answers) })
}
