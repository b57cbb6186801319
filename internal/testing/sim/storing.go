package sim

import (
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/wire"
)

// parcel is a bundle of appends in a door's pipeline.
type parcel struct {
	riding   []byte // the body of its entry, if it rides with its heads
	stored   []byte
	heads    wire.Heads
	answered func(results)
}

// The network loses single messages, where a real one breaks a connection. So a door takes every node for newly connected this often.
const reconnectEvery = 300 * time.Millisecond

// sendAppends empties the builder into the pipeline.
func (d *door) sendAppends(b *wire.BundleBuilder, answered func(results)) {
	p := &parcel{answered: answered}
	rides := d.pipeline == nil || !d.w.chance(d.w.setup.stored)
	if rides {
		e, err := wire.ParseEntry(b.Finish(nil, 0))
		d.w.check(err, "parsing a bundle")
		p.riding = e.Body
	} else {
		p.stored = b.AppendStored(nil)
		p.heads = wire.Heads{Sum: wire.BundleSum(p.stored), EventBytes: b.EventBytes(), Bundle: b.AppendHeads(nil)}
		b.Reset()
	}
	if d.pipeline == nil {
		d.Submit(wire.BundleName{}, nil, p)
	} else {
		d.pipeline.Add(p, rides)
	}
}

// hearLayout takes a leader's word about set 0, as of a log index.
func (d *door) hearLayout(index uint64, set *pb.Layout_Set) {
	if index <= d.layoutAt || d.w.setup.stored == 0 {
		return
	}
	if d.layoutAt, d.quorum = index, sets.QuorumOf(set); d.pipeline == nil {
		d.pipeline = sets.NewPipeline[*parcel](d.w.rand.Uint64(), d)
		d.reconnect()
	}
	d.pipeline.SetView(set.GetWindow(), d.quorum)
}

func (d *door) reconnect() {
	d.after(reconnectEvery, func() {
		for _, n := range d.quorum.All() {
			d.pipeline.Connected(n.Node)
		}
		d.reconnect()
	})
}

// Store implements sets.Outlet.
func (d *door) Store(node uint64, name wire.BundleName, p *parcel) {
	w, to, pipeline := d.w, d.w.servers[node-1], d.pipeline
	w.ledger.stored[name] = p.stored
	w.send(d.process, &to.process, func() {
		to.node.store(name, func(r wire.Receipt) {
			w.send(&to.process, d.process, func() {
				if d.pipeline == pipeline {
					pipeline.Receive(name, r)
				}
			})
		})
	})
}

// Submit implements sets.Outlet.
func (d *door) Submit(name wire.BundleName, receipts []wire.Receipt, p *parcel) {
	d.submit(func(number uint64) []byte {
		if p.riding != nil {
			return append(wire.BeginEntry(nil, wire.KindAppends, number), p.riding...)
		}
		p.heads.Name, p.heads.Receipts = name, receipts
		return p.heads.AppendEntry(nil, number)
	}, p.answered)
}

// storedBundle returns the bundle that an entry's heads name.
func (l *ledger) storedBundle(e wire.Entry) *wire.Bundle {
	var h wire.Heads
	b := new(wire.Bundle)
	l.w.check(h.Parse(e.Body), "parsing heads")
	l.w.check(b.Parse(l.stored[h.Name]), "parsing a stored bundle")
	return b
}

// followSet checks promise 1 on the nodes' disks, for a new verdict, and for all of them if the members have changed.
func (l *ledger) followSet(index uint64) {
	from := len(l.verdicts)
	l.verdicts = append(l.verdicts, l.reference.Verdicts(0, index-1)...)
	state := l.reference.SetState(0)
	if state.GetSealed() > l.set.GetSealed() && l.set != nil {
		l.w.counts["sealed"]++
	}
	if !sets.SameNodes(state.GetMembers(), l.set.GetMembers()) || state.GetSealed() != l.set.GetSealed() {
		from = 0
	}
	l.set = state
	for _, v := range l.verdicts[from:] {
		l.checkCopies(v, state.GetMembers())
		if len(v.GetName()) > 0 && v.GetIndex() == index {
			l.checkCopies(v, state.GetNext())
			l.w.counts["stored bundle"]++
		}
	}
}

// checkKept checks that a node has dropped nothing that was needed.
func (l *ledger) checkKept(n *storageNode) {
	for _, v := range l.verdicts {
		if v.GetIndex() > n.chain.Sealed {
			l.checkCopies(v, l.set.GetMembers())
		}
	}
}

// checkCopies requires a majority of the members to have what a verdict counted, or else to have lost their disks since.
// Once it is sealed, only a run will do.
func (l *ledger) checkCopies(v *pb.Verdict, members []*pb.SetMember) {
	var have []*server
	for _, m := range members {
		s := l.w.servers[m.GetId()-1]
		_, inRun := s.events.runs.Next(v.GetIndex() - 1)
		// A loss that the log already knows of, by the node's new incarnation, is no excuse for a new verdict.
		known := v.GetIndex() == l.last() && s.up && m.GetIncarnation() == s.node.incarnation
		if inRun || v.GetIndex() > l.set.GetSealed() && s.events.has(v) || s.harm != nil && !known {
			have = append(have, s)
		}
	}
	if len(members) > 0 && 2*len(have) <= len(members) {
		l.w.failf("promise 1: the events of entry %d count, sealed through %d, but of %v only %v have them", v.GetIndex(), l.set.GetSealed(), members, have)
	}
}
