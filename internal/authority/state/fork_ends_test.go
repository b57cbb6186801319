package state

import (
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/version"
)

func TestARecoveryNotesTheStreamsEndsFromVersion8(t *testing.T) {
	for v, want := range map[uint8][3]wire.Seq{version.V7: {}, version.V8: {2, 0, 1}} {
		r := newRigWithEpoch(t)
		r.m.BeginAt(v)
		r.appendByName("a")
		fork := r.m.LastAppend(0)
		for range keptForks + 2 {
			r.recover(nil)
			r.m = reload(t, snapshotOf(r.m))
			log := r.m.Log()
			// The second fork is from before the last append, and the third stream is made later.
			if got := [3]wire.Seq{log.NextAt(0, fork), log.NextAt(0, fork-1), log.NextAt(1, fork)}; got != want {
				t.Fatalf("at version %d the next numbers are %v, and not %v", v, got, want)
			}
		}
	}
}
