package storage

import (
	"errors"

	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// The rewrite of an archived run frees no local space. It is a replacement, which takes its whole size on the disk until
// it has been uploaded. So such rewrites keep pace with the uploads, and leave the reserve alone while those work.

const (
	// Reserve is the free space that a node keeps for renewals, trims and snapshots.
	Reserve = 256 << 20
	// fetchMargin stays free beside the reserve, for the appends that arrive during a rewrite.
	fetchMargin = 16 << 20
	// Several replacements wait for their uploads only if they are no larger than this together.
	maxWaitingBytes = 256 << 20
	// So many replacements that keep so little may wait even on a full disk. They free a full archive, which then frees the disk.
	maxSlight, slightBytes = 16, 1 << 20
	// While uploads fail, replacements may take this much of the reserve, or else a full archive would keep the disk full.
	lentOfReserve = Reserve / 4
)

var errAwaitsUpload = errors.New("earlier rewrites wait for their uploads")

// mayFetch reports whether the disk can take another replacement of some size.
func (r round) mayFetch(c *claim, bytes int64) bool {
	if waiting := r.archiver.Replacements(); len(waiting) > 0 {
		return waiting.Bytes()+bytes <= maxWaitingBytes && r.hasRoomBeside(c, bytes+mergeReserve)
	}
	return r.hasRoomBeside(c, bytes+Reserve+fetchMargin)
}

// checkFetch fails if an archived run must not be rewritten now. Its replacement needs so many bytes, of which kept are events.
func (r round) checkFetch(c *claim, in catalog.Run, kept, need int64) error {
	waiting := r.archiver.Replacements()
	switch {
	case kept == 0, kept <= slightBytes && len(waiting) < maxSlight, r.mayFetch(c, need):
		return nil
	case r.problems.any(archiving) && waiting.Bytes()+need <= lentOfReserve && r.hasRoomBeside(c, need+Reserve/2):
		return nil
	case len(waiting) > 0 || r.hasRoom(need+Reserve+fetchMargin):
		return errAwaitsUpload
	}
	return errNoRoomFor(in, need)
}

// uploadTurn spares a round from reading the index of every archived run, only to find that each must wait.
type uploadTurn struct{ waits, ended bool }

func (t *uploadTurn) skips(in catalog.Run) bool { return t.ended && in.Archived }

// note takes the outcome of a rewrite, and returns it unless the run only has to wait. While uploads fail, the round
// goes on, since a later run may be one that makes room for them.
func (t *uploadTurn) note(s *set, err error) error {
	if !errors.Is(err, errAwaitsUpload) {
		return err
	}
	t.waits, t.ended = true, !s.problems.any(archiving)
	return nil
}
