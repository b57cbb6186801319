package repair

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// An object whose index is damaged has lost nothing while a node has that index, or can get its second copy.
// The node joins the two into a whole copy on its disk,
// which the archiver then puts back like that of any lost object. See journal/bugs/object-with-a-damaged-index-is-never-repaired.md.

// MendObjects makes those copies.
func (rp *Repairer) MendObjects(ctx context.Context) {
	for _, r := range rp.Archiver.DamagedInIndex() {
		if !slices.Contains(rp.Set.Settled(), r) || rp.Suspects(r) || !rp.Catalog.HasIndex(r) && rp.Archiver.RestoreIndex(ctx, r) != nil {
			continue
		}
		// Any failure leaves the object in the status. Damage in a block also ends the tries.
		if failed, ok := errors.AsType[*run.Error](rp.makeWhole(ctx, r)); ok && archiver.IsDamage(failed) {
			rp.Suspect(failed)
		}
	}
}

func (rp *Repairer) makeWhole(ctx context.Context, r catalog.Run) error {
	c := rp.Set.Claim(catalog.Runs{r})
	if c == nil {
		return nil
	}
	defer c.Release()
	if rp.Set.AwaitsErasure(r) || !c.HasRoom(r.Bytes+margin) || !archiver.IsDamage(rp.Archiver.Reach(ctx, r)) {
		return nil
	}
	h, err := rp.Catalog.Hold(r)
	if err != nil {
		return err
	}
	defer h.Release()
	object := rp.Archiver.Object(ctx, r.Info, true)
	if err := h.Verify(ctx, object); err != nil {
		return err
	}
	draft, err := rp.Catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		blocks := io.NewSectionReader(object, 0, r.Bytes-h.File.Size())
		_, err := io.Copy(dst, io.MultiReader(blocks, io.NewSectionReader(h.File, 0, h.File.Size())))
		return catalog.Run{Info: r.Info}, err
	})
	if err != nil {
		return err
	}
	defer draft.Discard()
	if err := draft.Verify(ctx); err != nil || !rp.Catalog.Has(r) {
		return err
	}
	rp.Logger.Warn("an object in the archive has a damaged index, and is written again", "run", r.Name())
	return rp.Set.Install(draft)
}
