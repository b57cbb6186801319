// Package bundler packs a door's appends into bundles, has a storage set store each, and then has the leader
// order it. It also holds clients back, by credit and by refusals, to the pace at which that is done.
package bundler

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pace"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/remote"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Config sets up a Bundler.
type Config struct {
	Upstream *upstream.Upstream
	Net      *transport.Network
	Clock    clock.Clock
	// SlowAppend is the wait from which LogSlowest names an append. The default is DefaultSlowAppend.
	SlowAppend time.Duration
	// InServer says that the door belongs to a server, which could lead.
	InServer bool
	// Go, unless it is nil, takes the place of a new goroutine for each bundle, so that a simulation can run them in turn.
	Go func(func())
}

// Bundler has a queue for each set, so that a slow one holds up no other, and a link to each storage node.
type Bundler struct {
	cfg     Config
	ctx     context.Context
	closing sync.WaitGroup // links to nodes that have left the layout
	clients atomic.Int64
	taken   atomic.Uint64
	beats   atomic.Int64
	// pacedUntil is the beat from which Pacing is false.
	pacedUntil atomic.Int64
	// id is random. A set's bundles are named with it plus the set's number.
	id     uint64
	layout atomic.Pointer[layout]
	meters meters

	waits      waits
	busy, full atomic.Uint64 // appends pushed back

	mu sync.Mutex // orders the changes of layout
}

// layout is immutable.
type layout struct {
	sets.Placement
	queues []*queue // by set
	nodes  map[uint64]*nodeLink
	// stopped are the sets that the leader finds unable to take appends.
	stopped []uint32
	doubted []*nodeLink
	erasure erasure
}

type nodeLink struct {
	*remote.Link
	addr string
	// missed says that the node refused a bundle, or had no room for it. The next beat sends it again.
	missed atomic.Bool
}

// New returns a Bundler that knows only set 0. It makes no more links once ctx has ended.
func New(ctx context.Context, cfg Config) *Bundler {
	s := &Bundler{cfg: cfg, ctx: ctx, id: rand.Uint64()}
	s.layout.Store(&layout{queues: []*queue{s.newQueue(0)}})
	return s
}

func (s *Bundler) queues() []*queue { return s.layout.Load().queues }

// OnTopology takes the layout of the leader whom the door follows.
func (s *Bundler) OnTopology(t *pb.Topology) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.GetLayout() == nil || s.ctx.Err() != nil {
		return
	}
	s.meters.setRates(t.GetKeyRates(), s.cfg.Clock.Now())
	old := s.layout.Load()
	next := &layout{Placement: sets.PlacementOf(t.GetLayout()), queues: slices.Clone(old.queues), nodes: map[uint64]*nodeLink{},
		stopped: t.GetStoppedSets(), erasure: erasureOf(t)}
	for id, set := range t.GetLayout().GetSets() {
		if id == len(next.queues) {
			next.queues = append(next.queues, s.newQueue(wire.SetID(id)))
		}
		for _, m := range sets.Nodes(set) {
			if sets.Find(sets.Nodes(t.GetLayout().GetSets()[0]), m.GetId()) != nil {
				continue // a server stores only what comes in the log
			}
			if known := old.nodes[m.GetId()]; known != nil && known.addr == m.GetPeerAddr() {
				next.nodes[m.GetId()] = known
			} else if next.nodes[m.GetId()] == nil {
				next.nodes[m.GetId()] = s.link(m)
			}
		}
	}
	next.doubted = next.doubtedLinks(t)
	s.layout.Store(next)
	for _, q := range next.queues {
		q.follow(t)
	}
	for id, set := range t.GetLayout().GetSets() {
		next.queues[id].setView(set, slices.Contains(t.GetFullSets(), uint32(id)))
		next.queues[id].setClosed(slices.Contains(next.stopped, uint32(id)) || len(next.Owners) > 0 && !slices.Contains(next.Owners, wire.SetID(id)))
	}
	for _, q := range next.queues[max(len(t.GetLayout().GetSets()), 1):] { // a recovery has lost these sets
		q.setView(nil, false)
		q.setClosed(true)
	}
	for id, n := range old.nodes {
		if next.nodes[id] != n {
			s.closing.Go(n.Close)
		}
	}
}

func (s *Bundler) link(m *pb.SetMember) *nodeLink {
	n := &nodeLink{addr: m.GetPeerAddr()}
	n.missed.Store(true) // it may come up before the layout that has it is stored
	n.Link = remote.NewLink(s.cfg.Net, s.cfg.Clock, m, remote.LinkEvents{
		Receipt: func(name wire.BundleName, r wire.Receipt) {
			if queues := s.queues(); name.Door-s.id < uint64(len(queues)) {
				queues[name.Door-s.id].receive(name, r)
			}
		},
		Refused: func(wire.BundleName, error) { n.missed.Store(true) },
		Up:      func() { s.storeAgain(m.GetId()) },
	})
	return n
}

func (s *Bundler) storeAgain(node uint64) {
	for _, q := range s.queues() {
		q.storeAgain(node)
	}
}

// OnBeat sends nodes the bundles that they have missed. It must be called once in each wire.Beat.
func (s *Bundler) OnBeat() {
	s.measureBlockage(s.beats.Add(1))
	for id, n := range s.layout.Load().nodes {
		if n.missed.Swap(false) {
			s.storeAgain(id)
		}
	}
}

// SendDue sends the bundles that are due, after a round of reading.
func (s *Bundler) SendDue() {
	for _, q := range s.queues() {
		q.sendDue()
	}
}

// Close closes the links. The context must have ended.
func (s *Bundler) Close() {
	defer s.closing.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.layout.Load().nodes {
		n.Close()
	}
}

// Trim frees memory that only a backlog or a revoked key needed. It should be called every second.
func (s *Bundler) Trim(barred func(key uint64) bool) {
	s.meters.trim(barred)
	for _, q := range s.queues() {
		q.trim()
	}
}

// SetConnections takes the number of the door's connections.
func (s *Bundler) SetConnections(n int) { s.clients.Store(int64(n)) }

func (s *Bundler) isCrowded() bool { return s.clients.Load() >= pace.Crowd }

// FirstCredit returns what a client may have unanswered before its first answer.
func (s *Bundler) FirstCredit() uint32 { return uint32(pace.FirstCredit(int(s.clients.Load()))) }

// Pacing reports whether the door has given pauses for a queue within the last second.
func (s *Bundler) Pacing() bool { return s.beats.Load() < s.pacedUntil.Load() }

// SetOf returns the set that takes a shard's appends.
func (s *Bundler) SetOf(id wire.ShardID) wire.SetID { return s.layout.Load().SetOf(id) }

// Owners returns the set of each slot, or nothing while set 0 has them all.
func (s *Bundler) Owners() []wire.SetID { return s.layout.Load().Owners }

// Lists reports whether a set lists a storage node, and whether any storage node is known.
func (s *Bundler) Lists(node uint64) (listed, known bool) {
	nodes := s.layout.Load().nodes
	return nodes[node] != nil, len(nodes) > 0
}

// Taken returns the bytes of appends that have gone into bundles since the last call.
func (s *Bundler) Taken() uint64 { return s.taken.Swap(0) }
