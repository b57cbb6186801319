package backup

import (
	"context"
	"fmt"
	"strings"

	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
)

// A chain holds one history. So a backup goes on in the last chain only if its own log keeps that chain's last backup, and
// the runs of any unfinished one since. See journal/epochs-for-readers.md.

// cutSuffix is followed by a Manifest.Mark. Unfinished runs that have no such object are from before any recovery.
const cutSuffix = ".of-"

// joinChain comes once the state is known, and before any run is stored.
func (t *taking) joinChain(ctx context.Context) error {
	log := t.backup.State.Log()
	for _, cut := range t.latestCuts(ctx, log.Epochs) {
		if !log.Keeps(cut) {
			return fmt.Errorf("%w: it lacks that chain's log index %d", errDiverged, cut.GetIndex())
		}
	}
	if !log.Epochs.RecoveredSince(0) {
		return nil
	}
	t.cut = cutSuffix + t.Mark
	if err := t.putMark(ctx, t.ID, t.cut); err != nil {
		return err
	}
	return t.Objects.Sync() // or a power cut could keep a run without it
}

// latestCuts names the logs that the chain's latest objects are of.
func (t *taking) latestCuts(ctx context.Context, epochs epoch.Chain) (cuts []*pb.LogMark) {
	l := t.listed
	var latest ID // of the whole objects, since a backup may have ended while it was storing the name of its epoch
	for _, objects := range [][]object{l.runs, l.states} {
		if n := len(objects); n > 0 && objects[n-1].Compare(latest) > 0 {
			latest = objects[n-1].ID
		}
	}
	if n := len(l.states); n > 0 && l.states[n-1].sameChain(t.ID) {
		// If the manifest cannot be read, the backup is checked like an unfinished one.
		if m, err := t.manifest(ctx, l.states[n-1]); err == nil {
			if cuts = append(cuts, markOr(m.Mark, &pb.LogMark{Index: m.Index})); l.states[n-1].ID == latest {
				return cuts
			}
		}
	}
	if !latest.sameChain(t.ID) {
		return cuts
	}
	unfinished := &pb.LogMark{Index: latest.Index}
	if len(epochs) > 0 && !epoch.IsRecovery(epochs[0]) {
		unfinished.Epoch = epochs.Founding()
	}
	for _, name := range l.names {
		if text, ok := strings.CutPrefix(name, markName(latest, cutSuffix)); ok {
			unfinished = markOr(text, unfinished)
		}
	}
	return append(cuts, unfinished)
}

func markOr(text string, otherwise *pb.LogMark) *pb.LogMark {
	if mark, ok := epoch.ParseMark(text); ok {
		return mark
	}
	return otherwise
}

// dropCut comes once the state is stored, whose manifest says the same.
func (t *taking) dropCut(ctx context.Context) {
	if t.cut != "" && t.Objects.Sync() == nil {
		_ = t.Objects.Delete(ctx, markName(t.ID, t.cut)) //nolint:forbidigo // the repository is not a cluster's archive. If this fails, a prune does it
	}
}
