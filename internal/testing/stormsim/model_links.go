package stormsim

import (
	"bytes"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/health"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A model of a door's links to the servers, in package upstream. Queries go to the leader, with the bundles.
// It leaves out the relay of renewals, and a silent link is not dialled again.

const beat = wire.Beat

// A link has both ends' state.
type link struct {
	overloaded, full, keepsWaiting bool // as the server has heard
	door                           *door
	server                         *server
	// Renewals have the second of each pair.
	up, down [2]*pipe

	// These are the door's.
	silent   int64 // beats
	lastTrip time.Duration

	// These are the server's.
	unheard   int // beats
	doorEnded bool
	delay     time.Duration
	meter     health.Meter
}

// upstreamLinks is a door's side of them all.
type upstreamLinks struct {
	links          []*link
	term           uint64
	leader, sentTo *link
	inFlight       []sent
}

// sent is an entry or a query that awaits its results.
type sent struct {
	number uint64
	entry  []byte
	query  *pb.Request
	take   func(results []byte) error
}

func (d *door) linkTo(s *server) {
	l := &link{door: d, server: s}
	l.up = [2]*pipe{newPipe(d.process, s.process, func() { l.doorEnded = true }), newPipe(d.process, s.process, nil)}
	if d.server == nil { // TCP keeps the uplink's own queue short, so only the bundles wait
		l.up[0].perSecond = d.config.Uplink
	}
	l.down = [2]*pipe{newPipe(s.process, d.process, func() { d.takeTopology(l, nil) }), newPipe(s.process, d.process, nil)}
	d.links, s.links = append(d.links, l), append(s.links, l)
}

func (l *link) heard() { l.unheard = 0 }

func (l *link) toDoor(bytes int, take func()) {
	l.down[0].send(bytes, func() {
		l.silent = 0
		take()
	})
}

func (l *link) sendResults(kind wire.Kind, number uint64, results []byte) {
	if take := func() { l.door.takeResults(l, number, results) }; kind == wire.KindRenewals {
		l.down[1].send(len(results), take)
	} else {
		l.toDoor(len(results), take)
	}
}

// probe runs at each of the door's beats.
func (l *link) probe() {
	d, sentAt, trip := l.door, l.door.time(), time.Duration(0)
	l.silent++
	if inTouch, _ := upstream.TouchAfter(l.silent); inTouch {
		trip = l.lastTrip
	}
	overloaded, full, keepsWaiting := d.upstream.Overloaded(), d.upstream.Full(), d.upstream.KeepsWaiting()
	l.up[0].send(0, func() {
		l.overloaded, l.full, l.keepsWaiting = overloaded, full, keepsWaiting
		if l.heard(); trip > 0 {
			l.delay = trip
		}
		anyIsFull := slices.ContainsFunc(l.server.links, func(other *link) bool { return other.full && !other.doorEnded })
		l.toDoor(0, func() {
			if l.lastTrip = health.Delay(d.time()-sentAt, 2*oneWay); anyIsFull && d.leader == l {
				d.upstream.AnyIsFull()
			}
		})
	})
}

func (d *door) touch() (inTouch, late bool) {
	if d.leader == nil {
		return false, false
	}
	return upstream.TouchAfter(d.leader.silent)
}

func (d *door) submit(number uint64, entry []byte, b upstream.Bundle) {
	d.charge(d.costs.Bundle)
	d.await(sent{number: number, entry: entry, take: b.Answered})
}

func (d *door) ask(r *pb.Request, reply upstream.Reply) {
	d.await(sent{number: d.upstream.NextNumber(), query: r, take: func(response []byte) error {
		reply(response)
		return nil
	}})
}

func (d *door) await(s sent) {
	if d.inFlight = append(d.inFlight, s); d.leader != nil {
		d.sendToLeader(s)
	}
}

func (d *door) sendToLeader(s sent) {
	l, term, entry, way := d.leader, d.term, bytes.Clone(s.entry), 0
	if s.query != nil {
		l.up[0].send(0, func() { l.server.query(l, s.number, s.query) })
		return
	}
	if e, _ := wire.ParseEntry(entry); e.Kind == wire.KindRenewals {
		way = 1
	}
	l.up[way].send(len(entry), func() { l.server.enqueue(l, term, entry) })
}

func (d *door) takeResults(from *link, number uint64, results []byte) {
	i := slices.IndexFunc(d.inFlight, func(s sent) bool { return s.number == number })
	if i < 0 || from != d.sentTo {
		return
	}
	take := d.inFlight[i].take
	d.inFlight = slices.Delete(d.inFlight, i, i+1)
	if err := take(results); err != nil {
		d.violate("%s cannot read its results: %v", d.addr, err)
	}
}

// takeTopology takes nil when the link has ended.
func (d *door) takeTopology(l *link, t *pb.Topology) {
	switch {
	case t.GetLeading() && t.GetTerm() >= d.term:
		if d.leader != l || d.term != t.GetTerm() {
			d.leader, d.sentTo, d.term = l, l, t.GetTerm()
			for _, s := range d.inFlight {
				d.sendToLeader(s)
			}
		}
		d.announce(t)
	case d.leader == l:
		d.leader = nil
	}
}
