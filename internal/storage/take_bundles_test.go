package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/storage/remote"
)

func TestABundleThatCannotBeCopiedFromAnotherNodeDoesNotCountAsMissing(t *testing.T) {
	t.Parallel()
	h, emptied := newHistory(1, 40), newMem(3)
	nodes := newSet(t, h, small, newMem(1), newMem(2))
	former, n := nodes[0], nodes[1]
	h.grow(5)
	n.apply()
	n.shut()
	n.fs, n.members = emptied, nodes[1:]
	n.open()
	n.poll()
	n.poll()
	for _, full := range []bool{true, false} {
		emptied.SetFull(full)
		if took, err := n.remote.TakeCopies(t.Context(), 0, remote.Peer(former.member)); took == full || (err != nil) != full {
			t.Errorf("with a full disk: %v, it took some: %v (%v)", full, took, err)
		}
	}
}
