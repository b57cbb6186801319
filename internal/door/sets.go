package door

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/metrics"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// storageSets is the door's view of the sets: a lane for each, so that a slow one holds up no other, and a link to each node.
type storageSets struct {
	door *Door
	// id is random. A set's bundles are named with it plus the set's number.
	id     uint64
	layout atomic.Pointer[layout]

	// waits gives every append of a bundle the wait of the first, which costs one clock reading for them all.
	waits      metrics.Durations
	busy, full atomic.Uint64 // appends pushed back

	mu   sync.Mutex // orders the changes of layout
	term uint64     // of the leader who told the last
}

// layout is immutable.
type layout struct {
	sets.Placement
	lanes []*appendLane // by set
	nodes map[uint64]*nodeLink
	// stopped are the sets that the leader finds unable to take appends.
	stopped []uint32
	// erasure is the index of the latest, of which the door has known since erasureSeen.
	erasure     uint64
	erasureSeen clock.Instant
}

// erasureAt returns the latest erasure that the door surely knew of at some time.
func (l *layout) erasureAt(at clock.Instant) uint64 {
	if at < l.erasureSeen {
		return 0
	}
	return l.erasure
}

type nodeLink struct {
	*storage.Link
	addr string
	// missed says that the node refused a bundle, or had no room for it. The next beat sends it again.
	missed atomic.Bool
}

func newStorageSets(d *Door) *storageSets {
	s := &storageSets{door: d, id: rand.Uint64()}
	s.layout.Store(&layout{lanes: []*appendLane{s.newLane(0)}})
	return s
}

func (s *storageSets) lanes() []*appendLane { return s.layout.Load().lanes }

// onTopology follows the latest leader's layout.
func (s *storageSets) onTopology(t *pb.Topology) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.GetLayout() == nil || t.GetTerm() < s.term || s.door.ctx.Err() != nil {
		return
	}
	old := s.layout.Load()
	next := &layout{Placement: sets.PlacementOf(t.GetLayout()), lanes: slices.Clone(old.lanes), nodes: map[uint64]*nodeLink{},
		stopped: t.GetStoppedSets(), erasure: t.GetLayout().GetErasure(), erasureSeen: old.erasureSeen}
	if next.erasure != old.erasure {
		next.erasureSeen = s.door.cfg.Clock.Now()
	}
	for id, set := range t.GetLayout().GetSets() {
		if id == len(next.lanes) {
			next.lanes = append(next.lanes, s.newLane(wire.SetID(id)))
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
	s.term = t.GetTerm()
	s.layout.Store(next)
	for id, set := range t.GetLayout().GetSets() {
		next.lanes[id].setView(set, slices.Contains(t.GetFullSets(), uint32(id)))
		next.lanes[id].setBacklog(set.GetBacklog())
		next.lanes[id].setClosed(slices.Contains(next.stopped, uint32(id)) || len(next.Owners) > 0 && !slices.Contains(next.Owners, wire.SetID(id)))
	}
	for id, n := range old.nodes {
		if next.nodes[id] != n {
			s.door.tasks.Go(n.Close)
		}
	}
}

func (s *storing) setClosed(closed bool) {
	s.pipelineMu.Lock()
	defer s.pipelineMu.Unlock()
	s.pipeline.SetClosed(closed)
}

// offer is add, except that a stopped set's appends are turned back at once. Were they kept waiting, or turned
// back as by a busy door, their clients would hold back the appends for other sets too.
func (l *appendLane) offer(from *sender, appends []tagged, size int) wire.Status {
	if !slices.Contains(l.sets.layout.Load().stopped, uint32(l.set)) {
		return l.add(from, appends, size)
	}
	if l.diskFull.Load() {
		l.sets.full.Add(uint64(len(appends)))
	} else {
		l.sets.busy.Add(uint64(len(appends)))
	}
	return wire.SetStopped
}

func (s *storageSets) link(m *pb.SetMember) *nodeLink {
	n := &nodeLink{addr: m.GetPeerAddr()}
	n.missed.Store(true) // it may come up before the layout that has it is stored
	n.Link = storage.NewLink(s.door.cfg.Net, s.door.cfg.Clock, m, storage.LinkEvents{
		Receipt: func(name wire.BundleName, r wire.Receipt) {
			if lanes := s.lanes(); name.Door-s.id < uint64(len(lanes)) {
				lanes[name.Door-s.id].receive(name, r)
			}
		},
		Refused: func(wire.BundleName, error) { n.missed.Store(true) },
		Up:      func() { s.storeAgain(m.GetId()) },
	})
	return n
}

func (s *storageSets) storeAgain(node uint64) {
	for _, l := range s.lanes() {
		l.storeAgain(node)
	}
}

func (s *storageSets) onBeat() {
	for id, n := range s.layout.Load().nodes {
		if n.missed.Swap(false) {
			s.storeAgain(id)
		}
	}
}

// sendDue follows a round of reading.
func (s *storageSets) sendDue() {
	for _, l := range s.lanes() {
		l.sendDue()
	}
}

// close follows the end of the door's context.
func (s *storageSets) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.layout.Load().nodes {
		n.Close()
	}
}

// laneOf returns the lane that takes a shard's appends.
func (s *storageSets) laneOf(id wire.ShardID) *appendLane {
	l := s.layout.Load()
	return l.lanes[l.SetOf(id)]
}

// senders is one connection's appends, by set. Only its reader uses it.
type senders struct {
	bySet    []*setSender
	inRounds bool // see sender
}

type setSender struct {
	sender
	part []tagged // scratch space
}

// add gives the appends of one frame of the given size to their sets' lanes, and acknowledges those that are turned back.
func (ss *senders) add(l *layout, out *wire.Outbox, appends []tagged, size int) {
	for len(ss.bySet) < len(l.lanes) {
		ss.bySet = append(ss.bySet, &setSender{sender: sender{out: out, inRounds: ss.inRounds}})
	}
	if len(l.Owners) == 0 {
		ss.bySet[0].offer(l.lanes[0], appends, size)
		return
	}
	for i := range appends {
		s := ss.bySet[l.SetOf(appends[i].Shard)]
		s.part, size = append(s.part, appends[i]), size-len(appends[i].events)
	}
	for set, s := range ss.bySet {
		if len(s.part) == 0 {
			continue
		}
		share := 1 + size*len(s.part)/len(appends)
		for i := range s.part {
			share += len(s.part[i].events)
		}
		s.offer(l.lanes[set], s.part, share)
		s.part = s.part[:0]
	}
}

func (s *setSender) offer(l *appendLane, appends []tagged, size int) {
	if refused := l.offer(&s.sender, appends, size); refused != 0 {
		s.out.Extend(wire.TypeAcks, func(b []byte) []byte {
			for i := range appends {
				ack := appends[i].ack()
				ack.Status = refused
				b = ack.AppendTo(b)
			}
			return b
		})
	}
}

// held reports whether any of the connection's appends await their answer.
func (ss *senders) held(l *layout) bool {
	for set, s := range ss.bySet {
		if l.lanes[set].holds(&s.sender) {
			return true
		}
	}
	return false
}
