package archiver

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// After a failed upload, a round tries so many replacements.
const triesAfterFailure = 3

// Replacements returns the local runs that are to take the place of archived ones.
func (ar *Archiver) Replacements() (waiting catalog.Runs) {
	archived := ar.Committed()
	for _, r := range ar.set.Settled() {
		if r.Archived || r.Level < Level {
			continue
		} else if a, ok := archived.Next(r.After); ok && improves(r.Info, a.Info) {
			waiting = append(waiting, r)
		}
	}
	return waiting
}

// uploadSmallest uploads one of the smallest replacements, and returns its name. It follows a failed upload: the archive may be
// too full for that run, and each replacement lets a larger object go.
func (ar *Archiver) uploadSmallest(ctx context.Context) string {
	waiting := slices.DeleteFunc(ar.Replacements(), func(r catalog.Run) bool {
		return !ar.set.MayShare(ar.state().GetErasure().GetDisks(), r)
	})
	slices.SortStableFunc(waiting, func(a, b catalog.Run) int { return cmp.Compare(a.Bytes, b.Bytes) })
	for _, r := range waiting[:min(len(waiting), triesAfterFailure)] {
		if ctx.Err() == nil && ar.Upload(ctx, r) == nil {
			return r.Name()
		}
	}
	return ""
}

// freeTrimmed deletes the objects that have only trimmed events, without waiting for their replacements. It follows a round in which
// the archive has taken none: one that is over its quota may refuse even an object of a few bytes.
func (ar *Archiver) freeTrimmed(ctx context.Context, archived catalog.Runs) {
	empty := slices.DeleteFunc(ar.Replacements(), func(r catalog.Run) bool { return r.Events > 0 })
	if len(empty) == 0 {
		return
	}
	names, err := ar.listOwn(ctx, ar.namesOf(empty[0].After, empty[len(empty)-1].Through))
	for _, r := range empty {
		for _, a := range archived.Overlap(r.After, r.Through) {
			if _, listed := slices.BinarySearch(names, ar.ObjectName(a.Info)); listed && a.Events > 0 && err == nil {
				err = ar.deleteTrimmed(ctx, a.Info) // the failed upload has been reported
			}
		}
	}
}
