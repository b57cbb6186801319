package storage

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A server gives a node only a few seconds to begin, and a slow disk or archive may need longer for the first bytes.
func TestAnExportBeginsBeforeItsFirstBytesAreRead(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(13, 30), &hangingDisk{FS: newMem(1)}
	n := newNode(t, h, fsys, small)
	h.grow(20)
	h.cut()
	n.settle()
	must(t, n.readAll()) // which leaves the runs open

	fsys.hang.Lock()
	resume := sync.OnceFunc(fsys.hang.Unlock)
	defer resume()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	runs := 0
	must(t, n.remote.Set(n.voter.id).Export(ctx, Tip{Index: 1}, n.latest(), func(wire.ShardID) wire.Seq { return 1 },
		func(write func(io.Writer) (run.Info, error)) error {
			resume()
			runs++
			_, err := write(io.Discard)
			return err
		}))
	if runs == 0 {
		t.Error("no run was exported")
	}
}
