package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/driftproof/driftproof"
)

// An inbox's events all have one token, so only the epoch tells a reader that a number has been used again.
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
		var last driftproof.Event
		for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{Prefix: "s", MaxEvents: most}) {
			c.check(err)
			for _, e := range page.Events {
				if last = e; e.Seq <= 40 && e.Epoch != 1 || e.Seq > 40 && (e.Epoch <= 1 || e.Epoch >= uint64(e.Token)) {
					t.Fatalf("event %d, with the token %d, has the epoch %d", e.Seq, e.Token, e.Epoch)
				}
			}
		}
		if last.Seq != 80 {
			t.Errorf("the feed ends with event %d", last.Seq)
		}
	}
}
