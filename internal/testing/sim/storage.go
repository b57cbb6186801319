package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// events is what a storage node has synced. It has names only: the ledger outside has the bytes.
type events struct {
	bundles map[wire.BundleName]bool
	runs    catalog.Runs
}

func newEvents() *events { return &events{bundles: map[wire.BundleName]bool{}} }

func (e *events) clone() *events { return &events{maps.Clone(e.bundles), slices.Clone(e.runs)} }

// has reports whether the disk has what a verdict counted.
func (e *events) has(v *pb.Verdict) bool {
	_, inRun := e.runs.Next(v.GetIndex() - 1)
	return len(v.GetName()) == 0 || inRun || e.bundles[nameOf(v)]
}

func nameOf(v *pb.Verdict) wire.BundleName {
	name, _, _ := wire.ParseBundleName(v.GetName())
	return name
}

// storageNode is a server's node of set 0, for one life. It does what plan.Decide says, as package storage does.
type storageNode struct {
	*server
	incarnation uint64

	state   *pb.SetState // nil until it is fed
	chain   plan.Chain
	windows []*window // the last is open
	peers   map[uint64]heardPeer
	busy    []plan.Task
	// sealable is the planner's latest word.
	sealable run.Cut
}

type window struct {
	run.Extent
	verdicts []*pb.Verdict
	cutAt    time.Duration
}

type heardPeer struct {
	plan.Peer
	at time.Duration
}

const planEvery, peerUpFor = 100 * time.Millisecond, 1500 * time.Millisecond

func (s *server) startStorage() {
	s.node = &storageNode{server: s, incarnation: s.w.rand.Uint64() | 1, peers: map[uint64]heardPeer{}}
	s.node.work()
}

// afterSync runs do once the disk has had its time.
func (n *storageNode) afterSync(do func()) {
	n.after(max(n.hungUntil-n.w.now, 0)+n.w.between(n.w.setup.sync/2, n.w.setup.sync), do)
}

func (n *storageNode) store(name wire.BundleName, stored func(wire.Receipt)) {
	n.afterSync(func() {
		n.events.bundles[name] = true
		stored(wire.Receipt{Node: n.id, Incarnation: n.incarnation})
	})
}

// feed takes what is new in the server's own state.
func (n *storageNode) feed() {
	if n.machine == nil {
		return
	}
	state := n.machine.SetState(0)
	if sealed := state.GetSealed(); n.state == nil || sealed > n.chain.Known {
		n.chain = plan.Chain{Cuts: map[uint64]uint64{}, Known: sealed}
		n.windows = []*window{{Extent: run.Extent{After: sealed, AfterDigest: state.GetSealedDigest()}}}
	}
	for _, v := range n.machine.Verdicts(0, n.chain.Known) {
		open := n.windows[len(n.windows)-1]
		if open.verdicts = append(open.verdicts, v); v.GetCut() {
			open.Through, open.Digest, open.cutAt, n.chain.Cuts[v.GetIndex()] = v.GetIndex(), v.GetDigest(), n.w.now, v.GetDigest()
			n.windows = append(n.windows, &window{Extent: run.Extent{After: open.Through, AfterDigest: open.Digest}})
		}
	}
	n.state, n.chain.Known, n.chain.Sealed, n.chain.Cuts[state.GetSealed()] = state, n.applied, state.GetSealed(), state.GetSealedDigest()
	n.chain.Current = n.chain.Current || n.machine.Incarnation(n.id) == n.incarnation
}

// work decides, tells the peers and fetches missing bundles, now and then.
func (n *storageNode) work() {
	if n.after(planEvery, n.work); n.state == nil {
		return
	}
	n.decide()
	own := plan.Peer{ID: n.id, Able: n.w.now >= n.hungUntil, After: catalog.Origin}
	own.Runs, _ = n.chain.Judge(n.events.runs)
	for _, t := range n.busy {
		if t.Kind == plan.Sort {
			own.Sorting = append(own.Sorting, t.Run.Through)
		}
	}
	lacking := n.lacking()
	for _, m := range sets.Nodes(n.state) {
		if peer := n.w.servers[m.GetId()-1]; peer != n.server {
			n.w.send(&n.process, &peer.process, func() { peer.node.hear(n, own, lacking) })
		}
	}
}

func (n *storageNode) hear(from *storageNode, peer plan.Peer, lacking []*pb.Verdict) {
	n.peers[peer.ID] = heardPeer{peer, n.w.now}
	held := slices.DeleteFunc(slices.Clone(lacking), func(v *pb.Verdict) bool { return !n.events.bundles[nameOf(v)] })
	if len(held) > 0 {
		n.w.send(&n.process, &from.process, func() {
			for _, v := range held {
				from.node.store(nameOf(v), func(wire.Receipt) { n.w.counts["fetches a bundle"]++ })
			}
		})
	}
}

// lacking returns the held verdicts whose events the disk does not have.
func (n *storageNode) lacking() (lacking []*pb.Verdict) {
	for _, w := range n.windows {
		for _, v := range w.verdicts {
			if !n.events.has(v) {
				lacking = append(lacking, v)
			}
		}
	}
	return lacking
}

