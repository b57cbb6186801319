package storage

import (
	"context"
	"io"
	"maps"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/repair"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// repairedSet is what a set shows to its repairer. It implements repair.Set.
type repairedSet struct{ s *set }

func newRepairer(s *set) *repair.Repairer {
	return repair.New(repair.Config{Set: repairedSet{s}, Catalog: s.catalog, Archiver: s.archiver, ForgetObjects: s.node.archive.Forget,
		Clock: s.cfg.Clock, Logger: s.problems.logger, ScrubPause: s.cfg.ScrubPause})
}

func (r repairedSet) Runs() catalog.Runs                { return r.s.runs() }
func (r repairedSet) Settled() catalog.Runs             { return r.s.settled() }
func (r repairedSet) HasRoom(bytes int64) bool          { return r.s.hasRoom(bytes) }
func (r repairedSet) Report(err error)                  { _ = r.s.problems.report(repairing, err) }
func (r repairedSet) Failing() bool                     { return r.s.problems.any(repairing) }
func (r repairedSet) Peers() ([]*pb.Member, int)        { return r.s.watcher.peersInOrder() }
func (r repairedSet) AwaitsErasure(in catalog.Run) bool { return r.s.awaitsErasure(in) }
func (r repairedSet) Install(d ...*catalog.Draft) error { return r.s.install(d...) }

func (r repairedSet) Judge(theirs catalog.Runs) catalog.Runs {
	trusted, _ := r.s.chainOfRuns().Judge(theirs)
	return trusted
}

// chainOfRuns returns a copy of the chain that also knows where each of the node's runs ends.
func (s *set) chainOfRuns() *plan.Chain {
	s.mu.Lock()
	chain := s.chain
	chain.Cuts = maps.Clone(chain.Cuts)
	s.mu.Unlock()
	for _, own := range s.runs() {
		chain.Cuts[own.Through] = own.Digest
	}
	return &chain
}

func (r repairedSet) List(ctx context.Context, peer *pb.Member, after, through uint64) (catalog.Runs, error) {
	view, _, err := r.s.ask(ctx, peer, &pb.ListRuns{After: after, Through: through})
	return view.Runs, err
}

func (r repairedSet) Download(ctx context.Context, peer *pb.Member, in catalog.Run, vet func(*catalog.Draft) error) (*catalog.Draft, error) {
	return job{set: r.s, ctx: ctx, from: peer, progressed: func() {}}.download(in, vet)
}

func (r repairedSet) Fetch(ctx context.Context, peer *pb.Member, in catalog.Run, dst io.Writer) error {
	return r.s.node.blobs.Fetch(ctx, peer, runBlob(r.s.id, r.s.demand(), in), in.Bytes, dst)
}

func (r repairedSet) OpenAsItIs(ctx context.Context, from *pb.Member, in catalog.Run) io.ReaderAt {
	return r.s.node.blobs.ReaderAt(ctx, from, runBlob(r.s.id, 0, in))
}

func (r repairedSet) Claim(runs catalog.Runs) *repair.Claim {
	c := r.s.claimToErase(runs)
	if c == nil {
		return nil
	}
	return &repair.Claim{HasRoom: func(bytes int64) bool { return r.s.hasRoomBeside(c, bytes) }, Release: func() { r.s.release(c) }}
}

func (r repairedSet) Scan(ctx context.Context, in catalog.Run, through func(run.Cursor) run.Cursor, read func(run.Cursor) error) error {
	return r.s.withContents(ctx, rewriting{parts: catalog.Runs{in}, through: through}, func(c run.Contents) error { return read(c.Spans) })
}

func (r repairedSet) Rewrite(ctx context.Context, in catalog.Run, first firstKept, through func(run.Cursor) run.Cursor) error {
	_, err := r.s.rewriteAs(ctx, rewriting{parts: catalog.Runs{in}, level: in.Level, first: first, through: through})
	return err
}

func (r repairedSet) SortAgain(ctx context.Context, in catalog.Run) bool {
	w, _ := r.s.layout.Load().window(in.After)
	return w != nil && w.Header().Extent == in.Extent && job{set: r.s, ctx: ctx, window: w, progressed: func() {}}.sort() == nil
}

func (r repairedSet) Dial(peer *pb.Member) repair.Peer {
	return sealedPeer{Dial(r.s.cfg.Net, r.s.cfg.Clock, &pb.SetMember{Id: peer.GetId(), PeerAddr: peer.GetPeerAddr()}), r.s}
}

// sealedPeer implements repair.Peer.
type sealedPeer struct {
	*Remote
	of *set
}

func (p sealedPeer) Read(ctx context.Context, span run.Span, through uint64, yield func(Event) bool) error {
	state := p.of.layout.Load().state
	return p.Set(p.of.id).Read(ctx, At{state.GetSealed(), state.GetSealedDigest()}, span.Shard, span.First, span.End, through, yield)
}
