package controller

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// AvoidBeats is how long a node that failed a query is asked last.
const AvoidBeats = 10

// Nodes are the storage nodes that a server deals with.
type Nodes struct {
	cfg   Config
	ctx   context.Context
	own   *Node
	beats atomic.Int64
	turn  atomic.Uint64 // spreads queries over a set

	unreadable atomic.Pointer[[]uint32] // see findUnreadable

	mu     sync.Mutex
	remote map[uint64]*Node
}

func newNodes(ctx context.Context, cfg Config) *Nodes {
	own := &Node{Host: cfg.Own, id: cfg.ID, ctx: ctx}
	if cfg.Wrap != nil {
		own.Host = cfg.Wrap(cfg.Own)
	}
	return &Nodes{cfg: cfg, ctx: ctx, own: own, remote: map[uint64]*Node{}}
}

// Own returns the server's own node.
func (ns *Nodes) Own() *Node { return ns.own }

// Node is a storage node, and what this server knows of it.
type Node struct {
	storage.Host
	Impatient storage.Host    // see storage.Remote.Impatient; nil for the server's own node
	remote    *storage.Remote // likewise
	id        uint64
	addr      string
	ctx       context.Context // ends when no set lists it any more
	drop      context.CancelFunc

	avoidedUntil atomic.Int64
	silent       atomic.Bool  // from a question that it left unanswered until it answers a probe
	silentUntil  atomic.Int64 // the beat until which that question counts against it all the same
	questions    atomic.Int32 // unanswered
	timedOut     atomic.Bool  // it kept the leader waiting for its last report
	excusedUntil atomic.Int64 // see isUnknown
	polled       atomic.Bool  // as in HeardAll
	recovering   atomic.Bool
	ledgers      ledgerSender
	delivery     delivery
	speed        nodeSpeed
	watched      uint64                      // the last term in which this server began to watch it; only reconcile uses it
	report       atomic.Pointer[sets.Report] // the latest, while it does
}

// Of returns a set's member, and dials it if need be.
func (ns *Nodes) Of(m *pb.SetMember) *Node {
	if m.GetId() == ns.cfg.ID {
		return ns.own
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n := ns.remote[m.GetId()]
	if n != nil && n.addr == m.GetPeerAddr() {
		return n
	} else if n != nil {
		n.drop()
	}
	remote := storage.Dial(ns.cfg.Net, ns.cfg.Clock, m)
	n = &Node{Host: remote, Impatient: remote.Impatient(), remote: remote, id: m.GetId(), addr: m.GetPeerAddr()}
	if ns.cfg.Wrap != nil {
		n.Host, n.Impatient = ns.cfg.Wrap(remote), ns.cfg.Wrap(n.Impatient)
	}
	n.ctx, n.drop = context.WithCancel(ns.ctx)
	context.AfterFunc(n.ctx, func() { remote.Close() })
	ns.remote[n.id] = n
	return n
}

// keepOnly hangs up on the nodes that no set lists.
func (ns *Nodes) keepOnly(views []sets.View) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for id, n := range ns.remote {
		if !slices.ContainsFunc(views, func(v sets.View) bool { return sets.Lists(v, id) }) {
			n.drop()
			delete(ns.remote, id)
		}
	}
}

// hangUp closes the connections to a node. Its next use dials it again.
func (ns *Nodes) hangUp(id uint64) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if n := ns.remote[id]; n != nil {
		n.drop()
		delete(ns.remote, id)
	}
}

// avoid has readers ask a node last for some time.
func (ns *Nodes) avoid(n *Node) { n.avoidedUntil.Store(ns.beats.Load() + AvoidBeats) }

// AnswersItself reports whether Ask would begin with the server's own node.
func (ns *Nodes) AnswersItself(s query.Source, local bool) bool {
	return sets.Holds(s.State, ns.cfg.ID) && (local || ns.own.avoidedUntil.Load() <= ns.beats.Load())
}

// AwaitOwn waits for the server's own node to reach a source, before a reader takes its turn. Only a few may
// wait during their turns, and every reader who tails a stream comes just ahead of the node.
func (ns *Nodes) AwaitOwn(ctx context.Context, s query.Source) {
	own := ns.own
	if sets.Holds(s.State, ns.cfg.ID) && own.avoidedUntil.Load() <= ns.beats.Load() && own.Set(s.Set).Await(ctx, s.At) != nil && ctx.Err() == nil {
		ns.avoid(own)
	}
}

