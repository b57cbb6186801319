package storage

import (
	"errors"

	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// An erasure takes a few events out of each of many large objects. So it patches those, which moves only their indexes through the node.
// Whatever goes wrong with a patch, the run is rewritten instead. See journal/erasing-by-patches.md.

// patchesFor bounds a round of the erasure that makes patches, so that its progress is reported.
const patchesFor = 6 * roundLasts

var errAwaitsPatches = errors.New("earlier patches have yet to take their runs' places")

func (r round) isToPatch(in catalog.Run) bool {
	return in.Archived && in.Bytes > r.cfg.SmallGroup && r.archiver.MayPatch(in.Info)
}

// patchOrShrink returns the run that is to take the place of a claimed one.
func (r round) patchOrShrink(c *claim, index uint64, in catalog.Run, first firstKept) (run.Info, error) {
	if r.isToPatch(in) {
		if !r.archiver.TakesPatches(r.cfg.PatchedBytes) {
			return run.Info{}, errAwaitsPatches
		}
		r.reserve(c, 2*c.scratch) // or else other jobs would leave room for all of its events
		made, err := r.patch(index, in, first)
		if err == nil || r.ctx.Err() != nil {
			return made, err
		} else if !errors.Is(err, run.ErrNoPatch) {
			r.problems.logger.Warn("cannot patch an archived run for an erasure, so all of it is written again", "run", in.Name(), "error", err)
		}
		r.reserve(c, in.Bytes+c.scratch)
	}
	return r.shrink(c, in, first)
}

// patch goes by the object's own index, since the store copies the object's blocks.
func (r round) patch(index uint64, in catalog.Run, first firstKept) (run.Info, error) {
	blocks := r.archiver.Object(r.ctx, in.Info, false)
	old, err := run.OpenObject(in.Info, r.archiver.Bulk(r.ctx, in.Info))
	if err != nil {
		return run.Info{}, err
	}
	made, err := old.Patch(r.ctx, blocks, first, r.scratchLeaving(Reserve))
	if err != nil {
		return run.Info{}, err
	}
	defer made.Close()
	if old, err = run.OpenObject(in.Info, r.archiver.Bulk(r.ctx, in.Info)); err == nil {
		err = made.Check(r.ctx, old, blocks, first)
	}
	if err == nil {
		err = r.archiver.PutPatch(r.ctx, index, in.Info, made)
	}
	if err != nil {
		return run.Info{}, err
	}
	return made.Info, nil
}
