package state

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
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

func TestASnapshotWritesTheNotesInSmallBlocksWithoutTheMachine(t *testing.T) {
	const streams = 10_000
	r := newRigWithEpoch(t)
	r.m.BeginAt(version.V8)
	r.must(&pb.PoolSpec{Name: "p", Shards: streams})
	r.appendByName("s")
	id, _ := r.m.Lookup("s")
	fork := r.m.LastAppend(id)
	for range keptForks {
		r.recover(nil)
	}
	var all, chunk []byte
	unlocked := 0
	for s, done := r.m.BeginSnapshot(), false; !done; all = append(all, chunk...) {
		locked := s.NeedsMachine()
		if chunk, done = s.Next(chunk); len(chunk) > streams*endBytes || done && !locked {
			t.Fatalf("a block has %d bytes; it is the last: %v, and needs the machine: %v", len(chunk), done, locked)
		} else if !locked {
			unlocked += len(chunk)
		}
	}
	if unlocked < (keptForks-1)*streams*endBytes {
		t.Errorf("only %d bytes were written without the machine", unlocked)
	}
	loaded := reload(t, all)
	if !bytes.Equal(snapshotOf(loaded), all) {
		t.Error("the loaded machine has another snapshot")
	}
	log := loaded.Log()
	if got := [4]wire.Seq{log.NextAt(0, fork), log.NextAt(id, fork), log.NextAt(id, fork-1), log.NextAt(id+1, fork)}; id < streams || got != [4]wire.Seq{1, 2, 0, 1} {
		t.Errorf("the next numbers are %v", got)
	}
}
