// Package salvage is a storage node's part in accepting the loss of history that is gone from every disk of its set. It says what
// the node holds, takes in the copies that other nodes have, and stores stand-ins for the rest. The leader's controller decides
// what is lost. It sees its set only through the interface Set. See journal/accepting-a-loss.md.
package salvage

import (
	"context"
	"io"
	"log/slog"
	"sync"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/repair"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Set is one storage set on one node.
type Set interface {
	repair.Set
	Layout() Layout
	// Attempt runs a job again if a run is replaced under it, and has a run that fails to read repaired.
	Attempt(ctx context.Context, job func(Layout) error) error
	// Current fails unless the ledger is no older than anything on the disk.
	Current() error
	// Unrefuted returns a copy of some runs, without those of another history. It needs a current ledger through an index.
	Unrefuted(_ catalog.Runs, through uint64) (catalog.Runs, error)
	// Learn takes a cut of this history.
	Learn(run.Cut)
	ServiceMilli() int64

	// WithIndex calls read with a run's open file, unless the run has been replaced. Seek reads it wherever its blocks are.
	WithIndex(ctx context.Context, r catalog.Run, read func(*catalog.Handle) error) error
	Seek(context.Context, catalog.Run) (run.Cursor, error)
	// AwaitRuns waits a while for the node to have runs of a stretch of the log.
	AwaitRuns(context.Context, run.Extent) error
	// ListAll asks a node that may have no ledger for all its runs.
	ListAll(context.Context, *pb.Member) (catalog.Runs, error)
	// FetchAsItIs copies such a node's run, though it may be damaged or hold erased events.
	FetchAsItIs(context.Context, *pb.Member, catalog.Run, io.Writer) error
	// Abandoned opens the runs with events that a peer has set aside, or with nil this node. They stay open until the context ends.
	Abandoned(context.Context, *pb.Member) ([]Abandoned, error)
	// InstallUnerased is Install for runs that may hold erased events. The node then does the latest erasure again.
	InstallUnerased(...*catalog.Draft) error
	// Forget drops an archived run whose file is empty.
	Forget(catalog.Run) error

	// Holds reports whether the node has a verdict's bundle, and LoadLocal reads it. A Loader turns to the peers too.
	Holds(*pb.Verdict) bool
	LoadLocal(_ *pb.Verdict, buf *[]byte) ([]byte, error)
	Loader(context.Context) window.Loader
	// HeldBy returns those of some verdicts whose bundles another node has.
	HeldBy(context.Context, *pb.Member, []*pb.Verdict) ([]*pb.Verdict, error)
	// CopyBundle returns once a verdict's bundle has come from another node, and is synced.
	CopyBundle(context.Context, *pb.Member, *pb.Verdict) error
	// LoadFrom reads it at any of some other nodes.
	LoadFrom(context.Context, []*pb.Member, *pb.Verdict) ([]byte, error)
	// LastCopies names the bundles that the node keeps because it lacks their runs. A node that is no member cannot tell, and names all.
	LastCopies() []wire.BundleName
	// EachLogged reads the set's bundles in a stretch of the Raft log, if the node has one.
	EachLogged(_ context.Context, _ run.Extent, read func(index uint64, body []byte) error) error
	// Sorted says that the memory for sorting has just been used.
	Sorted()
}

// Layout is where a node's events are at one moment.
type Layout struct {
	State   *pb.SetState
	Runs    catalog.Runs
	Windows []*window.Window
}

func (l Layout) verdicts(after, through uint64) (verdicts []*pb.Verdict) {
	for _, w := range l.Windows {
		verdicts = append(verdicts, w.Verdicts(after, through)...)
	}
	return verdicts
}

// Node does the work for one set on one node. It is safe for concurrent use.
type Node struct {
	Set      Set
	Catalog  *catalog.Catalog
	Log      *bundlelog.Log
	Archiver *archiver.Archiver
	Repairer *repair.Repairer
	// Epochs are those of the folder.
	Epochs epoch.Chain
	Clock  clock.Clock
	Logger *slog.Logger

	// former has, by id, the *pb.Member of each node that TakeCopies has been given.
	former sync.Map
}
