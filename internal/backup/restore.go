package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// Backup is a backup that has been checked in full.
type Backup struct {
	contents
	// State becomes a new cluster's through Renew.
	State *state.Machine

	src  io.ReaderAt
	sets []wire.SetID // of each run
}

// Open checks the backup's checksum, loads its state, and checks every run. It writes nothing.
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
		if err := b.checkRun(ctx, info, runFile{src, c.runPlaces[i]}); err != nil {
			return nil, fmt.Errorf("reading the backup's history: %w", err)
		}
		reach, b.sets = info.Through, append(b.sets, set)
	}
	if reach != c.Index || int(set)+1 < b.State.SetCount() || len(b.sets) < len(c.runs) {
		return nil, damaged("the history of set %d ends at log index %d, and its state is at %d", set, reach, c.Index)
	}
	return b, nil
}

// checkRun also trims the state as far as the run is trimmed. The leader may have rewritten a run in
// object storage while the backup was being taken, without events that were deleted meanwhile.
func (b *Backup) checkRun(ctx context.Context, info run.Info, file io.ReaderAt) error {
	r, err := run.Open(info, file)
	if err != nil {
		return err
	}
	spans := r.Seek(nil, 0, 0)
	defer spans.Close()
	for spans.Next() {
		if span := spans.Span(); span.Trimmed {
			b.State.RestoreTrim(span.Shard, span.End)
		}
	}
	return r.Verify(ctx, file)
}

// Unpack puts the runs in a data folder. Each folder gets files of its own, since a server reuses the files that it drops.
func (b *Backup) Unpack(folder disk.FS) error {
	for i, info := range b.runs {
		dir := storage.RunsDir(b.sets[i])
		if err := folder.MkdirAll(dir); err != nil {
			return err
		}
		draft := filepath.Join(dir, "unpacking")
		err := disk.Replace(folder, draft, func(w io.Writer) (err error) {
			info, err = b.copyRun(w, info, runFile{b.src, b.runPlaces[i]})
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

// copyRun leaves out trimmed events, which a backup of version 1 can hold.
func (b *Backup) copyRun(dst io.Writer, info run.Info, file io.ReaderAt) (run.Info, error) {
	r, err := run.Open(info, file)
	if err != nil {
		return info, err
	}
	if trimmed, err := r.HoldsTrimmed(b.firstKept); err != nil {
		return info, err
	} else if trimmed {
		return r.WriteKept(context.Background(), dst, file, b.firstKept)
	}
	_, err = io.CopyBuffer(dst, io.NewSectionReader(file, 0, info.Bytes), make([]byte, bufferSize))
	return info, err
}

func (b *Backup) firstKept(id wire.ShardID) wire.Seq {
	first, _ := b.State.Bounds(id)
	return first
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
