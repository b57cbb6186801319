package backup

import (
	"crypto/sha256"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Relay copies a backup to a place from which it cannot be read back. It keeps the state and the runs' indexes, and so finds the
// holes and freed events that Open would. It writes the backup's checksum only if accept has no objection, so a refused one does not
// restore. The Backup that accept gets has no events.
func Relay(dst io.Writer, src io.Reader, scratch func() (Scratch, error), accept func(*Backup) error) (Manifest, error) {
	out := &withholding{dst: dst}
	s, err := newScanner(io.TeeReader(src, out))
	if err != nil {
		return Manifest{}, err
	}
	o := outline{state: spool{scratch: scratch}, indexes: spool{scratch: scratch}}
	defer o.state.empty()
	defer o.indexes.empty()
	for set := range o.open {
		o.open[set].scratch = scratch
		defer o.open[set].empty()
	}
	if err := s.scan(o.add); err != nil {
		return s.Manifest, err
	}
	b, err := assemble(s, io.NewSectionReader(&o.state, 0, o.state.size), o.runs)
	if err != nil {
		return s.Manifest, err
	} else if err := b.checkReach(); err != nil {
		return s.Manifest, err
	} else if err := b.checkEvents(); err != nil {
		return s.Manifest, err
	} else if err := accept(b); err != nil {
		return s.Manifest, err
	}
	_, err = dst.Write(out.last)
	return s.Manifest, err
}

// withholding passes on all but the last bytes, which may be a backup's checksum.
type withholding struct {
	dst  io.Writer
	last []byte
}

func (w *withholding) Write(b []byte) (int, error) {
	w.last = append(w.last, b...)
	ready := max(len(w.last)-sha256.Size, 0)
	if _, err := w.dst.Write(w.last[:ready]); err != nil {
		return 0, err
	}
	w.last = slices.Delete(w.last, 0, ready)
	return len(b), nil
}

// outline is a backup without its runs' blocks. Only a run's end says where those stop, so open has all of each set's latest run.
type outline struct {
	state, indexes spool
	open           [sets.Max]spool
	names          [sets.Max]run.Info // in version 1 a name comes before its run
	runs           []storedRun
}

func (o *outline) add(r record) (err error) {
	open, name := &o.open[r.set], &o.names[r.set]
	switch r.kind {
	case kindState:
		_, err = io.Copy(&o.state, r.body)
	case kindPiece:
		_, err = io.Copy(open, r.body)
	case kindRunName:
		*name = r.run
	case kindVoid:
		open.empty()
	}
	if err == nil && name.Bytes > 0 && open.size > 0 {
		err, *name = o.keepIndex(storedRun{*name, r.set, open}, open.size), run.Info{}
		open.empty()
	}
	return err
}

func (o *outline) keepIndex(whole storedRun, size int64) error {
	if size != whole.Bytes {
		return damaged("the run %s has %d bytes", whole.Name(), size)
	}
	r, err := run.Open(whole.Info, whole.file)
	if err != nil {
		return err
	}
	// The offsets are those of the run, so this file begins before the index does.
	o.runs = append(o.runs, storedRun{whole.Info, whole.set, shifted{&o.indexes, o.indexes.size - r.IndexOffset()}})
	_, err = io.Copy(&o.indexes, io.NewSectionReader(whole.file, r.IndexOffset(), size-r.IndexOffset()))
	return err
}

type shifted struct {
	src io.ReaderAt
	by  int64
}

func (s shifted) ReadAt(b []byte, offset int64) (int, error) { return s.src.ReadAt(b, offset+s.by) }
