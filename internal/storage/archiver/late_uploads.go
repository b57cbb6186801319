package archiver

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An erasure waits for the uploads of every member, but not for those of a node that was removed while it was paused.
// So an upload shows in the archive before it asks a majority whether it may go on. Either it is refused, or the erasure finds it
// and makes it fail. The collector still looks for late objects, since an earlier release uploads in one request.

const (
	// uploadGrant is how long an upload goes on after a majority has agreed to it.
	uploadGrant = 500 * time.Millisecond
	// leastListingPause bounds how often the collector looks for late objects.
	leastListingPause = 5 * time.Second
)

// guardedUpload gives a run's bytes only while a majority of the set has lately known of no erasure that forbids it.
type guardedUpload struct {
	file    io.ReaderAt
	clock   clock.Clock
	ask     func() error
	askedAt atomic.Pointer[clock.Instant]
}

func (ar *Archiver) guardUpload(ctx context.Context, file io.ReaderAt, mayFollow func(erased uint64) bool) io.ReaderAt {
	agrees := func(ctx context.Context, peer *pb.Member) error {
		erased, err := ar.set.AskErased(ctx, peer)
		if err == nil && !mayFollow(erased) {
			err = fmt.Errorf("node %d: the run may hold events that have been erased", peer.GetId())
		}
		return err
	}
	return &guardedUpload{file: file, clock: ar.cfg.Clock,
		ask: func() error { return ar.askMajority(ctx, "too few other nodes agree to the upload", agrees) }}
}

// ReadAt asks after the read, which may be slow. It goes by the clock that counts a suspended machine's time.
func (g *guardedUpload) ReadAt(p []byte, offset int64) (int, error) {
	n, err := g.file.ReadAt(p, offset)
	if last := g.askedAt.Load(); last == nil || g.clock.Boot().Sub(*last).Abs() >= uploadGrant {
		if refusal := g.ask(); refusal != nil {
			return 0, refusal
		}
		now := g.clock.Boot()
		g.askedAt.Store(&now)
	}
	return n, err
}

// objectToUploadBeside returns an object that only the right place has. No other is then left with events that an erasure cannot reach.
func (ar *Archiver) objectToUploadBeside(ctx context.Context, to place) (string, error) {
	if to.ArchivePlace != nil {
		return openName(to.ArchivePlace), nil
	}
	names, err := to.List(ctx)
	if err != nil {
		return "", err
	} else if marker := ar.markerIn(names); marker != "" {
		return marker, nil
	}
	for _, r := range ar.earlierRuns() {
		if name := ar.ObjectName(r.Info); to.IsFolder() && slices.Contains(names, name) {
			return name, nil
		}
	}
	return "", errNotAttached
}

// deleteLateVersions deletes what a versioned bucket keeps of the late objects that the collector has deleted.
func (ar *Archiver) deleteLateVersions(ctx context.Context) error {
	c := &ar.collector
	deleted := maps.Clone(c.late)
	maps.DeleteFunc(deleted, func(name string, _ bool) bool { _, there := c.needless[name]; return there })
	if len(deleted) == 0 {
		return nil
	}
	at, err := ar.cfg.Places.current()
	if err != nil {
		return err
	}
	err = ar.deleteOldVersions(ctx, at, sets.ErasedInArchive(ar.state().GetErasure()), func(name string) bool { return deleted[name] })
	if err == nil {
		maps.DeleteFunc(c.late, func(name string, _ bool) bool { return deleted[name] })
	}
	return err
}
