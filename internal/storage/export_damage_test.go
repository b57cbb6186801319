package storage

import (
	"errors"
	"io"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

func TestExportNoticesAFooterThatWasDamagedWhileTheRunWasOpen(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(13, 30), newMem(1)
	n := newNode(t, h, fsys, small)
	h.grow(20)
	h.cut()
	n.settle()
	keepAll := func(wire.ShardID) wire.Seq { return 1 }
	export := func() error {
		return n.call().Export(t.Context(), 1, n.latest(), keepAll, func(write func(io.Writer) (run.Info, error)) error {
			_, err := write(io.Discard)
			return err
		})
	}
	must(t, export()) // which leaves the runs open
	names, err := fsys.List(catalog.Dir)
	must(t, err)
	for _, name := range names {
		f, err := fsys.Open(catalog.Dir + "/" + name)
		must(t, err)
		size, err := f.Size()
		must(t, err)
		_, err = f.WriteAt([]byte("torn"), size-4)
		must(t, errors.Join(err, f.Close()))
	}
	if export() == nil {
		t.Errorf("the damaged runs %v were exported", names)
	}
}
