package storage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/plan"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// keptPerDeadWhenShort is how many bytes a disk that is too full to merge copies, to free one.
	keptPerDeadWhenShort = 15
	shrinkMargin         = 64 << 20

	// So many events of each run tell how much of it is trimmed.
	sampleSize = 64
	// After a trim, a round looks at the samples of so many runs: the oldest, where retention works, and as many others by turns.
	oldestPerRound = 32
)

// firstKept returns a stream's first kept number.
type firstKept = func(wire.ShardID) wire.Seq

// estimate says how much of a run is trimmed.
type estimate struct {
	sample     []run.Sampled
	indexBytes int64
	// dead counts the sample's trimmed events, as of the trim with the log index lastTrim, or of none if that is zero.
	dead     int
	lastTrim uint64
	trimming trimming
	// turn says when the sample was last looked at.
	turn uint64
	// half says that the index showed the run to be half trimmed, when dead was countedAt.
	half      bool
	countedAt int
}

func (e *estimate) isDue(short bool) bool {
	keptPerDead := 1
	if short {
		keptPerDead = keptPerDeadWhenShort
	}
	return e.dead > 0 && (e.half || e.dead*keptPerDead >= len(e.sample)-e.dead)
}

type estimates struct {
	byRun map[run.Info]*estimate
	turns uint64
	// due are the archived runs that were due in the last round, and swept is the log index up to which the others have had their turn.
	due   catalog.Runs
	swept uint64
}

// reclaim frees the space of trimmed events. It rewrites each run that is about half trimmed, so all the rewrites
// of a run together write about as much as the run had. When space is short, a sixteenth of a local run is enough.
//
// Only the node that leads rewrites archived runs.
func (r round) reclaim() error {
	if r.Last == 0 {
		r.problems.noteBacklog(reclaiming, r.cfg.Clock, false)
		return r.problems.report(reclaiming, nil)
	}
	local, settled := r.layout.Load().listing.Local, r.settled()
	local = slices.DeleteFunc(slices.Clone(local), func(in catalog.Run) bool { own, _ := settled.Next(in.After); return own != in })
	damaged := slices.DeleteFunc(r.archiver.Unread(), func(in catalog.Run) bool {
		failed := r.archiver.Failure(in)
		return !r.Lead || failed == nil || !archiver.IsDamage(failed) || !r.mayVisit(in)
	})
	r.repairer.ReassembleTrimmed(r.ctx, among(settled, local, damaged), r.First, r.Last, r.Lead)
	local, archived := slices.DeleteFunc(local, func(in catalog.Run) bool { return in.Events == 0 }), r.archivedToEstimate(settled)
	r.estimates.forgetAllBut(settled)
	short := !r.hasRoom(mergeReserve)

	// The local runs go first, since the archive may be down.
	failure := r.estimate(local, short)
	localLeft, failed := r.rewriteDue(r.dueOf(local, short), short)
	failure = cmp.Or(failure, failed, r.estimate(archived, true))
	r.estimates.due = r.dueOf(archived, false)
	archivedLeft, failed := r.rewriteDue(slices.Clone(r.estimates.due), short)
	r.problems.noteBacklog(reclaiming, r.cfg.Clock, localLeft || archivedLeft)
	return r.problems.report(reclaiming, cmp.Or(r.ctx.Err(), failure, failed, r.mergeSparse(among(settled, local, archived))))
}

func (r round) dueOf(runs catalog.Runs, short bool) catalog.Runs {
	return slices.DeleteFunc(slices.Clone(runs), func(in catalog.Run) bool { return !r.estimates.byRun[in.Info].isDue(short) })
}

