package storage

import (
	"slices"
	"testing"

	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

func TestANodeThatWasAwayReadsOnlyTheObjectsThatFollowItsLastRun(t *testing.T) {
	t.Parallel()
	h := newHistory(5, 40)
	v := newVoter(t, h)
	v.id = 1
	for i := range uint64(3) {
		v.add(newMem(i), Options{FanIn: 1000})
	}
	nodes, away := v.nodes, v.nodes[2]
	h.grow(100)
	away.seal()
	had := away.sealed
	away.until("it has saved how far runs replace its bundles", func() bool {
		var saved replacedNote
		saved.open(&smallFiles{fs: away.set.fs}, 0)
		away.mu.Lock()
		defer away.mu.Unlock()
		return saved.end.Window > 0 && saved.end == away.replaced.end && len(away.windows) == 2
	})
	away.shut()
	for len(nodes[0].catalog.Runs().From(had)) < 2*sets.MaxSlack {
		h.grow(100)
		away.seal()
	}
	away.open()
	away.mu.Lock()
	span := away.began
	away.mu.Unlock()
	runs := nodes[0].catalog.Runs()
	read := slices.DeleteFunc(slices.Clone(runs), func(r catalog.Run) bool { return span.excludes(r, runs) })
	if len(read) == 0 || read[0].Through != had || len(read.From(had)) < 2+sets.MaxSlack-1 || len(read) > sets.MaxSlack+5 {
		t.Errorf("its runs ended at %d, and of %d it would read %v", had, len(runs), read)
	}
}
