package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/driftproof/driftproof"
)

// An inbox's events all have one token, so only the history tells a reader that a number has been used again.
func TestAFeedSaysWhichEventsCameAfterARecovery(t *testing.T) {
	c := startHistoryCluster(t, nil)
	put := func(word string) {
		l, err := c.client.Acquire(c.ctx, "s")
		c.check(err)
		for range 20 {
			_, err = l.Append(nil, []byte(word), make([]byte, 16<<10))
			c.check(err)
		}
		c.check(l.Release(c.ctx))
	}
	put("kept")
	saved := t.TempDir()
	c.saveLogs(saved)
	put("lost")
	// histories returns each event's, by its number from 1.
	histories := func(most int) (all []uint32) {
		for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{Prefix: "s", MaxEvents: most}) {
			c.check(err)
			for _, e := range page.Events {
				all = append(all, e.History)
			}
		}
		if len(all) != 80 || slices.Contains(all, 0) {
			t.Fatalf("the events have the histories %v", all)
		}
		return all
	}
	before := histories(0)
	for _, n := range c.layout.Servers {
		c.until("the events are in merged runs", func() bool { return len(c.files(n, "*-L2-*")) >= 2 })
	}
	c.check(c.client.Close())
	for _, n := range c.layout.Servers {
		c.stop(n)
	}
	for _, n := range c.layout.Servers {
		c.check(os.RemoveAll(filepath.Join(n.Dir, "log")))
		c.check(os.CopyFS(filepath.Join(n.Dir, "log"), os.DirFS(filepath.Join(saved, n.Name))))
		c.check(os.RemoveAll(n.WitnessDir))
		c.start(n)
	}
	c.vouchOnceHalted()
	put("new")
	for _, most := range []int{0, 7} {
		for i, history := range histories(most) {
			if i < 40 && history != before[i] || i >= 40 && slices.Contains(before, history) {
				t.Fatalf("event %d has the history %d, and its number had %d", i+1, history, before[i])
			}
		}
	}
}
