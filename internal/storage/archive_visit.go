package storage

import (
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// archiveVisit bounds what an outage of the archive costs one round of a job, since the next round's work on the disk waits for it.
// A round sees to the runs on the disk first. See journal/local-work-first.md.
type archiveVisit struct {
	begun bool
	// wasted is the time that has gone into failed reads, and ended says why the round reads no more.
	wasted time.Duration
	ended  error
}

// visit does some work on runs, unless that needs the archive and the round has given up on it.
func (r round) visit(work func() error, runs ...catalog.Run) error {
	v, needed := r.archive, false
	for _, in := range runs {
		needed = needed || in.Archived && in.Events > 0
	}
	if !needed {
		return work()
	} else if !v.begun {
		v.begun, v.ended = true, r.node.archive.CheckNotSilent(r.ctx)
	}
	if v.ended != nil {
		return v.ended
	}
	began := r.cfg.Clock.Now()
	err := work()
	if _, read := errors.AsType[*run.Error](err); read && mayBeOutage(err) {
		if v.wasted += r.cfg.Clock.Now().Sub(began); v.wasted >= roundLasts {
			v.ended = err
		}
	}
	return err
}

// mayVisit reports whether the round may work on some runs.
func (r round) mayVisit(runs ...catalog.Run) bool {
	return r.visit(func() error { return nil }, runs...) == nil
}

// visitIndex is visit for work on a run's index.
func (r round) visitIndex(in catalog.Run, read func(*catalog.Handle) error) error {
	return r.visit(func() error { return r.withIndex(r.ctx, in, read) }, in)
}

func localFirst(runs catalog.Runs) catalog.Runs {
	var local, archived catalog.Runs
	for _, in := range runs {
		if in.Archived {
			archived = append(archived, in)
		} else {
			local = append(local, in)
		}
	}
	return append(local, archived...)
}
