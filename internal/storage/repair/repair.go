// Package repair finds a storage set's damaged runs on one node, and replaces them: by a peer's copy, by sorting the window again,
// or by putting the sound parts of all copies together. It sees its set only through the interface Set.
package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/blob"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	firstRepairRetry = 200 * time.Millisecond
	lastRepairRetry  = 30 * time.Second

	// The scrub reads 16 MiB a second.
	scrubBytes = 1 << 20
	scrubPause = time.Second / 16
)

// Set is one storage set on one node.
type Set interface {
	// Runs returns the runs of this history, and Settled those of them that are sealed.
	Runs() catalog.Runs
	Settled() catalog.Runs
	// Judge returns those of another node's runs that are of this history.
	Judge(catalog.Runs) catalog.Runs
	HasRoom(bytes int64) bool
	// Report notes how the repairs have gone, for the status. Failing reports whether that was a failure.
	Report(error)
	Failing() bool

	// Peers returns the set's other nodes, and how many of the first have answered lately.
	Peers() (_ []*pb.Member, up int)
	// List asks a peer for its runs that reach into a stretch of the log.
	List(ctx context.Context, peer *pb.Member, after, through uint64) (catalog.Runs, error)
	// Download copies a peer's run if vet passes it, and Fetch copies its bytes unchecked.
	Download(ctx context.Context, peer *pb.Member, r catalog.Run, vet func(*catalog.Draft) error) (*catalog.Draft, error)
	Fetch(ctx context.Context, peer *pb.Member, r catalog.Run, dst io.Writer) error
	// OpenAsItIs reads a former node's run, though it may be damaged or hold erased events.
	OpenAsItIs(context.Context, *pb.Member, catalog.Run) io.ReaderAt
	// Dial returns a way to read a peer's sealed events.
	Dial(peer *pb.Member) Peer

	// Claim reserves some runs, or returns nil if another job has any of them. Only a job that does nothing but leave events
	// out may have one that AwaitsErasure.
	Claim(catalog.Runs) *Claim
	AwaitsErasure(catalog.Run) bool
	// Scan reads a run, with through between its spans and the reader. Rewrite replaces it by what that gives, less what first trims.
	Scan(ctx context.Context, r catalog.Run, through func(run.Cursor) run.Cursor, read func(run.Cursor) error) error
	Rewrite(ctx context.Context, r catalog.Run, first FirstKept, through func(run.Cursor) run.Cursor) error
	// SortAgain makes a run from its window, and reports whether the node still had that.
	SortAgain(context.Context, catalog.Run) bool
	// Install goes through the set's own gate.
	Install(...*catalog.Draft) error
}

// Peer is another node of the set.
type Peer interface {
	// Read yields the first events of a span, as far as the node has them in its runs through a log index.
	Read(ctx context.Context, span run.Span, through uint64, yield func(run.Event) bool) error
	Close()
}

// Claim keeps other jobs from replacing some runs.
type Claim struct {
	// HasRoom leaves aside the room that other jobs may need.
	HasRoom func(bytes int64) bool
	Release func()
}

// FirstKept returns a stream's first kept number.
type FirstKept = func(wire.ShardID) wire.Seq

// Config is what a Repairer needs.
type Config struct {
	Set      Set
	Catalog  *catalog.Catalog
	Archiver *archiver.Archiver
	// ForgetObjects empties the cache of objects' bytes.
	ForgetObjects func()
	Clock         clock.Clock
	Logger        *slog.Logger
	// ScrubPause is the rest between passes of the scrub.
	ScrubPause time.Duration
}

// Repairer finds a set's damaged runs, and replaces them. It is safe for concurrent use, but for ReassembleTrimmed and TakeStandIns,
// which each have one caller at a time.
type Repairer struct {
	Config
	wake   wake.Bell
	resent resentRuns
	// reassembledAt has, for each damaged run, the latest trim after which it still lacked events.
	reassembledAt map[run.Info]uint64
	// searched has the peers whose runs TakeStandIns has seen.
	searched []uint64
	// former has a formerNode for each id that UseFormer has been given.
	former sync.Map

	mu       sync.Mutex
	suspects map[catalog.Run]bool // the runs that failed to read
}

// New returns the Repairer of a set. The caller runs Run for as long as the set is open.
func New(cfg Config) *Repairer {
	return &Repairer{Config: cfg, wake: wake.NewBell(), resent: newResentRuns()}
}

// Run does the work in the background, until the context ends.
func (rp *Repairer) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { rp.scrub(ctx) })
	tasks.Go(func() { rp.checkResent(ctx) })
	rp.repair(ctx)
	tasks.Wait()
}

// Wake has the suspects looked at again, since one may have been replaced.
func (rp *Repairer) Wake() { rp.wake.Ring() }

