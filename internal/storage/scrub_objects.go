package storage

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A bucket keeps checksums of its own, and may charge for each byte, so it is read this many times more slowly than a folder.
const bucketSlowness = 16

// scrubObjects has the node that leads read the set's objects through, over and over, so that damage is found while a backup
// may still have the events. It goes on beside the scrub, which a large archive would otherwise keep from the node's own runs.
func (ar *archiver) scrubObjects() {
	s := ar.set
	if s.node.archive == nil {
		return
	}
	pause := scrubPause
	if !s.node.archive.IsFolder() {
		pause *= bucketSlowness
	}
	read := 0
	pace := func(n int) {
		for read += n; read >= scrubBytes; read -= scrubBytes {
			_ = clock.Sleep(s.ctx, s.cfg.Clock, pause)
		}
	}
	clock.Every(s.ctx, s.cfg.Clock, s.cfg.ScrubPause, func() {
		if ar.leads.Load() {
			s.node.archive.Forget() // the cache may have what a small archive held at the last pass
		}
		runs := s.runs()
		start := rand.IntN(len(runs) + 1)
		for _, r := range slices.Concat(runs[start:], runs[:start]) {
			if r.Archived && ar.leads.Load() && s.ctx.Err() == nil {
				ar.scrubObject(r, pace)
			}
		}
	})
}

func (ar *archiver) scrubObject(r catalog.Run, pace func(int)) {
	s := ar.set
	h, err := s.catalog.Hold(r)
	if err != nil {
		return // it has been replaced, or the scrub repairs it
	}
	defer h.Release()
	err = h.Verify(s.ctx, pacedReader{ar.object(s.ctx, r.Info, scan), pace})
	if failed, ok := errors.AsType[*run.Error](err); ok && failed.InBlock && s.ctx.Err() == nil {
		s.repairer.suspect(failed)
	}
}

type pacedReader struct {
	io.ReaderAt
	pace func(bytes int)
}

func (p pacedReader) ReadAt(b []byte, offset int64) (int, error) {
	p.pace(len(b))
	return p.ReaderAt.ReadAt(b, offset)
}
