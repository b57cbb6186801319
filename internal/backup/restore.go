package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Backup is a backup that has been checked in full.
type Backup struct {
	contents
	// State becomes a new cluster's through Renew.
	State *state.Machine
	// Holes has the last hole of each stream that lacks events which the state keeps, by stream.
	Holes []Hole

	src  io.ReaderAt
	sets []wire.SetID // of each run
	// accepted says that the streams have been trimmed through their holes.
	accepted bool
}

// Open checks the backup's checksum, loads its state, checks every run, and looks for holes. It writes nothing.
func Open(ctx context.Context, src io.ReaderAt) (*Backup, error) {
	c, err := scan(interruptible{ctx, io.NewSectionReader(src, 0, math.MaxInt64)})
	if err != nil {
		return nil, err
	}
	b := &Backup{contents: c, src: src}
	var parts []io.Reader
	for _, at := range c.state {
		parts = append(parts, io.NewSectionReader(src, at.offset, at.size))
	}
	if b.State, err = state.Load(io.MultiReader(parts...)); err != nil {
		return nil, fmt.Errorf("reading the backup's state: %w", err)
	}
	if len(c.runs) != len(c.runPlaces) || b.State.Stats().Index != c.Index {
		return nil, damaged("its parts do not belong together")
	}
	set, reach := wire.SetID(0), uint64(state.Origin)
	for i, info := range c.runs {
		if reach == c.Index && int(set)+1 < b.State.SetCount() {
			set, reach = set+1, state.Origin
		}
		if info.After != reach || info.Bytes != c.runPlaces[i].size {
			break
		}
		if err := b.checkRun(ctx, i); err != nil {
			return nil, fmt.Errorf("reading the backup's history: %w", err)
		}
		reach, b.sets = info.Through, append(b.sets, set)
	}
	if reach != c.Index || int(set)+1 < b.State.SetCount() || len(b.sets) < len(c.runs) {
		return nil, damaged("the history of set %d ends at log index %d, and its state is at %d", set, reach, c.Index)
	}
	if err := b.findHoles(); err != nil {
		return nil, err
	}
	if c.version < 3 { // its holes are events that were trimmed while it was taken
		b.AcceptLoss()
	}
	return b, nil
}

// checkRun also trims the state as far as the run is trimmed. A node may have rewritten a run while the backup was
// being taken, without events that were trimmed meanwhile.
func (b *Backup) checkRun(ctx context.Context, i int) error {
	r, err := b.walk(i, func(span run.Span) {
		if next := b.next(span.Shard); span.Trimmed && span.First < next {
			b.State.RestoreTrim(span.Shard, min(span.End, next))
		}
	})
	if err != nil {
		return err
	}
	return r.Verify(ctx, b.file(i))
}

func (b *Backup) file(i int) io.ReaderAt { return runFile{b.src, b.runPlaces[i]} }

// walk opens a run, and visits each span in its index.
func (b *Backup) walk(i int, visit func(run.Span)) (*run.Reader, error) {
	r, err := run.Open(b.runs[i], b.file(i))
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

// Unpack puts the runs in a data folder. Each folder gets files of its own, since a server reuses the files that it drops.
func (b *Backup) Unpack(folder disk.FS) error {
	if err := b.Whole(); err != nil {
		return err
	}
	starts := make([]wire.Seq, b.State.Shards())
	for i := range slices.Backward(b.runs) {
		if b.runs[i].Through == b.Index {
			for id := range starts {
				starts[id] = b.next(wire.ShardID(id))
			}
		}
		dir := storage.RunsDir(b.sets[i])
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

// bounds also takes a stream that was created after the backup's index, of which a run may have a trimmed span.
func (b *Backup) bounds(id wire.ShardID) (first, next wire.Seq) {
	if int(id) >= b.State.Shards() {
		return 1, 1
	}
	return b.State.Bounds(id)
}

type interruptible struct {
	ctx context.Context
	src io.Reader
}

func (r interruptible) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.src.Read(p)
}