// rewriteDue works for a round's time, and reports whether any of the runs are left for the next.
func (r round) rewriteDue(due catalog.Runs, short bool) (left bool, _ error) {
	began := r.cfg.Clock.Now()
	if !short && !r.shortOfRoom.Load() {
		due = r.withoutExpiring(due)
	}
	due, failure := r.expireGroups(due, began)
	// The runs that keep the least go first: they free space soonest, and their rewrites need the least.
	dead := func(in catalog.Run) int { return r.estimates.byRun[in.Info].dead }
	slices.SortStableFunc(due, func(a, b catalog.Run) int { return cmp.Compare(dead(b), dead(a)) })
	var turn uploadTurn
	for ; len(due) > 0 && r.ctx.Err() == nil && r.cfg.Clock.Now().Sub(began) < roundLasts; due = due[1:] {
		if turn.skips(due[0]) {
			continue
		}
		failure = cmp.Or(failure, turn.note(r.set, r.visit(func() (err error) {
			if c := r.claim(due[:1]); c != nil {
				defer r.release(c)
				_, err = r.shrink(c, due[0], r.First)
			}
			return err
		}, due[0])))
		r.problems.noteBacklog(reclaiming, r.cfg.Clock, true)
	}
	return len(due) > 0 || turn.waits, failure
}

func (r round) mayRewrite(in catalog.Run) bool { return r.Lead || !in.Archived }

// forgetAllBut drops the estimates of runs that have been replaced, once those have piled up.
func (e *estimates) forgetAllBut(runs catalog.Runs) {
	if e.byRun == nil {
		e.byRun = map[run.Info]*estimate{}
	} else if len(e.byRun) > len(runs)+len(runs)/8 {
		maps.DeleteFunc(e.byRun, func(info run.Info, _ *estimate) bool { in, _ := runs.Next(info.After); return in.Info != info })
	}
}

// estimate gives each of the runs an estimate, and brings some or all of those up to date. A run is sampled only for its first.
func (r round) estimate(runs catalog.Runs, all bool) (failure error) {
	known := &r.estimates
	known.turns++
	var stale catalog.Runs
	for _, in := range runs {
		if known.byRun[in.Info] == nil {
			known.byRun[in.Info] = new(estimate)
		}
		if known.byRun[in.Info].lastTrim != r.Last {
			stale = append(stale, in)
		}
	}
	if !all && len(stale) > 2*oldestPerRound {
		slices.SortStableFunc(stale[oldestPerRound:], func(a, b catalog.Run) int { return cmp.Compare(known.byRun[a.Info].turn, known.byRun[b.Info].turn) })
		stale = stale[:2*oldestPerRound]
	}
	var ids []wire.ShardID
	for _, in := range stale {
		e := known.byRun[in.Info]
		if e.turn = known.turns; e.sample == nil && r.ctx.Err() == nil {
			failure = cmp.Or(failure, r.drawSample(in, e))
		}
		for _, event := range e.sample {
			ids = append(ids, event.Shard)
		}
	}
	if r.prefetch != nil {
		r.prefetch(ids)
	}
	for _, in := range stale {
		e := known.byRun[in.Info]
		e.count(r.Trims, clock.Steady(r.cfg.Clock).Now())
		failure = cmp.Or(failure, r.countIfClose(in, e))
	}
	return failure
}

// countIfClose reads the whole index of a run that may be half trimmed though its sample is not. It does so once for each
// count of the sample, so a few times in the run's life.
func (r round) countIfClose(in catalog.Run, e *estimate) error {
	if e.isDue(false) || 4*e.dead < len(e.sample) || e.dead <= e.countedAt || e.lastTrim == 0 || r.ctx.Err() != nil {
		return nil
	}
	return r.visitIndex(in, func(h *catalog.Handle) error {
		kept, err := h.KeptBytes(r.First)
		if err == nil {
			e.half, e.countedAt = 2*kept <= h.IndexOffset(), e.dead
		}
		return err
	})
}

func (r round) drawSample(in catalog.Run, e *estimate) error {
	return r.visitIndex(in, func(h *catalog.Handle) (err error) {
		e.indexBytes = in.Bytes - h.IndexOffset()
		e.sample, err = h.Sample(sampleSize)
		return err
	})
}

func (e *estimate) count(trims Trims, now clock.Instant) {
	before := e.dead
	if e.dead, e.lastTrim = 0, trims.Last; e.sample == nil {
		e.lastTrim = 0 // the run was replaced before it could be read
	}
	for _, event := range e.sample {
		if first := trims.First(event.Shard); first == 0 {
			e.lastTrim = 0 // trims are held back
		} else if event.Seq < first {
			e.dead++
		}
	}
	if before == 0 {
		e.trimming = trimming{now, now}
	} else if e.dead > before {
		e.trimming.latest = now
	}
}

