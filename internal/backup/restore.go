package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Backup is a backup that has been checked in full.
type Backup struct {
	Manifest
	// State becomes a new cluster's through Renew.
	State *state.Machine
	// Holes has the last hole of each stream that lacks events which the state keeps, by stream.
	Holes []Hole

	// runs has one set's after another, each oldest first.
	runs []storedRun
	// earlier, unless nil, has each stream's next number in an earlier backup, whose runs are left out of runs.
	earlier []wire.Seq
	// serversDrained says that set 0 took no appends, which Renew changes.
	serversDrained bool
	// accepted says that the streams have been trimmed through their holes.
	accepted bool
	// deferred, unless empty, is the ID by which each node is to fetch its own runs.
	deferred string
}

// storedRun is one of a backup's runs.
type storedRun struct {
	run.Info
	set  wire.SetID
	file io.ReaderAt
}

// runsAtOnce are checked or stored at the same time.
const runsAtOnce = 4

// check reads all of every run, and looks for holes.
func (b *Backup) check(ctx context.Context) error {
	set, reach := wire.SetID(0), uint64(state.Origin)
	for i := range b.runs {
		if reach == b.Index && int(set)+1 < b.State.SetCount() {
			set, reach = set+1, state.Origin
		}
		if b.runs[i].After != reach || b.runs[i].set != set {
			return damaged("the history of set %d has a gap after log index %d", set, reach)
		}
		reach = b.runs[i].Through
	}
	if reach != b.Index || int(set)+1 < b.State.SetCount() {
		return damaged("the history of set %d ends at log index %d, and its state is at %d", set, reach, b.Index)
	}
	if err := b.verifyRuns(ctx); err != nil {
		return err
	}
	return b.checkEvents()
}

func (b *Backup) verifyRuns(ctx context.Context) error {
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(runsAtOnce)
	for _, stored := range b.runs {
		checks.Go(func() error { return stored.verify(checking) })
	}
	if err := checks.Wait(); err != nil {
		return fmt.Errorf("reading the backup's history: %w", err)
	}
	return nil
}

// checkEvents reads only the runs' indexes.
func (b *Backup) checkEvents() error {
	if err := b.trimAsRuns(); err != nil {
		return err
	}
	return b.findHoles()
}

// trimAsRuns trims the state as far as the runs are trimmed. A node may have rewritten a run while the backup was
// being taken, without events that were trimmed meanwhile.
func (b *Backup) trimAsRuns() error {
	for _, stored := range b.runs {
		if _, err := stored.walk(func(span run.Span) {
			if next := b.next(span.Shard); span.Trimmed && span.First < next {
				b.State.RestoreTrim(span.Shard, min(span.End, next))
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// verify checks every checksum of a run.
func (s storedRun) verify(ctx context.Context) error {
	r, err := run.Open(s.Info, s.file)
	if err != nil {
		return err
	}
	return r.Verify(ctx, s.file)
}

// walk opens a run, and visits each span in its index.
func (s storedRun) walk(visit func(run.Span)) (*run.Reader, error) {
	r, err := run.Open(s.Info, s.file)
	if err != nil {
		return nil, err
	}
	spans := r.Seek(nil, 0, 0)
	defer spans.Close()
	for spans.Next() {
		visit(spans.Span())
	}
	return r, spans.Err()
}

// Place gives the backup's sets to the new cluster's sets of storage nodes. Call it after Renew.
// Without it, the servers hold them all.
func (b *Backup) Place(nodes [][]*pb.SetMember) error {
	sizes := make([]int64, b.State.SetCount())
	for _, r := range b.runs {
		sizes[r.set] += r.Bytes
	}
	return b.State.RestoreOnto(nodes, sizes, b.serversDrained)
}

// Unpack puts in a node's data folder the runs that it is to hold, or after OpenDeferred the order to fetch them.
// Each folder gets files of its own, since a node reuses the files that it drops.
func (b *Backup) Unpack(folder disk.FS, node uint64) error {
	if err := b.Whole(); err != nil {
		return err
	}
	var held []wire.SetID
	for set := range wire.SetID(b.State.SetCount()) {
		if b.State.RestoredHolds(node, set) {
			held = append(held, set)
		}
	}
	if b.deferred != "" {
		return b.writeOrder(folder, held)
	}
	return b.unpack(folder, held)
}

func (b *Backup) unpack(folder disk.FS, sets []wire.SetID) error {
	var starts []wire.Seq
	for i, stored := range slices.Backward(b.runs) {
		if !slices.Contains(sets, stored.set) {
			continue
		} else if stored.Through == b.Index {
			starts = b.nexts()
		}
		dir := storage.RunsDir(stored.set)
		if err := folder.MkdirAll(dir); err != nil {
			return err
		}
		draft := filepath.Join(dir, "unpacking")
		var info run.Info
		err := disk.Replace(folder, draft, func(w io.Writer) (err error) {
			info, err = b.copyRun(w, i, starts)
			return err
		})
		if err != nil {
			return err
		}
		if err := errors.Join(folder.Rename(draft, filepath.Join(dir, catalog.Run{Info: info}.File())), syncUp(folder, dir)); err != nil {
			return err
		}
	}
	return nil
}

// syncUp syncs a folder and all above it.
func syncUp(folder disk.FS, dir string) error {
	if err := folder.SyncDir(dir); err != nil || dir == "." {
		return err
	}
	return syncUp(folder, filepath.Dir(dir))
}

func (b *Backup) firstKept(id wire.ShardID) wire.Seq {
	first, _ := b.bounds(id)
	return first
}

func (b *Backup) next(id wire.ShardID) wire.Seq {
	_, next := b.bounds(id)
	return next
}

// nexts returns each stream's next number.
func (b *Backup) nexts() []wire.Seq {
	nexts := make([]wire.Seq, b.State.Shards())
	for id := range nexts {
		nexts[id] = b.next(wire.ShardID(id))
	}
	return nexts
}

// bounds also takes a stream that was created after the backup's index, of which a run may have a trimmed span.
func (b *Backup) bounds(id wire.ShardID) (first, next wire.Seq) {
	if int(id) >= b.State.Shards() {
		return 1, 1
	}
	if first, next = b.State.Bounds(id); int(id) < len(b.earlier) {
		first = max(first, min(b.earlier[id], next))
	}
	return first, next
}
