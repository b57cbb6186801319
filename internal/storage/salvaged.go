package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/salvage"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// Salvager is what a node does when some history is gone from every disk of its set. See salvage.Node.
type Salvager interface {
	Survey(ctx context.Context, set wire.SetID, through At, yield func(salvage.Holding)) error
	SurveyRuns(ctx context.Context, set wire.SetID, listed []run.Extent, yield func(salvage.Holding)) error
	SurveyBundles(ctx context.Context, set wire.SetID, verdicts []*pb.Verdict, yield func(salvage.Holding)) error
	SurveyAbandoned(ctx context.Context, set wire.SetID, lost []run.Extent, yield func(salvage.Holding)) error
	StandIn(ctx context.Context, set wire.SetID, lost salvage.Holding) error
	SurveyVerdicts(ctx context.Context, set wire.SetID, yield func(*pb.NotedWindow)) error
	TakeCopies(ctx context.Context, set wire.SetID, from *pb.Member) (took bool, _ error)
	// ReadBack fails unless the node has whole runs of a stretch of the log, or now reads their objects whole. It returns where the last of them ends.
	ReadBack(ctx context.Context, set wire.SetID, after, through uint64) (end uint64, _ error)
}

// Survey implements Salvager.
func (n *Node) Survey(ctx context.Context, id wire.SetID, through At, yield func(salvage.Holding)) error {
	return local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error {
		if err := s.awaitLedger(ctx, through); err != nil {
			return err
		}
		return s.salvager.Survey(ctx, through.Index, yield)
	})
}

// awaitLedger gives the ledger time to reach the asker's, which under load is always a little ahead. It does not fail if that is still so.
func (s *set) awaitLedger(ctx context.Context, through At) error {
	shared := func() bool { return through.Digest == 0 || s.hasPassed(through) }
	_ = s.await(ctx, copyTimeout, func() bool { return s.known() >= through.Index && shared() })
	if !shared() {
		return unavailable(errors.New("it has not been given this leader's ledger"))
	}
	return nil
}

// SurveyRuns implements Salvager.
func (n *Node) SurveyRuns(ctx context.Context, id wire.SetID, listed []run.Extent, yield func(salvage.Holding)) error {
	n.archive.Forget() // the cache may have sound blocks of a damaged object
	return local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error { return s.salvager.SurveyRuns(ctx, listed, yield) })
}

// SurveyAbandoned implements Salvager.
func (n *Node) SurveyAbandoned(ctx context.Context, id wire.SetID, lost []run.Extent, yield func(salvage.Holding)) error {
	return local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error { return s.salvager.SurveyAbandoned(ctx, lost, yield) })
}

// withFiles makes a call that needs no ledger, and so can go to a node that the set has dropped.
func (n *Node) withFiles(id wire.SetID, call func(*set) error) error {
	s, err := n.serving(id)
	if err != nil {
		return err
	}
	s.calls.RLock()
	defer s.calls.RUnlock()
	if s.ctx.Err() != nil {
		return errClosed
	}
	return call(s)
}

// SurveyBundles implements Salvager.
func (n *Node) SurveyBundles(ctx context.Context, id wire.SetID, verdicts []*pb.Verdict, yield func(salvage.Holding)) error {
	return n.withFiles(id, func(s *set) error { return s.salvager.SurveyBundles(ctx, verdicts, yield) })
}

// SurveyVerdicts implements Salvager.
func (n *Node) SurveyVerdicts(_ context.Context, id wire.SetID, yield func(*pb.NotedWindow)) error {
	return n.withFiles(id, func(s *set) error {
		s.salvager.Noted(yield)
		return nil
	})
}

// StandIn implements Salvager.
func (n *Node) StandIn(ctx context.Context, id wire.SetID, lost salvage.Holding) error {
	if lost.Object == salvage.BundlesUnplaced || lost.Object == salvage.FormerUnplaced {
		return n.withFiles(id, func(s *set) error { return s.salvager.StandIn(ctx, lost) })
	}
	return local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error { return s.salvager.StandIn(ctx, lost) })
}

// TakeCopies implements Salvager.
func (n *Node) TakeCopies(ctx context.Context, id wire.SetID, from *pb.Member) (took bool, _ error) {
	err := local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) (err error) {
		took, err = s.salvager.TakeCopies(ctx, from)
		return err
	})
	return took, err
}

// ReadBack implements Salvager.
func (n *Node) ReadBack(ctx context.Context, id wire.SetID, after, through uint64) (uint64, error) {
	err := local{n, id}.long(ctx, At{}, func(ctx context.Context, s *set) error {
		for after < through {
			r, ok := s.runs().Next(after)
			if !ok {
				return errMissing(after + 1)
			} else if r.Archived && r.Events > 0 {
				if err := s.archiver.ReadBack(ctx, r); err != nil {
					return err
				}
			}
			after = r.Through
		}
		return nil
	})
	return after, err
}

// salvagedSet is what a set shows to package salvage. It implements salvage.Set.
type salvagedSet struct{ repairedSet }

func newSalvager(s *set) *salvage.Node {
	return &salvage.Node{Set: salvagedSet{repairedSet{s}}, Catalog: s.catalog, Log: s.log, Archiver: s.archiver, Repairer: s.repairer,
		Epochs: s.follower.epochs, Clock: s.cfg.Clock, Logger: s.problems.logger}
}

func (l *layout) toSalvage() salvage.Layout {
	shown := salvage.Layout{State: l.state, Runs: l.runs}
	for _, w := range l.windows {
		shown.Windows = append(shown.Windows, &w.Window)
	}
	return shown
}