// mergeSparse merges fully merged or archived runs further once they are little but marks, so that those do not pile up.
// Of the groups that begin with events, it sees to those that the round has looked at.
func (r round) mergeSparse(looked catalog.Runs) (failure error) {
	for group := range r.groups(r.settled()) {
		if group[0].Level < topLevel && !group[0].Archived || group[0].Events > 0 && len(looked.Overlap(group[0].After, group[len(group)-1].Through)) == 0 ||
			!plan.IsSparse(group, r.estimates.indexBytes) ||
			slices.ContainsFunc(group, func(in catalog.Run) bool { return !r.mayRewrite(in) }) {
			continue
		}
		failure = cmp.Or(failure, r.visit(func() (err error) {
			if c := r.claim(group); c != nil {
				defer r.release(c)
				if r.hasRoomBeside(c, c.bytes+mergeReserve) {
					_, err = r.rewrite(r.ctx, group, group[0].Level+1, r.First)
				}
			}
			return err
		}, group...))
	}
	return failure
}

// indexBytes returns the size of a run's index, or zero if it has not been read. It opens no file.
func (e *estimates) indexBytes(in catalog.Run) int64 {
	if known := e.byRun[in.Info]; known != nil {
		return known.indexBytes
	} else if in.Events == 0 {
		return in.Bytes
	}
	return 0
}

// shrink rewrites a claimed run without its trimmed events, if the disk has room for what it keeps.
func (r round) shrink(c *claim, in catalog.Run, first firstKept) (run.Info, error) {
	if in.Archived && !r.mayFetch(c, c.bytes) || !r.hasRoomBeside(c, c.bytes+shrinkMargin) {
		var kept, need int64
		if err := r.withIndex(r.ctx, in, func(h *catalog.Handle) (err error) {
			kept, err = h.KeptBytes(first)
			need = kept + in.Bytes - h.IndexOffset() + int64(float64(c.scratch)*float64(kept)/float64(max(h.IndexOffset(), 1)))
			return err
		}); err != nil {
			return run.Info{}, err
		}
		if in.Archived {
			if err := r.checkFetch(c, in, kept, need); err != nil {
				return run.Info{}, err
			}
		}
		// A margin stays free for the log. But this is the way out of a full disk, so a run that keeps next to nothing needs less.
		if margin := min(16*kept, shrinkMargin); !r.hasRoom(need + margin) {
			if !r.makeRoom(in, first, need+margin) {
				return run.Info{}, errNoRoomFor(in, need)
			}
		} else if margin == shrinkMargin && !r.hasRoomBeside(c, need+margin) {
			return run.Info{}, nil // there is room once the other jobs have ended
		}
	}
	return r.rewrite(r.ctx, catalog.Runs{in}, in.Level, first)
}

// makeRoom frees the blocks of a wholly trimmed run where they lie, and reports whether so many bytes are then free. The run counts
// as damaged until it has been rewritten, so this is done only if it will make enough room for that. A recovery takes all events of a
// punched run for trimmed, so it must keep none. See journal/bugs/recovery-sets-a-punched-run-aside.md.
func (r round) makeRoom(in catalog.Run, first firstKept, bytes int64) bool {
	return !in.Archived && r.withIndex(r.ctx, in, func(h *catalog.Handle) error {
		end := h.IndexOffset() / catalog.PunchFrom * catalog.PunchFrom
		size := end - catalog.PunchFrom
		if keeps, err := h.KeepsAny(first); keeps || err != nil || size <= 0 || !r.hasRoom(max(bytes-size, 0)) {
			return err
		}
		return r.freeTrimmed(in, end)
	}) == nil && r.hasRoom(bytes)
}

func errNoRoomFor(in catalog.Run, need int64) error {
	return fmt.Errorf("the disk has no room for the %d MiB that run %s keeps: trim more, or add space", need>>20+1, in.Name())
}