// Ask puts a question to a set's nodes, this server's own first, until one is able to answer. With local,
// an own node that holds the set is the only one asked. Only when no other can answer does it wait long for a silent one.
func (ns *Nodes) Ask(ctx context.Context, s query.Source, local bool, question func(storage.History) error) error {
	now := ns.beats.Load()
	var err error
	var avoided, silent []*Node
	refused := false
	answersAs := func(n *Node, host storage.Host) bool {
		n.questions.Add(1)
		defer n.questions.Add(-1)
		if err = question(host.Set(s.Set)); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE || ctx.Err() != nil {
			return true
		}
		if storage.WasSilent(err) {
			ns.probe(n)
		} else {
			refused = true
			ns.avoid(n)
		}
		return false
	}
	answers := func(n *Node) bool {
		if !n.silent.Load() {
			if answersAs(n, cmp.Or(n.Impatient, n.Host)) {
				return true
			} else if !storage.WasSilent(err) {
				return false
			}
		}
		silent = append(silent, n)
		return false
	}
	answersFirst := func(n *Node) bool {
		if n.avoidedUntil.Load() > now {
			avoided = append(avoided, n)
			return false
		}
		return answers(n)
	}
	if sets.Holds(s.State, ns.cfg.ID) {
		if local {
			return question(ns.own.Set(s.Set))
		} else if answersFirst(ns.own) {
			return err
		}
	}
	// A node that refused may well answer the next try. A crowd that waited for a silent one instead would take
	// all of turns.MaxAside, and leave no reader able to ask the others.
	answersLast := func(n *Node) bool { return (!refused || n.questions.Load() == 0) && answersAs(n, n.Host) }
	if slices.ContainsFunc(ns.othersInTurn(s), answersFirst) || slices.ContainsFunc(avoided, answers) {
		return err
	} else if s.Hurry && len(silent) > 0 {
		return query.ErrSilent
	}
	_ = slices.ContainsFunc(silent, answersLast)
	return err
}

// probe marks a node as silent until it answers again, so that no reader has to find that out.
func (ns *Nodes) probe(n *Node) {
	if n.silentUntil.Store(ns.beats.Load() + silentBeats); n.silent.Swap(true) {
		return
	}
	go func() {
		defer n.silent.Store(false)
		for clock.Sleep(n.ctx, ns.cfg.Clock, beat) == nil {
			if _, err := n.Report(n.ctx); !storage.WasSilent(err) {
				return
			}
		}
	}()
}

// othersInTurn returns a set's other nodes, from the one with the fewest unanswered questions on, and far or slow ones last. A node that
// has stopped answering would otherwise soon hold every reader, until they time out.
// Readers that belong together all ask the first node, while it has fewer than fewQuestions. The same goes for a preferred node.
func (ns *Nodes) othersInTurn(s query.Source) (others []*Node) {
	const fewQuestions = 24
	members, turn, least := sets.Nodes(s.State), ns.turn.Add(1), int32(0)
	if i := slices.IndexFunc(members, func(m *pb.SetMember) bool { return m.GetId() == s.Prefer }); i >= 0 {
		turn, least = uint64(i), fewQuestions
	} else if s.Together {
		turn, least = 0, fewQuestions
	}
	for i := range uint64(len(members)) {
		if m := members[(turn+i)%uint64(len(members))]; m.GetId() != ns.cfg.ID {
			n := ns.Of(m)
			ns.learnSpeed(n)
			others = append(others, n)
		}
	}
	cost := func(n *Node) int32 { return max(n.load(), least) + farLoad*n.speed.remoteness.Load() }
	slices.SortStableFunc(others, func(a, b *Node) int { return cmp.Compare(cost(a), cost(b)) })
	return others
}

// learnSpeed asks a node whether it is slow, unless that was done lately. It does not wait for the answer.
func (ns *Nodes) learnSpeed(n *Node) {
	if ns.beats.Load() < n.speed.askedAt.Load()+askSpeedBeats || n.speed.asking.Swap(true) {
		return
	}
	go func() {
		defer n.speed.asking.Store(false)
		ctx, cancel := ns.withReportTimeout(n.ctx, ns.cfg.Clock, n)
		defer cancel()
		asked := ns.cfg.Clock.Now()
		if report, err := n.Report(ctx); err == nil {
			ns.cfg.Net.NoteTrip(n.id, ns.cfg.Clock.Now().Sub(asked))
			n.speed.said.Store(report.GetSlow())
			n.speed.remoteness.Store(int32(ns.cfg.Net.Remoteness(n.id, report.GetZone())))
		}
		n.speed.askedAt.Store(ns.beats.Load())
	}()
}

// load orders the nodes that a reader could ask.
func (n *Node) load() int32 {
	if n.speed.said.Load() {
		return n.questions.Load() + slowLoad
	}
	return n.questions.Load()
}

// SaysSlow reports whether the node said that it is slow, when this server last asked.
func (n *Node) SaysSlow() bool { return n.speed.said.Load() }
