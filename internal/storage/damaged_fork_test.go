package storage

import (
	"testing"

	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

func TestKnownBugARecoverySetsAllOfADamagedRunAside(t *testing.T) {
	t.Parallel()
	keepsParts := func(damaged bool) bool {
		n, cut, _ := setAfterLostTrims(t, 100, 0, false, newMem(1))
		r, _ := n.catalog.Runs().Next(cut)
		if n.shut(); damaged {
			must(t, n.fs.(*disk.Mem).Corrupt(fileOf(r), 0, 1))
		}
		n.open()
		must(t, n.recover())
		return len(n.catalog.Runs().Overlap(r.After, cut)) > 0
	}
	if !keepsParts(false) {
		t.Fatal("nothing is kept even of a sound run")
	}
	knownbug.Expect(t, !keepsParts(true), "one bad block has cost the run's sound events from before the fork")
}
