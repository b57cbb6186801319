package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/state"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
)

// Backup is a backup that has been checked in full.
type Backup struct {
	contents
	// State becomes a new cluster's through Renew.
	State *state.Machine

	src io.ReaderAt
	// unpacked is a folder that has the runs already.
	unpacked string
}

// Open checks the backup's checksum, loads its state, and checks every run. It writes nothing.
func Open(ctx context.Context, src io.ReaderAt) (*Backup, error) {
	c, err := scan(interruptible{ctx, io.NewSectionReader(src, 0, math.MaxInt64)})
	if err != nil {
		return nil, err
	}
	b := &Backup{contents: c, src: src}
	var pieces []io.Reader
	for _, at := range c.state {
		pieces = append(pieces, b.section(at))
	}
	if b.State, err = state.Load(io.MultiReader(pieces...)); err != nil {
		return nil, fmt.Errorf("reading the backup's state: %w", err)
	}
	if len(c.runs) != len(c.runPlaces) || b.State.Stats().Index != c.Index {
		return nil, damaged("its parts do not belong together")
	}
	reach := uint64(catalog.Origin)
	for i, info := range c.runs {
		if info.After != reach || info.Bytes != c.runPlaces[i].size {
			break
		}
		if err := b.checkRun(ctx, info, b.section(c.runPlaces[i])); err != nil {
			return nil, fmt.Errorf("reading the backup's history: %w", err)
		}
		reach = info.Through
	}
	if reach != c.Index {
		return nil, damaged("its history ends at log index %d, and its state is at %d", reach, c.Index)
	}
	return b, nil
}

func (b *Backup) section(at place) *io.SectionReader {
	return io.NewSectionReader(b.src, at.offset, at.size)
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

// Unpack puts the runs in a data folder. Runs never change, so folders on one file system share them.
func (b *Backup) Unpack(dir string) error {
	folder := disk.Dir(dir)
	if err := folder.MkdirAll(catalog.Dir); err != nil {
		return err
	}
	for i, info := range b.runs {
		name := filepath.Join(catalog.Dir, catalog.Run{Info: info}.File())
		if b.unpacked != "" && os.Link(filepath.Join(b.unpacked, name), filepath.Join(dir, name)) == nil {
			continue
		}
		if err := disk.Replace(folder, name, func(w io.Writer) error {
			_, err := io.CopyBuffer(w, b.section(b.runPlaces[i]), make([]byte, bufferSize))
			return err
		}); err != nil {
			return err
		}
	}
	b.unpacked = dir
	return errors.Join(folder.SyncDir(catalog.Dir), folder.SyncDir("."))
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