func (n *storageNode) view() *plan.View {
	v := &plan.View{Chain: n.chain, Self: n.id, Spared: n.server.view.Leader, SealedWindows: n.state.GetSealedWindows(), Runs: n.events.runs, Busy: n.busy, Cores: 16}
	for _, m := range sets.Nodes(n.state) {
		if sets.Find(n.state.GetMembers(), m.GetId()) != nil {
			v.Members = append(v.Members, m.GetId())
		} else {
			v.Joining = append(v.Joining, m.GetId())
		}
		if peer, ok := n.peers[m.GetId()]; ok && n.w.now-peer.at < peerUpFor {
			v.Peers = append(v.Peers, peer.Peer)
		}
	}
	for _, w := range n.windows[:len(n.windows)-1] {
		whole := !slices.ContainsFunc(w.verdicts, func(v *pb.Verdict) bool { return !n.events.has(v) })
		v.Windows = append(v.Windows, plan.Window{Extent: w.Extent, Indexed: whole, Waited: n.w.now - w.cutAt})
	}
	return v
}

func (n *storageNode) decide() {
	p := plan.Decide(n.view())
	for _, c := range p.Learned {
		n.chain.Cuts[c.Index] = c.Digest
	}
	for _, t := range p.Start {
		n.begin(t)
	}
	n.sealable, n.windows = p.Sealable, n.windows[p.Forget:]
	before := len(n.events.bundles)
	if maps.DeleteFunc(n.events.bundles, func(name wire.BundleName, _ bool) bool { return name.Window < p.DropBelow }); len(n.events.bundles) < before {
		n.w.counts["drops bundles"]++
		n.w.ledger.checkKept(n)
	}
}

var taskNames = map[plan.Kind]string{plan.Sort: "sorts", plan.Check: "checks a run", plan.Copy: "copies a run"}

func (n *storageNode) begin(t plan.Task) {
	w := n.w
	if taskNames[t.Kind] == "" {
		w.failf("%v doubts its run %s, in a history that never went back", n, t.Run.Name())
	}
	n.busy = append(slices.Clip(n.busy), t)
	end := func() { n.busy = slices.DeleteFunc(slices.Clone(n.busy), func(o plan.Task) bool { return o == t }) }
	install := func() {
		n.afterSync(func() {
			if end(); len(n.events.runs.Overlap(t.Run.After, t.Run.Through)) == 0 {
				n.events.runs = append(slices.Clone(n.events.runs), t.Run)
				slices.SortFunc(n.events.runs, func(a, b catalog.Run) int { return cmp.Compare(a.After, b.After) })
				w.note(taskNames[t.Kind], n)
				n.decide()
			}
		})
	}
	if t.Kind == plan.Sort {
		install()
		return
	}
	from := w.servers[t.From-1]
	n.after(time.Second, end)
	w.send(&n.process, &from.process, func() {
		if slices.Contains(from.events.runs, t.Run) {
			w.send(&from.process, &n.process, func() {
				if n.node == n {
					install()
				}
			})
		}
	})
}

func (n *storageNode) report() *pb.NodeReport {
	r := &pb.SetReport{Complete: n.chain.Known}
	trusted, _ := n.chain.Judge(n.events.runs)
	if reach, lacking := trusted.Reach(catalog.Origin), n.lacking(); reach < n.chain.Sealed {
		r.Complete = reach
	} else if len(lacking) > 0 {
		r.Complete = lacking[0].GetIndex() - 1
	}
	if n.sealable.Index > n.chain.Sealed {
		r.Sealable, r.SealableDigest = n.sealable.Index, n.sealable.Digest
	}
	return &pb.NodeReport{Incarnation: n.incarnation, Sets: []*pb.SetReport{r}}
}

// steward polls the nodes and commits what sets.Decide makes of their reports, for as long as the server leads in a term.
func (r *replica) steward(term uint64, reports map[uint64]sets.Report) {
	s, w := r.server, r.server.w
	if r.lanes.Term() != term {
		return
	}
	if s.after(planEvery, func() { r.steward(term, reports) }); r.machine == nil || w.ledger.log[r.applied].term != term {
		return
	}
	var voters []*pb.SetMember
	for _, m := range r.view.Members {
		if !m.GetLearner() {
			voters = append(voters, &pb.SetMember{Id: m.GetId(), PeerAddr: m.GetPeerAddr()})
		}
	}
	views := r.machine.Sets()
	for _, m := range sets.Nodes(views[0]) {
		to, report := w.servers[m.GetId()-1], sets.Report{Asked: m.GetIncarnation(), AskedAt: r.applied}
		w.send(&s.process, &to.process, func() {
			answer := report
			answer.NodeReport = to.node.report()
			w.send(&to.process, &s.process, func() { reports[to.id] = answer })
		})
	}
	if steps := sets.Decide(views, voters, reports); steps != nil {
		steps.WindowBytes = w.setup.windowBytes
		number := uint64(len(w.ledger.bundles))
		w.ledger.bundles = append(w.ledger.bundles, nil)
		s.enqueue(term, wire.CommandsEntry(wire.KindCommands, number, &pb.Request{Body: &pb.Request_SetSteps{SetSteps: steps}}))
	}
}
