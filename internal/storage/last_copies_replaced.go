package storage

import (
	"maps"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A node may take an archived run's index or name at any time, from the archive, a peer or its ledger. This file alone says when the
// bundles may go for it.

// replacedThrough returns how far the node's runs and some peers' replace its bundles from an index on, with no hole. It needs s.mu.
func (s *set) replacedThrough(after, through uint64, offers []catalog.Runs) uint64 {
	for moved := true; moved && after < through; {
		moved = false
		for i, runs := range append([]catalog.Runs{s.runs()}, offers...) {
			// A disk that is full would never have the room for an index.
			if r, ok := runs.Next(after); ok && (s.replacesBundles(r) || i > 0 && s.starved.Load()) {
				after, moved = r.Through, true
			}
		}
	}
	return after
}

// replacesBundles is false for the index or the name of a run, which show no more than that the archive held its events once. It needs s.mu.
func (s *set) replacesBundles(r catalog.Run) bool {
	// A run does not say how many windows it has, but it has at least one.
	return !r.Archived || r.Events == 0 || s.readBack[r.Info] || s.id != 0 && r.Through <= s.began.sealed && s.runsSince(r) >= s.began.windows
}

// runsSince counts the runs between one and the ledger's beginning. It needs s.mu.
func (s *set) runsSince(r catalog.Run) uint64 {
	return uint64(len(s.runs().Overlap(r.Through, max(r.Through, s.began.sealed))))
}

// began says how far back a node's bundles went when its ledger began.
type began struct {
	// They could count only after the cut sealed, or in so many windows before it.
	sealed, windows uint64
}

// beginLastCopies goes by the bundles' names, since none counts in an earlier window than it names. It needs s.mu.
func (s *set) beginLastCopies(state *pb.SetState) {
	if s.began, s.readBack = (began{sealed: state.GetSealed()}), map[run.Info]bool{}; s.id == 0 {
		return
	}
	earlier := bundlelog.Windows{End: state.GetSealedWindows()}
	if old := s.log.Names(earlier); len(old) > 0 {
		s.began.windows = earlier.End - old[0].Window
	}
	s.lastCopies = []lastCopies{{after: catalog.Origin, through: state.GetSealed(), named: earlier}}
}

const (
	readBackEvery, readAgainAfter = 500 * time.Millisecond, 2 * time.Second
	// A node that was away for long cannot tell which objects have its bundles' events. It reads so many whole, and opens the older ones.
	readWhole = 32
)

// readObjectsBack lets archived runs replace bundles.
func (s *set) readObjectsBack() {
	failedAt := map[run.Info]clock.Instant{}
	clock.Every(s.ctx, s.cfg.Clock, readBackEvery, func() {
		maps.DeleteFunc(failedAt, func(_ run.Info, at clock.Instant) bool { return s.cfg.Clock.Now().Sub(at) >= readAgainAfter })
		for s.ctx.Err() == nil {
			r, whole := s.nextToReadBack(failedAt)
			if !r.Archived {
				return
			} else if s.archiver.ReadBack(s.ctx, r, whole) == nil {
				s.noteReadBack(r.Info)
			} else {
				failedAt[r.Info] = s.cfg.Clock.Now()
			}
		}
	})
}

func (s *set) nextToReadBack(failed map[run.Info]clock.Instant) (_ catalog.Run, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.lastCopies {
		c := &s.lastCopies[i]
		c.after = s.replacedThrough(c.after, c.through, nil)
		r, ok := s.runs().Next(c.after)
		if _, rests := failed[r.Info]; ok && r.Archived && !rests && c.after < c.through {
			return r, s.runsSince(r) < readWhole
		}
	}
	return catalog.Run{}, false
}

func (s *set) noteReadBack(info run.Info) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state != nil {
		s.readBack[info] = true
		s.toPlan.Ring()
	}
}
