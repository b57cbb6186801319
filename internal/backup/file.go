package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Open checks a file's checksum, loads its state, checks every run, and looks for holes. It writes nothing.
func Open(ctx context.Context, src io.ReaderAt) (*Backup, error) {
	b, err := load(ctx, src)
	if err != nil {
		return nil, err
	}
	if err := b.check(ctx); err != nil {
		return nil, err
	}
	return b, nil
}

// load checks a file's checksum, loads its state and finds its runs.
func load(ctx context.Context, src io.ReaderAt) (*Backup, error) {
	s, err := newScanner(interruptible{ctx, io.NewSectionReader(src, 0, math.MaxInt64)})
	if err != nil {
		return nil, err
	}
	c := contents{src: src}
	if err := s.scan(c.add); err != nil {
		return nil, err
	}
	return assemble(s, io.MultiReader(c.state...), c.runs)
}

// assemble makes a backup of what a scan has found.
func assemble(s *scanner, snapshot io.Reader, runs []storedRun) (*Backup, error) {
	b := &Backup{Manifest: s.Manifest, runs: runs}
	if err := b.loadState(snapshot); err != nil {
		return nil, err
	}
	for i := 1; i < len(b.runs) && s.version < 3; i++ {
		if b.runs[i].set = b.runs[i-1].set; b.runs[i].After == state.Origin {
			b.runs[i].set++
		}
	}
	slices.SortStableFunc(b.runs, func(x, y storedRun) int { return cmp.Compare(x.set, y.set) })
	return b, nil
}

func (b *Backup) loadState(src io.Reader) (err error) {
	if b.State, err = state.Load(src); err != nil {
		return fmt.Errorf("reading the backup's state: %w", err)
	} else if b.State.Stats().Index != b.Index || b.Sets != 0 && b.Sets != b.State.SetCount() {
		return damaged("its parts do not belong together")
	}
	b.serversDrained = b.State.Sets()[0].Drained
	return nil
}

// contents is what a scan has found in a file.
type contents struct {
	src   io.ReaderAt
	state []io.Reader
	runs  []storedRun
	// open has each set's run that still lacks its name, or in version 1 its piece.
	open [sets.Max]runFile
}

func (c *contents) add(r record) error {
	f := &c.open[r.set]
	switch r.kind {
	case kindState:
		c.state = append(c.state, io.NewSectionReader(c.src, r.offset, r.size))
	case kindVoid:
		*f = runFile{}
	case kindRunName:
		f.info = r.run
	case kindPiece:
		if f.step = cmp.Or(f.step, r.size); r.size == 0 || r.size > f.step || f.size%f.step != 0 {
			return damaged("the piece of a run at offset %d has the wrong size", r.offset)
		}
		f.offsets, f.size = append(f.offsets, r.offset), f.size+r.size
	}
	if f.info.Bytes > 0 && f.size > 0 {
		return c.close(r.set)
	}
	return nil
}

func (c *contents) close(set wire.SetID) error {
	f := c.open[set]
	if f.src = c.src; f.info.Bytes != f.size {
		return damaged("the run %s has %d bytes", f.info.Name(), f.size)
	}
	c.runs, c.open[set] = append(c.runs, storedRun{f.info, set, &f}), runFile{}
	return nil
}

// runFile reads a run from its pieces, each of which but the last has step bytes.
type runFile struct {
	src        io.ReaderAt
	info       run.Info
	offsets    []int64
	size, step int64
}

func (f *runFile) ReadAt(b []byte, offset int64) (n int, err error) {
	for n < len(b) && err == nil {
		at := offset + int64(n)
		if at < 0 || at >= f.size {
			return n, io.EOF
		}
		var read int
		read, err = f.src.ReadAt(b[n:][:min(int64(len(b)-n), f.step-at%f.step, f.size-at)], f.offsets[at/f.step]+at%f.step)
		n += read
	}
	return n, err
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
