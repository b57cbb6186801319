package bundler

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A bundle is stored before apply finds an append to be a repeat. So an append that a paused door, a proxy or the network has held
// could put erased events on disk again. One that bears the latest erasure's mark was made after that, and cannot. Any other
// waits outside the bundles until a server has screened its head. See journal/screening-only-stale-appends.md.

// erasure is the latest that the door knows of. The zero value is for a cluster that has had none.
type erasure struct {
	index uint64
	mark  wire.ErasureMark
}

func (e erasure) doubts(t *Tagged) bool { return e.index != 0 && t.Mark != e.mark }

// screenings end in the order in which they began, so that no append overtakes an earlier one of its sender.
type screenings struct {
	waiting []*screening
	last    uint32 // the latest one's number
	askedAt clock.Instant
}

// A screening is appends that share a question to a server, and the later ones of their senders.
type screening struct {
	number  uint32
	appends []doubted
	bytes   []byte // of their cursors and events
	// begun says that a question has been asked. While one is open, asking has the erasure that it is about.
	begun  bool
	asking *erasure
	// clearFor is the erasure that doubts none of those without a status.
	clearFor erasure
}

type doubted struct {
	Tagged
	origin
	cost   int
	since  clock.Instant
	asked  bool
	status wire.Status // if it must reach no disk
}

// holdForScreening takes a doubted append, or one whose sender has earlier ones in a screening. That one joins those, and
// not the latest screening, or a busy sender would never get out again.
func (c *core) holdForScreening(from origin, t *Tagged, cost int, now clock.Instant) {
	all := &c.screenings
	at := len(all.waiting) - 1
	if !c.erasure.doubts(t) {
		for all.waiting[at].number != from.share.screening {
			at--
		}
	} else if at < 0 || all.waiting[at].begun || len(all.waiting[at].bytes) >= LargeBundle {
		all.last = max(all.last+1, 1)
		at, all.waiting = at+1, append(all.waiting, &screening{number: all.last})
	}
	s, d := all.waiting[at], doubted{Tagged: *t, origin: from, cost: cost, since: now}
	d.Cursor, d.Coded = s.keep(t.Cursor), s.keep(t.Coded)
	s.appends, from.share.screening = append(s.appends, d), s.number
}

func (s *screening) keep(data []byte) []byte {
	s.bytes = append(s.bytes, data...)
	return s.bytes[len(s.bytes)-len(data):]
}

// question is for a server. Give its answer to core.screened.
type question struct {
	screening *screening
	erasure   uint64
	heads     []byte
	count     int
}

// mostHeads bounds a question's bytes. A screening with more takes several.
const mostHeads = 1 << 20

// dueQuestion is like due. Questions are spaced as bundles are.
func (c *core) dueQuestion(now clock.Instant, early time.Duration) (_ *question, wait time.Duration) {
	all := &c.screenings
	at := slices.IndexFunc(all.waiting, func(s *screening) bool { return s.asking == nil && !c.hasCleared(s) })
	if at < 0 {
		return nil, 0
	}
	if wait = spacing(at) - now.Sub(all.askedAt).Abs() - early; wait > 0 && at == len(all.waiting)-1 {
		return nil, wait
	}
	s := all.waiting[at]
	var heads wire.BundleBuilder
	for i := range s.appends {
		d := &s.appends[i]
		if d.asked = d.status == 0 && c.erasure.doubts(&d.Tagged) && heads.Size() < mostHeads; d.asked {
			heads.Add(&d.Append, nil)
		}
	}
	s.begun, s.asking, all.askedAt = true, new(c.erasure), now
	return &question{s, c.erasure.index, heads.AppendHeads(nil), heads.Len()}, 0
}

// hasCleared is false again after a further erasure.
func (c *core) hasCleared(s *screening) bool {
	return s.begun && s.asking == nil && s.clearFor == c.erasure
}

// screened takes a status for each head of a question. It moves what is clear into bundles, and returns the answers to what must reach no disk.
func (c *core) screened(q *question, statuses []byte, now clock.Instant) (stale replies) {
	s, all := q.screening, &c.screenings
	for i := range s.appends {
		if d := &s.appends[i]; d.asked {
			d.Mark, d.status, statuses = s.asking.mark, wire.Status(statuses[0]), statuses[1:]
		}
	}
	if !slices.ContainsFunc(s.appends, func(d doubted) bool { return d.status == 0 && s.asking.doubts(&d.Tagged) }) {
		s.clearFor = *s.asking
	}
	s.asking = nil
	for len(all.waiting) > 0 && c.hasCleared(all.waiting[0]) {
		c.endScreening(all.waiting[0], &stale)
		all.waiting = slices.Delete(all.waiting, 0, 1)
	}
	c.settle(&stale, now)
	return stale
}

func (c *core) endScreening(s *screening, stale *replies) {
	for i := range s.appends {
		d := &s.appends[i]
		if d.share.screening == s.number {
			d.share.screening = 0
		}
		if d.status == 0 {
			c.place(d.origin, &d.Tagged, d.cost, d.since)
		} else {
			stale.add(d.origin, &d.Tagged, d.status, d.cost, d.since)
		}
	}
}
