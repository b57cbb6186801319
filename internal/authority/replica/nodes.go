package replica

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

// shunBeats is how long a node that failed a query is asked last.
const shunBeats = 10

// storageNodes are the storage nodes that this server deals with.
type storageNodes struct {
	own  *storageNode
	turn atomic.Uint64 // spreads queries over a set
	// fed are those that this server feeds the ledger: its own, and as the leader those that are not servers.
	fed       atomic.Pointer[[]*storageNode]
	inquiries inquiries
	// whole says that own has had every event from before this process started.
	whole    atomic.Bool
	lastLoss atomic.Pointer[lossAnswer]

	mu     sync.Mutex
	remote map[uint64]*storageNode
}

type storageNode struct {
	storage.Host
	impatient storage.Host // see storage.Remote.Impatient; nil for the server's own node
	id        uint64
	addr      string
	ctx       context.Context // ends when no set lists it any more
	drop      context.CancelFunc

	shunnedUntil atomic.Int64
	silent       atomic.Bool  // from a question that it left unanswered until it answers a probe
	questions    atomic.Int32 // unanswered
	timedOut     atomic.Bool  // it kept the leader waiting for its last report
	feeder       feeder
	speed        nodeSpeed
	watched      uint64                      // the last term in which this server began to watch it; the steward's
	report       atomic.Pointer[sets.Report] // the latest, while it does
}

// storageNode returns a set's member, and dials it if need be.
func (r *Replica) storageNode(m *pb.SetMember) *storageNode {
	ns := &r.nodes
	if m.GetId() == r.cfg.ID {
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
	remote := storage.Dial(r.cfg.Net, r.cfg.Clock, m)
	n = &storageNode{Host: remote, impatient: remote.Impatient(), id: m.GetId(), addr: m.GetPeerAddr()}
	if r.cfg.wrap != nil {
		n.Host, n.impatient = r.cfg.wrap(remote), r.cfg.wrap(n.impatient)
	}
	n.ctx, n.drop = context.WithCancel(r.ctx)
	context.AfterFunc(n.ctx, func() { remote.Close() })
	ns.remote[n.id] = n
	return n
}

// keepOnly hangs up on the nodes that no set lists.
func (ns *storageNodes) keepOnly(views []sets.View) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	for id, n := range ns.remote {
		if !slices.ContainsFunc(views, func(v sets.View) bool { return lists(v, id) }) {
			n.drop()
			delete(ns.remote, id)
		}
	}
}

func lists(set sets.Membership, id uint64) bool {
	return sets.Find(set.GetMembers(), id) != nil || sets.Find(set.GetNext(), id) != nil
}

// holds reports whether a node has a set's history or is to copy it. Before set 0 has members, every founder has it.
func holds(set sets.Membership, id uint64) bool { return len(set.GetMembers()) == 0 || lists(set, id) }

// awaitOwn waits for the server's own node to reach a source, before a reader takes its turn. Only a few may
// wait during their turns, and every follower of a stream comes just ahead of the node.
func (r *Replica) awaitOwn(ctx context.Context, s query.Source) {
	own := r.nodes.own
	if holds(s.State, r.cfg.ID) && own.shunnedUntil.Load() <= r.beats.Load() && own.Set(s.Set).Await(ctx, s.At) != nil && ctx.Err() == nil {
		own.shunnedUntil.Store(r.beats.Load() + shunBeats)
	}
}

// ask puts a question to a set's nodes, this server's own first, until one is able to answer. With local,
// an own node that holds the set is the only one asked. Only when no other can answer does it wait long for a silent one.
func (r *Replica) ask(ctx context.Context, s query.Source, local bool, question func(storage.History) error) error {
	now := r.beats.Load()
	var err error
	var shunned, silent []*storageNode
	refused := false
	answersAs := func(n *storageNode, host storage.Host) bool {
		n.questions.Add(1)
		defer n.questions.Add(-1)
		if err = question(host.Set(s.Set)); pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE || ctx.Err() != nil {
			return true
		}
		if storage.WasSilent(err) {
			r.probe(n)
		} else {
			refused = true
			n.shunnedUntil.Store(r.beats.Load() + shunBeats)
		}
		return false
	}
	answers := func(n *storageNode) bool {
		if !n.silent.Load() {
			if answersAs(n, cmp.Or(n.impatient, n.Host)) {
				return true
			} else if !storage.WasSilent(err) {
				return false
			}
		}
		silent = append(silent, n)
		return false
	}
	answersFirst := func(n *storageNode) bool {
		if n.shunnedUntil.Load() > now {
			shunned = append(shunned, n)
			return false
		}
		return answers(n)
	}
	if holds(s.State, r.cfg.ID) {
		if local {
			return question(r.nodes.own.Set(s.Set))
		} else if answersFirst(r.nodes.own) {
			return err
		}
	}
	// A node that refused may well answer the next try. A crowd that waited for a silent one instead would take
	// all of turns.MaxAside, and leave no reader able to ask the others.
	answersLast := func(n *storageNode) bool { return (!refused || n.questions.Load() == 0) && answersAs(n, n.Host) }
	_ = slices.ContainsFunc(r.othersInTurn(s), answersFirst) || slices.ContainsFunc(shunned, answers) || slices.ContainsFunc(silent, answersLast)
	return err
}

// probe marks a node as silent until it answers again, so that no reader has to find that out.
func (r *Replica) probe(n *storageNode) {
	if n.silent.Swap(true) {
		return
	}
	go func() {
		defer n.silent.Store(false)
		for clock.Sleep(n.ctx, r.cfg.Clock, beat) == nil {
			if _, err := n.Report(n.ctx); !storage.WasSilent(err) {
				return
			}
		}
	}()
}

// othersInTurn returns a set's other nodes, from the one with the fewest unanswered questions on, and slow ones last. A node that
// has stopped answering would otherwise soon hold every reader, until their patience ends.
// Readers that belong together all ask the first node, while it has fewer than fewQuestions.
func (r *Replica) othersInTurn(s query.Source) (others []*storageNode) {
	const fewQuestions = 24
	members, turn, least := sets.Nodes(s.State), r.nodes.turn.Add(1), int32(0)
	if s.Together {
		turn, least = 0, fewQuestions
	}
	for i := range uint64(len(members)) {
		if m := members[(turn+i)%uint64(len(members))]; m.GetId() != r.cfg.ID {
			n := r.storageNode(m)
			r.learnSpeed(n)
			others = append(others, n)
		}
	}
	slices.SortStableFunc(others, func(a, b *storageNode) int { return cmp.Compare(max(a.burden(), least), max(b.burden(), least)) })
	return others
}
