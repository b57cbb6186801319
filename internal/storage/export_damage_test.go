package storage

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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
		return n.call().Export(t.Context(), Tip{Index: 1}, n.latest(), keepAll, func(write func(io.Writer) (run.Info, error)) error {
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

// A run that is written again gets new checksums, which would cover up a fault in memory.
func TestExportNoticesARunThatComesOutOtherwiseASecondTime(t *testing.T) {
	t.Parallel()
	h := newHistory(13, 30)
	n := newNode(t, h, newMem(1), small)
	h.grow(20)
	h.cut()
	n.settle()
	for _, fault := range []wire.Seq{0, 4} {
		var written bytes.Buffer
		first := func(wire.ShardID) wire.Seq {
			if written.Len() == 0 {
				return 2 ^ fault
			}
			return 2
		}
		err := n.node.Set(n.voter.id).Export(t.Context(), Tip{Index: 1}, n.latest(), first, func(write func(io.Writer) (run.Info, error)) error {
			written.Reset()
			_, err := write(&written)
			return err
		})
		if (err != nil) != (fault != 0) || err != nil && pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
			t.Errorf("with the fault %d it gave %v", fault, err)
		}
	}
}

func TestAnExportThatMeetsDamageLeavesTheBackupToAnotherNode(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(13, 30), newMem(1)
	n := newNode(t, h, fsys, small)
	h.grow(20)
	h.cut()
	n.settle()
	must(t, fsys.Corrupt(catalog.Dir+"/"+n.runs()[0].File(), 10, 4))
	err := n.call().Export(t.Context(), Tip{Index: 1}, n.latest(), func(wire.ShardID) wire.Seq { return 1 }, func(write func(io.Writer) (run.Info, error)) error {
		_, err := write(io.Discard)
		return err
	})
	if pb.CodeOf(err) != pb.Code_CODE_UNAVAILABLE {
		t.Errorf("it gave %v", err)
	}
}
