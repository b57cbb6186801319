package archiver

import (
	"context"

	"github.com/driftproof/driftproof/internal/pb"
)

// This file is the only one that deletes objects from the archive, which the linter enforces. It follows the rules of the
// set's own gate: each function names the committed fact that allows it. See journal/deletion-gate.md.

// deleteObject deletes an object from the archive, unless it is that of a committed run that no other supersedes.
// The caller has found that it is superseded, or that it is left over from a broken upload. A probe holds nothing.
func (ar *Archiver) deleteObject(ctx context.Context, name string) error {
	info, ours := ar.ParseObject(name)
	if ours && isProbe(info) {
		return ar.cfg.Store.Delete(ctx, name)
	}
	if err := ar.set.Allow(func(state *pb.SetState) bool {
		a, covered := Counting(state.GetArchived()).Next(info.After)
		return ours && (name != ar.ObjectName(info) || covered && a.Supersedes(info))
	}); err != nil {
		return err
	}
	return ar.cfg.Store.Delete(ctx, name)
}

// deleteOldVersions deletes, for an erasure, what a versioned bucket keeps of objects that were deleted or replaced.
func (ar *Archiver) deleteOldVersions(ctx context.Context, index uint64, match func(name string) bool) error {
	if err := ar.set.AllowErasure(index); err != nil {
		return err
	}
	return ar.cfg.Store.DeleteVersions(ctx, match)
}