// Suspect has a run checked, and replaced if it is damaged.
func (rp *Repairer) Suspect(failed *run.Error) {
	r, _ := rp.Catalog.Runs().Next(failed.Run.After)
	if r.Info != failed.Run {
		return
	}
	if r.Archived && (failed.InBlock || failed.InObject) {
		// No peer has another copy. The bytes may have been spoiled only on their way here.
		rp.ForgetObjects()
		rp.Archiver.NoteUnread(r, failed)
		return
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if rp.suspects == nil {
		rp.suspects = map[catalog.Run]bool{}
	}
	rp.suspects[r] = true
	rp.wake.Ring()
}

// repair replaces damaged runs by peers' copies.
func (rp *Repairer) repair(ctx context.Context) {
	for rp.wake.Wait(ctx) {
		for pause := firstRepairRetry; ; pause = min(2*pause, lastRepairRetry) {
			err := rp.repairAll(ctx)
			if rp.Set.Report(err); err == nil || clock.Sleep(ctx, rp.Clock, pause) != nil {
				break
			}
		}
	}
}

func (rp *Repairer) repairAll(ctx context.Context) (failure error) {
	rp.mu.Lock()
	suspects := slices.Collect(maps.Keys(rp.suspects))
	rp.mu.Unlock()
	for _, r := range suspects {
		if err := rp.repairRun(ctx, r); err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		rp.mu.Lock()
		delete(rp.suspects, r)
		rp.mu.Unlock()
	}
	return failure
}

// repairRun keeps a damaged run until all of its replacement is here: it may be the only copy, and
// its sound blocks can still be read.
func (rp *Repairer) repairRun(ctx context.Context, r catalog.Run) error {
	damage := rp.Catalog.Verify(ctx, r, nil)
	if damage == nil || ctx.Err() != nil || !rp.Catalog.Has(r) {
		return ctx.Err()
	}
	if err := rp.replace(ctx, r); err != nil {
		return fmt.Errorf("%w, and %w", damage, err)
	}
	rp.Logger.Warn("replaced a damaged run", "damage", damage)
	return nil
}

// replace installs a peer's copy of a run, or else sorts its window again, or takes its index from the archive, or else reassembles it.
func (rp *Repairer) replace(ctx context.Context, r catalog.Run) error {
	peers, _ := rp.Set.Peers()
	drafts, err := blob.FromAny(ctx, peers, func(peer *pb.Member) ([]*catalog.Draft, error) {
		theirs, err := rp.Set.List(ctx, peer, r.After, r.Through)
		if err != nil {
			return nil, err
		}
		return rp.copyStretch(ctx, peer, r, rp.Set.Judge(theirs))
	})
	if err == nil {
		return rp.Set.Install(drafts...)
	} else if rp.Set.SortAgain(ctx, r) {
		return nil
	} else if r.Archived && rp.Archiver.FetchIndex(ctx, r.Info) == nil && rp.Catalog.Verify(ctx, r, nil) == nil {
		return nil
	}
	if slices.Contains(rp.Set.Settled(), r) && !rp.CanReassemble(ctx, r) {
		if failed := rp.spliceIndex(ctx, r); failed != nil {
			return fmt.Errorf("%w, and %w", err, failed)
		} else if rp.Catalog.Verify(ctx, r, nil) == nil {
			return nil
		}
	}
	if failed := rp.reassemble(ctx, r, nil); failed != nil {
		return fmt.Errorf("%w, and %w", err, failed)
	}
	return nil
}

// copyStretch copies what another node has in place of a run: a wider one if it has merged more, or several if less.
func (rp *Repairer) copyStretch(ctx context.Context, peer *pb.Member, r catalog.Run, theirs catalog.Runs) (drafts []*catalog.Draft, _ error) {
	if theirs.Reach(r.After) < r.Through {
		return nil, fmt.Errorf("node %d lacks it too", peer.GetId())
	}
	for _, part := range theirs {
		draft, err := rp.Set.Download(ctx, peer, part, func(d *catalog.Draft) error { return d.Verify(ctx) })
		if err != nil {
			for _, d := range drafts {
				d.Discard()
			}
			return nil, err
		}
		drafts = append(drafts, draft)
	}
	return drafts, nil
}

// archivedPerPass bounds the objects that one pass of the scrub opens. Opening one may read megabytes.
const archivedPerPass = 256

// scrub slowly checks every run, over and over, so that damage is found while a peer still has a
// sound copy. Each pass starts at a random run, so that restarts do not keep it from the rest. The archived runs of a long history take many passes.
func (rp *Repairer) scrub(ctx context.Context) {
	read := 0
	pace := func(n int) {
		if read += n; read >= scrubBytes {
			read = 0
			_ = clock.Sleep(ctx, rp.Clock, scrubPause)
		}
	}
	var next uint64 // where the last pass left off among the archived runs, or 0
	// The first rest is short, so that a node which restarts often gets to it too.
	for rest := rp.ScrubPause / 20; clock.Sleep(ctx, rp.Clock, rest) == nil; rest = rp.ScrubPause {
		runs, archived := rp.Set.Runs(), 0
		start := rand.IntN(len(runs) + 1)
		if next != 0 {
			start, next = len(runs)-len(runs.From(next)), 0
		}
		for _, r := range slices.Concat(runs[start:], runs[:start]) {
			if r.Archived && archived == archivedPerPass {
				next = cmp.Or(next, r.After)
				continue
			} else if r.Archived {
				archived++
			}
			if rp.scrubRun(ctx, r, pace); ctx.Err() != nil {
				return
			}
			if failed, ok := errors.AsType[*run.Error](rp.Archiver.Reach(ctx, r)); ok {
				rp.Archiver.NoteUnread(r, failed)
			}
		}
		rp.Archiver.RetryUnread(ctx)
	}
}

// scrubRun stops once the run is replaced, since its open file would keep its space and its erased bytes.
func (rp *Repairer) scrubRun(ctx context.Context, r catalog.Run, pace func(int)) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	err := rp.Catalog.Verify(ctx, r, func(n int) {
		if pace(n); !rp.Catalog.Has(r) {
			stop()
		}
	})
	if err != nil && ctx.Err() == nil {
		rp.Suspect(&run.Error{Run: r.Info})
	}
}

// Busy reports whether any run is suspected.
func (rp *Repairer) Busy() bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return len(rp.suspects) > 0
}

// Suspects reports whether any of some runs has failed to read, and is yet to be replaced or found sound.
func (rp *Repairer) Suspects(runs ...catalog.Run) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	return slices.ContainsFunc(runs, func(r catalog.Run) bool { return rp.suspects[r] })
}