func (v salvagedSet) Layout() salvage.Layout                   { return v.s.layout.Load().toSalvage() }
func (v salvagedSet) Current() error                           { return v.s.allowIfCurrent() }
func (v salvagedSet) Learn(c run.Cut)                          { v.s.learn(c) }
func (v salvagedSet) ServiceMilli() int64                      { return v.s.serviceTime() }
func (v salvagedSet) Loader(ctx context.Context) window.Loader { return v.s.loader(ctx) }
func (v salvagedSet) Sorted()                                  { v.s.node.idle.Reset(keepSortMemory) }

func (v salvagedSet) Attempt(ctx context.Context, job func(salvage.Layout) error) error {
	return v.s.attempt(ctx, func(l *layout) error { return job(l.toSalvage()) })
}

func (v salvagedSet) Unrefuted(runs catalog.Runs, through uint64) (catalog.Runs, error) {
	chain := v.s.chainOfRuns()
	if !chain.Current || chain.Known < through {
		return nil, unavailable(errors.New("it has not been given the whole ledger"))
	}
	_, refuted := chain.Judge(runs)
	return slices.DeleteFunc(slices.Clone(runs), func(r catalog.Run) bool { return slices.Contains(refuted, r) }), nil
}

func (v salvagedSet) WithIndex(ctx context.Context, r catalog.Run, read func(*catalog.Handle) error) error {
	return v.s.withIndex(ctx, r, read)
}

func (v salvagedSet) Seek(ctx context.Context, r catalog.Run) (run.Cursor, error) {
	return v.s.seek(ctx, r, 0, 0)
}

func (v salvagedSet) AwaitRuns(ctx context.Context, e run.Extent) error {
	return v.s.await(ctx, longTimeout, func() bool { return v.s.runs().Reach(e.After) >= e.Through })
}

func (v salvagedSet) ListAll(ctx context.Context, from *pb.Member) (catalog.Runs, error) {
	view, _, err := v.s.ask(ctx, from, &pb.ListRuns{Through: math.MaxUint64, Unjudged: true})
	return view.Runs, err
}

func (v salvagedSet) Holds(verdict *pb.Verdict) bool {
	written, _ := v.s.inLog(verdict)
	return written
}

func (v salvagedSet) LoadLocal(verdict *pb.Verdict, buf *[]byte) ([]byte, error) {
	return v.s.loadLocal(verdict, buf)
}

func (v salvagedSet) HeldBy(ctx context.Context, from *pb.Member, verdicts []*pb.Verdict) ([]*pb.Verdict, error) {
	node := Dial(v.s.cfg.Net, v.s.cfg.Clock, &pb.SetMember{Id: from.GetId(), PeerAddr: from.GetPeerAddr()})
	defer node.Close()
	held := map[uint64]bool{}
	err := node.SurveyBundles(ctx, v.s.id, verdicts, func(h salvage.Holding) { held[h.Through] = true })
	return slices.DeleteFunc(slices.Clone(verdicts), func(verdict *pb.Verdict) bool { return !held[verdict.GetIndex()] }), err
}

func (v salvagedSet) CopyBundle(ctx context.Context, from *pb.Member, verdict *pb.Verdict) error {
	stored := make(chan error, 1)
	if _, err := v.s.fetchBundleFrom(ctx, []*pb.Member{from}, verdict, func(err error) { stored <- err }); err != nil {
		return err
	}
	return <-stored
}

func (v salvagedSet) LoadFrom(ctx context.Context, from []*pb.Member, verdict *pb.Verdict) ([]byte, error) {
	return v.s.fetchBundleFrom(ctx, from, verdict, func(error) {})
}

func (v salvagedSet) FetchAsItIs(ctx context.Context, from *pb.Member, r catalog.Run, dst io.Writer) error {
	return v.s.node.blobs.Fetch(ctx, from, runBlob(v.s.id, 0, r), r.Bytes, dst)
}

func (v salvagedSet) Forget(r catalog.Run) error { return v.s.forgetUnindexed(r) }

func (v salvagedSet) InstallUnerased(drafts ...*catalog.Draft) error {
	return v.s.installUnerased(drafts)
}

func (v salvagedSet) EachLogged(ctx context.Context, in run.Extent, read func(uint64, []byte) error) (err error) {
	log := v.s.cfg.RaftLog
	if log == nil || v.s.id != 0 {
		return nil
	}
	var buf []byte
	first, last := log.Bounds()
	for index := max(first, in.After+1); index <= min(last, in.Through) && err == nil && ctx.Err() == nil; index++ {
		if buf, err = log.ReadEntry(index, buf); !log.HasEntry(index) {
			err = nil // it is damaged
		} else if e, garbled := wire.ParseEntry(buf); err == nil && garbled == nil && e.Kind == wire.KindAppends {
			err = read(index, e.Body)
		}
	}
	return cmp.Or(err, ctx.Err())
}

func (v salvagedSet) LastCopies() (names []wire.BundleName) {
	if v.s.layout.Load().state == nil || v.s.unlisted.Load() {
		return v.s.log.Names(bundlelog.Windows{End: math.MaxUint64})
	}
	v.s.mu.Lock()
	defer v.s.mu.Unlock()
	for _, c := range v.s.lastCopies {
		names = append(names, v.s.log.Names(c.named)...)
	}
	if held := v.s.windows; len(held) > 0 {
		names = append(names, v.s.log.Names(bundlelog.Windows{First: held[0].number, End: v.s.state.GetSealedWindows()})...)
	}
	return names
}
