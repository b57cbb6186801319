package server_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

func TestAFormerNodesPartOfAMergedRunGivesItsEventsBack(t *testing.T) {
	t.Parallel()
	for name, archived := range map[string]bool{"the object is lost": true, "every copy is damaged": false} {
		t.Run(name, func(t *testing.T) {
			var bucket archive.Bucket
			objects, merged := t.TempDir(), "*-L[12]-81e-*.run"
			if archived {
				bucket, merged = archive.Folder{FS: disk.Dir(objects)}, "*-81e-*.index"
			}
			c := startWithWindows(t, bucket, 256<<10)
			c.options.FanIn = 8
			c.useStorageNodes()
			noise := make([]byte, 40<<10) // which makes up most of the run
			_, _ = rand.Read(noise)
			harmed, err := c.client.Acquire(c.ctx, "harmed")
			c.check(err)
			_, err = harmed.Append(nil, noise)
			c.check(err)
			c.writeRun(10, "*-L0-81e-*")
			former := c.holders[0]
			c.stop(former)
			c.replaceDead(former)
			c.seal(8)
			for _, n := range c.holders {
				c.until("the run is merged", func() bool { return len(c.files(n, merged)) > 0 })
			}
			lost, _ := filepath.Glob(filepath.Join(objects, "*-81e-*"))
			for _, name := range lost { // which no node notices
				c.check(os.Remove(name))
			}
			if !archived {
				c.whileStopped(func(n *local.Node) {
					name := c.files(n, merged)[0]
					file, err := os.ReadFile(name)
					c.check(err)
					file[len(file)/2] ^= 1
					c.check(os.WriteFile(name, file, 0o600))
				})
			}
			c.start(former)
			c.until("the loss is accepted", func() bool {
				loss, err := c.acceptLoss()
				if loss.Streams > 0 {
					t.Fatalf("it gave up %+v", loss)
				}
				return err == nil
			})
			c.awaitHealth()
			c.wantOnly("harmed", noise)
		})
	}
}

func TestTheLossOfAnObjectIsRefusedWhileAFormerNodeHasItsBundles(t *testing.T) {
	c, objects := archivingSet(t, 3)
	former := c.holders[0]
	c.stop(c.holders[1]) // so that an append needs the first node
	c.check(c.write(10))
	c.start(c.holders[1])
	c.awaitHealth()
	c.stop(former)
	c.replaceDead(former)
	c.archiveAndLose(objects, "*-80e-*")
	c.start(former)
	c.until("the refusal names the bundles", func() bool {
		loss, err := c.acceptLoss()
		if err == nil {
			t.Fatalf("it gave up %+v", loss)
		}
		return strings.Contains(err.Error(), "has bundles that may hold lost events")
	})
}
