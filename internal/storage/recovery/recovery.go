// Package recovery brings one node's folder of a storage set into the epoch of a recovery. It works on files that nothing
// else is using, and sees nothing of the running node.
//
// The entries that the log has lost may have stored events, freed the space of trimmed ones, and replaced objects in the
// archive. Only the first can be undone. So the leader commits those trims and objects again, and then the folder is cut at
// the fork. No event leaves the disk before that commit, and every later step can be repeated after a crash.
// See journal/epochs-in-storage.md.
package recovery

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"slices"
	"syscall"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Due reports whether a folder must enter the cluster's epoch before it is used. One that is of a later epoch never does.
func Due(folder, cluster epoch.Chain) bool {
	return cluster.RecoveredSince(folder.ID()) && !folder.Has(cluster.ID())
}

// Parting returns the last log index that a folder's history shares with the cluster's.
func Parting(folder, cluster epoch.Chain) uint64 {
	fork := uint64(math.MaxUint64)
	for _, e := range slices.Concat(folder, cluster) {
		if epoch.IsRecovery(e) && folder.Has(e.GetId()) != cluster.Has(e.GetId()) {
			fork = min(fork, e.GetFork())
		}
	}
	return fork
}

// Order is what the leader tells a node.
type Order struct {
	*pb.RecoverCall
	// Verdicts are those of the set that are not sealed.
	Verdicts []*pb.Verdict
	// Stream is asked about the ids below Streams.
	Stream func(wire.ShardID) Stream
	// Commit returns once the trims and the archived runs are in the log. It commits an entry even if there are none.
	Commit func(*pb.RolledForward) error
}

// Fork returns the last index at which the cluster's log is the one that a node has followed. That is where either of them next had a
// new leader after the last that both had. The recovery's own fork may be later, if the servers had gone back before and nobody
// noticed. After a halt it is only a guess. So it counts only if the lineages say nothing.
func (o Order) Fork(seen *pb.LedgerLoan) uint64 {
	fork, _ := o.forkOf(seen)
	return fork
}

// forkOf also reports whether the fork may be too late, since both logs have a lineage and one has forgotten all that they share.
func (o Order) forkOf(seen *pb.LedgerLoan) (fork uint64, guessed bool) {
	fork = Parting(o.GetFrom(), o.GetState().GetEpochs())
	for _, theirs := range slices.Backward(o.GetEarlier()) {
		isTheirs := func(e *pb.EarlierLineage) bool { return e.GetLineage() == theirs.GetLineage() }
		if last := theirs.GetLineage() == seen.GetLineage(); last && seen.GetIndex() < theirs.GetBefore() {
			return max(fork, theirs.GetBefore()-1), false // the node has seen nothing that the log lacks
		} else if last {
			return theirs.GetBefore() - 1, false
		} else if i := slices.IndexFunc(seen.GetEarlier(), isTheirs); i >= 0 {
			return min(theirs.GetBefore(), seen.GetEarlier()[i].GetBefore()) - 1, false
		}
	}
	return fork, seen != nil && len(o.GetEarlier()) > 0
}

// Stream is what the leader's state has of one stream.
type Stream struct {
	// First and Token are the present ones.
	First wire.Seq
	Token wire.Token
	// End was the next number when the recovery began. LastAppend is the log index of the event before that, and
	// Elsewhere says that another set has that event. They are zero unless the order is Dated.
	End        wire.Seq
	LastAppend uint64
	Elsewhere  bool
}

// Folder is a set's files on one node.
type Folder struct {
	Catalog *catalog.Catalog
	Log     *bundlelog.Log
	Archive Archive
	// Holds reports whether the node has a verdict's bundle, synced.
	Holds func(*pb.Verdict) bool
	// Lasts reports whether a read that the disk has failed has been failing for long.
	Lasts func(*run.Error) bool
	// Seen is the log that the node has followed, or nil. Its Known is the latest verdict with a bundle.
	Seen   *pb.LedgerLoan
	Cores  int
	Logger *slog.Logger
}

// Archive is a set's object storage.
type Archive interface {
	// Objects lists the set's runs there. A node that has no archive has none.
	Objects(context.Context) ([]run.Info, error)
	Object(context.Context, run.Info) io.ReaderAt
	// AroundDamage is Object, with the second copy in the place of a damaged index. RestoreIfDamaged puts that in the run's empty file.
	AroundDamage(context.Context, run.Info) (io.ReaderAt, error)
	RestoreIfDamaged(context.Context, catalog.Run) error
	// Lost reports whether a failure to read an object shows that it is missing or damaged, as an outage does not.
	Lost(context.Context, error) bool
}

// entry is one call of Enter.
type entry struct {
	Folder
	Order
	ctx     context.Context
	fork    uint64
	streams []Stream
	// chain has the cuts of the ledger, and trusted the runs that their digests show to be of this history.
	chain            plan.Chain
	trusted, refuted catalog.Runs
}

