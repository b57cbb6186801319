package bundler

import (
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/pb"
)

// Intake gathers the appends that one goroutine reads, from any number of senders, so that they share one turn at each
// queue's lock. It allocates nothing once it is warm.
type Intake struct {
	bundler *Bundler
	outlet  Outlet
	parsed  []Tagged
	bySet   []gathered
	refused replies
	// The meter of the last binding since Submit.
	binding wire.Binding
	meter   *meter
}

type gathered struct {
	appends []Tagged
	offers  []offer
}

// An offer is one sender's appends, which are taken or refused together. They lie between the end of the last offer and its own.
type offer struct {
	origin
	end      int
	overhead int // its cost beyond theirs
	refused  wire.Status
	terms    pace.Terms // of a refusal
}

// NewIntake returns an Intake whose answers go to the outlet.
func (s *Bundler) NewIntake(outlet Outlet) *Intake { return &Intake{bundler: s, outlet: outlet} }

// Add reads the body of an Appends frame, which must stay as it is until Submit. After an error, none of it is taken.
func (in *Intake) Add(from Sender, body []byte, binding wire.Binding) error {
	err := in.parse(body, binding)
	if binding != in.binding {
		in.binding, in.meter = binding, in.bundler.meters.of(binding)
	}
	if err == nil {
		in.sort(from)
	}
	clear(in.parsed) // they point into the body
	in.parsed = in.parsed[:0]
	return err
}

func (in *Intake) parse(body []byte, binding wire.Binding) (err error) {
	for len(body) > 0 {
		in.parsed = append(in.parsed, Tagged{Mark: wire.MarkOf(body)})
		t := &in.parsed[len(in.parsed)-1]
		if t.Tag, t.Coded, body, err = wire.ParseTagged(body, &t.Append); err != nil {
			return err
		}
		if err := t.CheckEvents(t.Coded); err != nil {
			return pb.Errorf(pb.Code_CODE_INVALID, "%v", err)
		}
		t.Secret = t.Secret.Bound(binding)
	}
	return nil
}

func (in *Intake) sort(from Sender) {
	l := in.bundler.layout.Load()
	for len(in.bySet) < len(l.queues) {
		in.bySet = append(in.bySet, gathered{})
	}
	for i := range in.parsed {
		set := l.SetOf(in.parsed[i].Shard)
		g, share := &in.bySet[set], from.shareIn(set)
		if n := len(g.offers); n == 0 || g.offers[n-1].share != share {
			g.offers = append(g.offers, offer{origin: origin{from, in.outlet, share, in.meter, wire.TripOf(in.parsed[i].Tag)}})
		}
		g.appends = append(g.appends, in.parsed[i])
		g.offers[len(g.offers)-1].end = len(g.appends)
	}
}

// Submit gives the appends to their sets' queues, and answers those that are refused. Bundler.SendDue must follow soon.
func (in *Intake) Submit() { in.submit(false) }

// SubmitAndSend is Submit for a reader that has no rounds. It sends what is due by itself.
func (in *Intake) SubmitAndSend() { in.submit(true) }

func (in *Intake) submit(send bool) {
	in.binding, in.meter = 0, nil
	queues := in.bundler.queues()
	for set := range in.bySet {
		g := &in.bySet[set]
		if len(g.offers) == 0 {
			continue
		}
		credit, start := queues[set].take(g.offers, g.appends, send), 0
		for i := range g.offers {
			o := &g.offers[i]
			for ; o.refused != 0 && start < o.end; start++ {
				in.refused.add(o.origin, &g.appends[start], o.refused, 0, 0).terms = o.terms
			}
			start = o.end
		}
		in.refused.deliver(credit, 0, false, nil)
		clear(g.appends)
		clear(g.offers)
		g.appends, g.offers = g.appends[:0], g.offers[:0]
	}
}
