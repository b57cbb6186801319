package sim

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/wire"
)

// door stands in for a front door, inside its one client's process. Like the real one it follows
// the leader, and sends each new leader whatever is unanswered. Unlike TCP, the network under it
// loses single messages, which leaves those to the client's own retries.
type door struct {
	*process
	term     uint64
	leader   *server
	inFlight []*bundle

	pipeline *sets.Pipeline[*parcel] // nil until it has heard of set 0
	quorum   sets.Quorum
	layoutAt uint64
}

// bundle is an entry on its way to the log.
type bundle struct {
	door     *door
	entry    []byte
	sentAt   time.Duration
	answered func(results)
}

// results are what the leader answers to an entry.
type results struct {
	statuses  []wire.Status
	responses []*pb.Response
}

const doorForgetsAfter = 3 * time.Second

func (w *world) doors() []*door {
	doors := []*door{&w.admin.door}
	for _, k := range w.workers {
		doors = append(doors, &k.door)
	}
	return doors
}

// submit sends the entry that build makes for a bundle number. Every copy of the answer is passed on.
func (d *door) submit(build func(number uint64) []byte, answered func(results)) {
	w, life := d.w, d.life
	b := &bundle{door: d, entry: build(uint64(len(w.ledger.bundles))), sentAt: w.now}
	b.answered = func(r results) {
		if d.life == life {
			d.inFlight = slices.DeleteFunc(d.inFlight, func(other *bundle) bool { return other == b })
			answered(r)
		}
	}
	w.ledger.bundles = append(w.ledger.bundles, b)
	d.inFlight = append(slices.DeleteFunc(d.inFlight, func(old *bundle) bool { return w.now-old.sentAt > doorForgetsAfter }), b)
	d.forward(b)
}

func (d *door) forward(b *bundle) {
	if to, term := d.leader, d.term; to != nil {
		d.w.send(d.process, &to.process, func() { to.enqueue(term, b.entry) })
	}
}

// follow takes a server's word that it leads.
func (d *door) follow(s *server, term uint64) {
	if term > d.term {
		d.leader, d.term = s, term
		for _, b := range d.inFlight {
			d.forward(b)
		}
	}
}

// request sends a command to the leader, or a query to any server.
func (d *door) request(r *pb.Request, reply func(*pb.Response)) {
	if kind := wire.Lane(r); kind != 0 {
		d.submit(func(number uint64) []byte { return wire.CommandsEntry(kind, number, r) }, func(r results) { reply(r.responses[0]) })
		return
	}
	to := pick(d.w, d.w.servers...)
	if d.leader != nil && (!to.up || d.w.chance(0.5) || d.w.setup.exactRoutes && r.GetChanges() != nil) {
		to = d.leader
	}
	d.ask(to, r, reply)
}

func (d *door) ask(to *server, r *pb.Request, reply func(*pb.Response)) {
	w, life := d.w, d.life
	w.send(d.process, &to.process, func() {
		to.query(r, func(response *pb.Response) {
			w.send(&to.process, d.process, func() {
				if d.life == life {
					reply(response)
				}
			})
		})
	})
}