// Enter has what the folder cannot undo committed, and then cuts it. The caller records the folder's new epoch afterward.
func Enter(ctx context.Context, folder Folder, order Order) error {
	e := &entry{Folder: folder, Order: order, ctx: ctx, chain: chainOf(order)}
	if err := e.loadStreams(); err != nil {
		return err
	}
	for _, r := range e.Catalog.Runs() {
		if err := e.finishPunch(r); err != nil && !e.isDamage(r, err) {
			return err
		}
	}
	e.anchor()
	e.trusted, e.refuted = e.chain.Judge(e.Catalog.Runs())
	e.fork = e.provenFork()
	objects, err := e.findObjects()
	if err != nil {
		return err
	}
	if err := e.rollForward(e.mayShowLostTrims(), objects); err != nil {
		return err
	}
	return e.cut(objects)
}

// isDamage reports whether a run is to be left to the repairer, which can work only once the folder has entered the epoch.
// A failed read counts only if it lasts, since the run may otherwise be set aside without its first parts.
func (e *entry) isDamage(r catalog.Run, err error) bool {
	if failed, ok := errors.AsType[*run.Error](err); ok && failed.InObject {
		return e.Archive.Lost(e.ctx, err)
	} else if ok && errors.Is(err, syscall.EIO) && (!r.Archived || !failed.InBlock) {
		return e.Lasts(failed)
	}
	return errors.Is(err, run.ErrDamaged)
}

func (e *entry) loadStreams() error {
	for id := range wire.ShardID(e.GetStreams()) {
		e.streams = append(e.streams, e.Stream(id))
	}
	return e.ctx.Err() // a caller that has gone gives zeros
}

// provenFork goes by the digests in place of a guess. A fork that is too early only sets files aside, but one that is too late
// would commit a lost trim over events that this history has confirmed.
func (e *entry) provenFork() uint64 {
	fork, guessed := e.forkOf(e.Seen)
	if !guessed {
		return fork
	} else if len(e.trusted) == 0 {
		return catalog.Origin
	}
	return min(fork, e.trusted[len(e.trusted)-1].Through)
}

func chainOf(o Order) plan.Chain {
	sealed := o.GetState().GetSealed()
	c := plan.Chain{Cuts: map[uint64]uint64{sealed: o.GetState().GetSealedDigest()}, Sealed: sealed, Known: o.GetState().GetAsOf(), Current: true}
	if c.Cuts[sealed] == 0 {
		c.Undigested = sealed
	}
	for _, v := range o.Verdicts {
		if v.GetDigest() == 0 {
			c.Undigested = v.GetIndex()
		} else if v.GetCut() {
			c.Cuts[v.GetIndex()] = v.GetDigest()
		}
	}
	return c
}

// anchor notes that a run which has the sealed cut among its own starts at a cut of this history. The digests then lead on to
// all earlier runs, wherever the fork is taken to be.
func (e *entry) anchor() {
	r, ok := e.Catalog.Runs().Next(e.chain.Sealed)
	if !ok {
		return
	}
	sealed := run.Cut{Index: e.chain.Sealed, Digest: e.chain.Cuts[e.chain.Sealed]}
	if e.Catalog.IsPartOf(catalog.Run{Info: run.Info{Extent: run.Extent{Through: sealed.Index, Digest: sealed.Digest}}}, r) {
		e.chain.Cuts[r.After] = r.AfterDigest
	}
}

func (e *entry) stream(id wire.ShardID) Stream {
	if int(id) >= len(e.streams) {
		return Stream{}
	}
	return e.streams[id]
}

// isLost reports whether a run has entries that the log lacks. The digests overrule the fork both ways: an old log may end
// with entries that were never committed, and a restored folder has later runs and names no epoch.
func (e *entry) isLost(r catalog.Run) bool {
	switch {
	case slices.Contains(e.refuted, r):
		return true
	case r.Through <= e.fork:
		return false
	case r.Digest == 0: // it is of format version 1, so only a seal long past speaks for it
		return e.GetDated() || r.Through > e.chain.Sealed
	}
	return !slices.Contains(e.trusted, r)
}

// undecided reports whether nothing says which numbers of a lost run's trimmed span the log still counts. That is so if the log
// has itself gone on with the stream since the fork. A trim for such a span could delete new events.
func (e *entry) undecided(span run.Span) bool {
	s := e.stream(span.Shard)
	return span.Trimmed && span.LastIndex > e.fork && (!e.GetDated() || s.LastAppend > e.fork && span.First < s.End)
}

// fit cuts a lost run's trimmed span down to the events that the log is known to count. It may leave none.
func (e *entry) fit(span run.Span) run.Span {
	if s := e.stream(span.Shard); e.undecided(span) {
		span.End = span.First
	} else if e.GetDated() && (span.End > s.End || span.LastIndex > e.fork) {
		span.End, span.LastIndex = min(span.End, s.End), min(span.LastIndex, s.LastAppend)
	}
	return span
}
