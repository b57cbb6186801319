package bundler

import (
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// storing takes a queue's bundles to the leader. Those of set 0 go whole, since the Raft log stores them on the servers in
// one sync. Those of any other set first go through a pipeline to its nodes, and then the leader gets their heads.
type storing struct {
	bundler  *Bundler
	set      wire.SetID
	diskFull atomic.Bool

	pipelineMu sync.Mutex
	pipeline   *sets.Pipeline[*bundle]
	members    []*pb.SetMember
	blockage   blockage
}

// pack compresses a bundle and empties its builder.
func (s *storing) pack(b *bundle) {
	b.number = s.bundler.cfg.Upstream.NextNumber()
	b.builder.Tight = packsTightly(s.bundler.cfg.Net)
	if s.set == 0 {
		b.entry = b.builder.Finish(b.entry[:0], b.number)
		b.size = len(b.entry)
		return
	}
	b.stored = b.builder.AppendStored(b.stored[:0])
	b.heads = wire.Heads{Set: s.set, Sum: wire.BundleSum(b.stored), EventBytes: b.builder.EventBytes(), Bundle: b.builder.AppendHeads(b.heads.Bundle[:0])}
	b.builder.Reset()
	b.size = len(b.stored)
}

// packsTightly is true of a door in a zone. Its bundles cross between zones two or three times, and those bytes cost far more than
// the CPU that saves them. In one zone it would only slow the door. See journal/disk-and-collector.md.
func packsTightly(net *transport.Network) bool {
	return net != nil && net.Zone() != ""
}

// send is false if the door has learned of an erasure since the bundle was opened. It judges that under the pipeline's
// lock, so that a window which the bundle names is no later than the layout by which it was judged.
func (s *storing) send(b *bundle) bool {
	s.pipelineMu.Lock()
	defer s.pipelineMu.Unlock()
	b.sent = s.bundler.cfg.Clock.Now()
	b.submitted = b.sent
	switch {
	case b.clearFor != s.bundler.layout.Load().erasure:
		return false
	case s.set == 0:
		wire.MarkErasure(b.entry, b.clearFor.index)
		s.bundler.cfg.Upstream.Submit(b.number, b.entry, b)
	default:
		s.pipeline.Add(b)
	}
	return true
}

func (s *storing) receive(name wire.BundleName, r wire.Receipt) {
	s.pipelineMu.Lock()
	defer s.pipelineMu.Unlock()
	s.pipeline.Receive(name, r)
}

func (s *storing) storeAgain(node uint64) {
	s.pipelineMu.Lock()
	defer s.pipelineMu.Unlock()
	s.pipeline.Connected(node)
}

func (s *storing) setView(set *pb.Layout_Set, diskFull bool) {
	s.pipelineMu.Lock()
	defer s.pipelineMu.Unlock()
	s.pipeline.SetView(sets.Window{Number: set.GetWindow(), Slack: set.GetSlack()}, sets.QuorumOf(set))
	s.members = sets.Nodes(set)
	s.diskFull.Store(diskFull)
}

// Store implements sets.Outlet.
func (s *storing) Store(node uint64, name wire.BundleName, b *bundle) {
	if n := s.bundler.layout.Load().nodes[node]; n != nil && !n.Send(s.set, name, b.stored) {
		n.missed.Store(true)
	}
}

// Submit implements sets.Outlet.
func (s *storing) Submit(name wire.BundleName, receipts []wire.Receipt, b *bundle) {
	b.submitted = s.bundler.cfg.Clock.Now()
	b.heads.Name, b.heads.Receipts = name, receipts
	b.entry = b.heads.AppendEntry(b.entry[:0], b.number)
	s.bundler.cfg.Upstream.Submit(b.number, b.entry, b)
}

func (s *storing) setClosed(closed bool) {
	s.pipelineMu.Lock()
	defer s.pipelineMu.Unlock()
	s.pipeline.SetClosed(closed)
}
