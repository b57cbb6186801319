package storage

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

// An archive that takes runs more slowly than they fall due is a backlog like any other. One that takes none is not:
// no hurry and no brake would help it, and appends go on for as long as the disk has room. See journal/scheduling-merges.md.

const (
	// A run is overdue this long after it fell due. The archiver hurries sooner.
	overdueAfter, uploadsHurryAfter = 2 * time.Minute, 20 * time.Second
	// Nodes tell each other of uploads that fail. Even with none, the archive counts as down if it has taken no run for as long as the largest takes at 10 MB/s.
	archiveStandsAfter = 35 * time.Minute
)

// archiveLag says how far the archive is behind.
type archiveLag struct {
	late atomic.Bool

	// These need the set's lock. committed is the end of the archived runs, which last moved at movedAt.
	committed uint64
	movedAt   clock.Instant
	// overdue is in bytes, and backlog in runs. behindSince is from when some run has been overdue by behindAfter, or zero.
	overdue     int64
	backlog     int
	behindSince clock.Instant
	smoother    sets.Smoother
}

// noteArchiveLag brings it up to date.
func (s *set) noteArchiveLag(stock *plan.Stock) {
	lag, now := &s.archiveLag, s.cfg.Clock.Now()
	s.mu.Lock()
	if n := len(stock.Committed); n > 0 && stock.Committed[n-1].Through != lag.committed {
		lag.committed, lag.movedAt = stock.Committed[n-1].Through, now
	}
	moves := lag.committed > 0 && now.Sub(lag.movedAt) < archiveStandsAfter &&
		!slices.ContainsFunc(s.watcher.peerViews(now), func(p plan.Peer) bool { return p.UploadsFail })
	s.mu.Unlock()
	late := moves && !s.archiver.Down() && !s.problems.any(archiving, fetching) && stock.Overdue(uploadsHurryAfter) > 0
	var overdue, free int64
	if lag.late.Store(late); late && s.tellsOfUploads() {
		if bytes, err := s.fs.Free(); err == nil {
			overdue, free = stock.Overdue(overdueAfter), int64(min(bytes, 1<<60))
		}
	}
	behind := overdue > 0 && stock.Overdue(behindAfter) > 0
	s.mu.Lock()
	defer s.mu.Unlock()
	// The smoother leaves out what has piled up in an outage.
	lag.overdue, lag.backlog = overdue, lag.smoother.Next(plan.ArchiveBacklog(overdue, free), now)
	if !behind {
		lag.behindSince = 0
	} else if lag.behindSince == 0 {
		lag.behindSince = now
	}
}

// tellsOfUploads reports whether nodes say when their uploads fail. Until then, a follower cannot tell a slow archive from one that refuses writes.
func (s *set) tellsOfUploads() bool {
	return s.cfg.Net != nil && s.cfg.Net.Versions().Current() >= version.V8
}

// archivingIsLate reports whether the archiver must stop giving way to appends.
func (s *set) archivingIsLate() bool { return s.upkeepIsLate() || s.archiveLag.late.Load() }

// behindWithArchive returns a problem of the same kind as a failed upload, or "".
func (s *set) behindWithArchive() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	lag := &s.archiveLag
	if lag.backlog == 0 && (lag.behindSince == 0 || s.cfg.Clock.Now().Sub(lag.behindSince) < behindAfter) {
		return ""
	}
	return fmt.Sprintf("cannot %s: set %d is behind by %d MiB, so it needs a faster archive or fewer appends", sets.WriteArchive, s.id, lag.overdue>>20+1)
}
