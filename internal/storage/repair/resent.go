package repair

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A node sends a run's bytes unchecked, and a peer that finds them damaged only asks again. So a node checks a run that it has sent
// more often than it has peers. See journal/bugs/accept-loss-misses-damage-that-stops-the-copy.md.

const sentRunsKept, resentQueue = 256, 16

// resentRuns finds the runs that a node keeps sending.
type resentRuns struct {
	// sent counts the bytes since each run's last check.
	sent    *lru.Cache[catalog.Run, *atomic.Int64]
	toCheck chan catalog.Run
}

func newResentRuns() resentRuns {
	sent, _ := lru.New[catalog.Run, *atomic.Int64](sentRunsKept) // fails only for a size below 1
	return resentRuns{sent, make(chan catalog.Run, resentQueue)}
}

// Watch returns a run's file, for one of so many peers to read.
func (rp *Repairer) Watch(r catalog.Run, file *io.SectionReader, peers int) *io.SectionReader {
	rr := &rp.resent
	sent, known := rr.sent.Get(r)
	if !known {
		sent = new(atomic.Int64)
		rr.sent.Add(r, sent)
	}
	return io.NewSectionReader(sending{rr, r, file, sent, file.Size() * int64(max(peers, 1))}, 0, file.Size())
}

type sending struct {
	*resentRuns
	run   catalog.Run
	file  io.ReaderAt
	bytes *atomic.Int64
	usual int64
}

func (s sending) ReadAt(b []byte, offset int64) (int, error) {
	n, err := s.file.ReadAt(b, offset)
	if s.bytes.Add(int64(n)) > s.usual || n < len(b) {
		s.bytes.Store(0)
		select {
		case s.toCheck <- s.run:
		default: // the peer goes on asking
		}
	}
	return n, err
}

// checkResent hands on the damaged ones. A suspect run holds up other work, so no other becomes one.
func (rp *Repairer) checkResent(ctx context.Context) {
	for {
		select {
		case r := <-rp.resent.toCheck:
			if failed, ok := errors.AsType[*run.Error](rp.Catalog.Verify(ctx, r, nil)); ok && ctx.Err() == nil {
				rp.Suspect(&run.Error{Run: failed.Run})
			}
		case <-ctx.Done():
			return
		}
	}
}
