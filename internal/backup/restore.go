package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Backup is a backup that has been checked in full.
type Backup struct {
	Manifest
	// State becomes a new cluster's through Renew.
	State *state.Machine
	// Holes are in the order of their streams and numbers.
	Holes []Hole
	// Freed has, by name, the streams whose runs are trimmed further than the stored state, and how far.
	// Only the cluster can say whether it has trimmed them since, or has lost the events.
	Freed map[string]wire.Seq

	// freed has the same events, run by run.
	freed []query.Stretch
	// runs has one set's after another, each oldest first.
	runs []storedRun
	// earlier, unless nil, has each stream's next number in an earlier backup, whose runs are left out of runs.
	earlier []wire.Seq
	// lastNamed says, for each stream, whether the run of its last append names its last event.
	lastNamed []bool
	// serversDrained says that set 0 took no appends, which Renew changes.
	serversDrained bool
	// snapshotGaps has the end of the last gap in each stream of snapshots that has one.
	snapshotGaps map[wire.ShardID]wire.Seq
	// accepted says that the loss of the holes' events has been accepted.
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

const (
	// runsAtOnce are read at the same time, since one connection to a bucket is slow.
	runsAtOnce = 8
	// writesAtOnce go into a repository at the same time. Each has a scratch file.
	writesAtOnce = 4
)

// each calls do for the items, so many at a time, until one fails.
func each[T any](items []T, atOnce int, do func(int, T) error) error {
	calls, failed := errgroup.WithContext(context.Background())
	calls.SetLimit(atOnce)
	for i := 0; i < len(items) && failed.Err() == nil; i++ {
		calls.Go(func() error { return do(i, items[i]) })
	}
	return calls.Wait()
}

// check reads all of every run, and looks for holes.
func (b *Backup) check(ctx context.Context) error {
	if err := b.checkReach(); err != nil {
		return err
	}
	if err := each(b.runs, runsAtOnce, func(_ int, r storedRun) error { return r.verify(ctx) }); err != nil {
		return fmt.Errorf("reading the backup's history: %w", err)
	}
	return b.checkEvents()
}

// checkReach requires that each set's runs cover the log.
func (b *Backup) checkReach() error {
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
	b.Freed, b.freed = map[string]wire.Seq{}, nil
	return b.eachSpan(func(i int, span run.Span) {
		if next := b.next(span.Shard); span.Trimmed && !span.Gap && span.First < next {
			if end := min(span.End, next); end > b.firstKept(span.Shard) {
				b.Freed[string(b.State.AppendName(nil, span.Shard))] = end
				b.freed = append(b.freed, query.Stretch{Shard: span.Shard, Before: end, Set: b.runs[i].set, Index: b.runs[i].Through})
			}
			b.State.Restore().Trim(span.Shard, min(span.End, next))
		}
	})
}

// eachSpan visits the spans of all runs, one at a time and in no fixed order.
func (b *Backup) eachSpan(visit func(run int, _ run.Span)) error {
	var visiting sync.Mutex
	return each(b.runs, runsAtOnce, func(i int, stored storedRun) error {
		batch := make([]run.Span, 0, 256)
		flush := func() {
			visiting.Lock()
			defer visiting.Unlock()
			for _, span := range batch {
				visit(i, span)
			}
			batch = batch[:0]
		}
		defer flush()
		_, err := stored.walk(func(span run.Span) {
			if batch = append(batch, span); len(batch) == cap(batch) {
				flush()
			}
		})
		return err
	})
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

// ArchiveFolders describes where the backup's cluster keeps its archived runs. Renew forgets that.
func (b *Backup) ArchiveFolders() (folders []string) {
	places := b.State.ArchivePlaces()
	for _, at := range append(sets.LeftPlaces(places), sets.CurrentPlace(places)) {
		if at != nil {
			folders = append(folders, fmt.Sprintf("%s at %q", archive.FolderName(b.Cluster, at.GetFolder()), at.GetAddress()))
		}
	}
	return folders
}

// Place gives the backup's sets to the new cluster's sets of storage nodes. Call it after Renew.
// Without it, the servers hold them all.
func (b *Backup) Place(nodes [][]*pb.SetMember) error {
	sizes := make([]int64, b.State.SetCount())
	for _, r := range b.runs {
		sizes[r.set] += r.Bytes
	}
	return b.State.Restore().Onto(nodes, sizes, b.serversDrained)
}

// Unpack puts in a node's data folder the runs that it is to hold, or after OpenDeferred the order to fetch them.
// Each folder gets files of its own, since a node reuses the files that it drops.
func (b *Backup) Unpack(folder disk.FS, node uint64) error {
	if err := b.Whole(); err != nil {
		return err
	}
	var held []wire.SetID
	for set := range wire.SetID(b.State.SetCount()) {
		if b.State.Restore().Holds(node, set) {
			held = append(held, set)
		}
	}
	if b.deferred != "" {
		return b.writeOrder(folder, held)
	}
	return b.unpack(folder, held)
}

func (b *Backup) unpack(folder disk.FS, held []wire.SetID) error {
	var starts []wire.Seq
	drafts := map[wire.SetID]*disk.Drafts{}
	for _, set := range held {
		drafts[set] = disk.NewDrafts(folder, storage.RunsDir(set))
	}
	copies, failed := errgroup.WithContext(context.Background())
	copies.SetLimit(runsAtOnce)
	for i, stored := range slices.Backward(b.runs) {
		if !slices.Contains(held, stored.set) || failed.Err() != nil {
			continue
		} else if stored.Through == b.Index {
			starts = b.nexts()
		}
		f, err := b.fit(i, starts)
		if err != nil {
			return errors.Join(err, copies.Wait())
		}
		copies.Go(func() error {
			defer f.Close()
			return install(folder, stored, f, drafts[stored.set])
		})
	}
	return copies.Wait()
}

func install(folder disk.FS, stored storedRun, f *fitted, drafts *disk.Drafts) error {
	dir := storage.RunsDir(stored.set)
	if err := folder.MkdirAll(dir); err != nil {
		return err
	}
	draft := filepath.Join(dir, fmt.Sprint("unpacking-", stored.Through))
	var info run.Info
	err := disk.Replace(folder, draft, func(w io.Writer) (err error) {
		info, err = f.write(w, stored, func() (Scratch, error) { return catalog.ScratchAmong(drafts) })
		return err
	})
	if err != nil {
		return err
	}
	// These bytes come from another read than the one that was checked.
	if err := verifyFile(folder, draft, info); err != nil {
		return errors.Join(fmt.Errorf("checking the copy of a run: %w", err), folder.Remove(draft))
	}
	return errors.Join(folder.Rename(draft, filepath.Join(dir, catalog.Run{Info: info}.File())), syncUp(folder, dir))
}

func verifyFile(folder disk.FS, name string, info run.Info) error {
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(storedRun{Info: info, file: file}.verify(context.Background()), file.Close())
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
