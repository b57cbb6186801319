package server_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Each of a stream's events fills a block. At the fork the first three are sealed, and the next three are in one bundle.
func TestARunThatReachesPastAForkLosesOnlyItsDamagedBlocks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damaged  [3][]int // by node
		archived bool
		kept     []driftproof.Seq
	}{
		"in the middle":           {damaged: [3][]int{{2, 5}, {2, 5}, {2, 5}}, kept: []driftproof.Seq{1, 3, 4, 6}},
		"from the start":          {damaged: [3][]int{{1, 2, 3, 4}, {1, 2, 3, 4}, {1, 2, 3, 4}}, kept: []driftproof.Seq{5, 6}},
		"other ones on each node": {damaged: [3][]int{{1, 2, 5}, {2, 3, 6}, {3, 1, 4}}, kept: []driftproof.Seq{1, 2, 3, 4, 5, 6}},
		"in the archive":          {damaged: [3][]int{{1, 6}}, archived: true, kept: []driftproof.Seq{2, 3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			var bucket archive.Bucket
			objects, merged := t.TempDir(), "*-L[12]-7e-*.run"
			if test.archived {
				bucket, merged = archive.Folder{FS: disk.Dir(objects)}, "*-7e-*.index"
			}
			c := startWithWindows(t, bucket, 1<<20)
			c.options.FanIn = 12
			c.useStorageNodes()
			harmed, err := c.client.Acquire(c.ctx, "harmed")
			c.check(err)
			events := [][]byte{nil}
			store := func(count int) {
				for range count {
					events = append(events, make([]byte, 40<<10))
					_, _ = rand.Read(events[len(events)-1])
				}
				_, err := harmed.Append(nil, events[len(events)-count:]...)
				c.check(err)
			}
			var start []byte
			for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{}) {
				c.check(err)
				start = page.Position
			}
			store(3)
			c.writeRun(0, "*-3e-*")
			store(3)
			c.holders = c.layout.Servers
			goBack := c.saveDisks()
			store(1)
			c.seal(12)
			for _, n := range c.layout.Storage {
				c.until("the run is merged", func() bool { return len(c.files(n, merged)) > 0 })
			}
			for _, n := range c.layout.Storage {
				c.stop(n)
			}
			for i, n := range c.layout.Storage {
				names, _ := filepath.Glob(filepath.Join(objects, "*-7e-*.run"))
				name := append(names, c.files(n, merged)...)[0]
				file, err := os.ReadFile(name)
				for _, seq := range test.damaged[i] {
					file[bytes.Index(file, events[seq][1000:1100])] ^= 1
				}
				c.check(errors.Join(err, os.WriteFile(name, file, 0o600), os.RemoveAll(filepath.Join(n.Dir, c.setDir, "bundles"))))
			}
			goBack(c.layout.Storage...)
			c.until("the loss is accepted", func() bool { _, err := c.acceptLoss(); return err == nil })
			c.awaitHealth()
			c.wantFed(start, events[:7], test.kept)
			c.seal(2)
			c.wantFed(start, events[:7], test.kept)
		})
	}
}

// wantFed requires that a feed gives some of one stream's events, and tells of each of the others before it goes on.
func (c *historyCluster) wantFed(from []byte, events [][]byte, kept []driftproof.Seq) {
	c.t.Helper()
	var got []driftproof.Seq
	told := map[driftproof.Seq]bool{1: true}
	for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{Position: from, SkipTrimmed: true, MaxEvents: 1}) {
		c.check(err)
		for _, m := range page.Missed {
			told[m.Before] = true
		}
		for _, e := range page.Events {
			if got, told[e.Seq+1] = append(got, e.Seq), true; !told[e.Seq] || !bytes.Equal(e.Data, events[e.Seq]) {
				c.t.Fatalf("event %d has other bytes, or the feed has not told of the one before", e.Seq)
			}
		}
	}
	if !slices.Equal(got, kept) || !told[driftproof.Seq(len(events))] {
		c.t.Fatalf("the feed gave %v and not %v, and has reached %v", got, kept, told)
	}
}
