package archiver

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A folder is read at so many bytes for each pause.
const scrubBytes, scrubPause = 1 << 20, time.Second / 16

// A bucket keeps checksums of its own, and may charge for each byte, so it is read this many times more slowly than a folder.
const bucketSlowness = 16

// longestPass is about the longest that reading all objects takes. A larger archive is read faster: a year's at twice the rate at which it grows.
const longestPass = 180 * 24 * time.Hour

// pauseInScrub returns the rest after each scrubBytes of an archive of some size.
func pauseInScrub(bytes int64, isFolder bool) time.Duration {
	pause := scrubPause
	if !isFolder {
		pause *= bucketSlowness
	}
	return min(pause, longestPass/time.Duration(bytes/scrubBytes+1))
}

// Scrub has the node that leads read the set's objects through, over and over, so that damage is found while a backup
// may still have the events. It goes on beside the scrub, which a large archive would otherwise keep from the node's own runs.
func (ar *Archiver) Scrub(ctx context.Context) {
	var pause time.Duration
	read := 0
	pace := func(n int) {
		for read += n; read >= scrubBytes; read -= scrubBytes {
			_ = clock.Sleep(ctx, ar.cfg.Clock, pause)
		}
	}
	clock.Every(ctx, ar.cfg.Clock, ar.cfg.ScrubPause, func() {
		if !ar.leads.Load() {
			return
		}
		runs := ar.set.Runs()
		at, err := ar.cfg.Places.current()
		pause = pauseInScrub(runs.Bytes(), err != nil || at.IsFolder())
		start := rand.IntN(len(runs) + 1)
		for _, r := range slices.Concat(runs[start:], runs[:start]) {
			if r.Archived && ar.leads.Load() && ctx.Err() == nil {
				ar.scrubObject(ctx, r, pace)
			}
		}
	})
}

func (ar *Archiver) scrubObject(ctx context.Context, r catalog.Run, pace func(int)) {
	h, err := ar.cfg.Catalog.Hold(r)
	if err != nil {
		return // it has been replaced, or the scrub repairs it
	}
	defer h.Release()
	err = h.Verify(ctx, pacedReader{ar.Bulk(ctx, r.Info), pace})
	if failed, ok := errors.AsType[*run.Error](err); ok && (failed.InBlock || failed.InObject) && ctx.Err() == nil {
		ar.set.Suspect(failed)
	} else if err == nil {
		ar.CheckIndex(ctx, r)
		_ = ar.CheckIndexCopy(ctx, r) // the next pass tries again, and a verification reports it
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
