package server_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// whileStopped stops the nodes that hold the events, calls do for each, and starts them again.
func (c *historyCluster) whileStopped(do func(*local.Node)) {
	for _, n := range c.holders {
		c.stop(n)
	}
	for _, n := range c.holders {
		do(n)
	}
	for _, n := range c.holders {
		c.start(n)
	}
}

// writeRun appends to each stream, and waits until every node has that in a run, whose file's name it returns.
func (c *historyCluster) writeRun(events int, pattern string) string {
	c.check(c.write(events))
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	c.until("every node has the run", func() bool {
		return !slices.ContainsFunc(c.holders, func(n *local.Node) bool { return len(c.files(n, pattern)) == 0 })
	})
	return filepath.Base(c.files(c.holders[0], pattern)[0])
}

// unmergedSet has storage nodes take the events, and merge nothing.
func unmergedSet(t *testing.T) *historyCluster {
	c := startRoomyCluster(t)
	c.options.FanIn = 1000
	c.useStorageNodes()
	return c
}

func (c *historyCluster) addBackup(to archive.Bucket) backup.Added {
	source := func(_ context.Context, has backup.Reach, read func(io.Reader) error) error {
		resp, err := http.Post("http://"+c.layout.Servers[0].Door+has.Target(), "", nil)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		return backup.ReadAnswer(resp, resp.Body, read)
	}
	repository := backup.Repository{Objects: archive.New(to, clock.System{}), Scratch: func() (backup.Scratch, error) { return os.CreateTemp(c.t.TempDir(), "") }}
	added, err := repository.Add(c.ctx, c.layout.ID, false, []backup.Source{source})
	c.check(err)
	return added
}

func newBucket(t *testing.T, dir string) archive.Bucket {
	bucket, err := archive.OpenBucket(dir, "test")
	if err != nil {
		t.Fatal(err)
	}
	return bucket
}

// acceptGaps accepts a loss that must trim nothing, and returns the number after each stream's gap.
func (c *historyCluster) acceptGaps() map[string]driftproof.Seq {
	c.t.Helper()
	var loss driftproof.Loss
	c.until("the loss is found", func() bool { loss = c.findLoss(); return loss.Streams > 0 })
	if loss.TrimmedStreams > 0 {
		c.t.Fatalf("it would trim %v", loss.Trimmed)
	}
	c.check(c.acceptListed())
	ends := map[string]driftproof.Seq{}
	for _, m := range loss.Lost {
		ends[m.Shard] = m.Before
	}
	return ends
}

// wantGaps requires that the streams have every event from the first up to kept, and from their gap's end on, and that the cluster goes on.
func (c *historyCluster) wantGaps(kept int, ends map[string]driftproof.Seq) {
	c.t.Helper()
	c.awaitHealth()
	c.check(c.write(100))
	c.check(c.client.Admin().Erase(c.ctx))
	for _, l := range c.leases {
		end := ends[l.Shard()]
		if events, after := c.readUpToGap(l.Shard(), driftproof.ReadOptions{}); end == 0 || events < kept || after != end {
			c.t.Fatalf("%s has %d events, and then a gap up to %d, not %d", l.Shard(), events, after, end)
		}
		if events, after := c.readUpToGap(l.Shard(), driftproof.ReadOptions{From: end}); events != int(l.Next()-end) || after != 0 {
			c.t.Fatalf("after its gap %s has %d events, and a gap up to %d", l.Shard(), events, after)
		}
	}
	c.wantMissed(nil, ends)
	c.wantGroupToPassGaps("group")
	c.wantAgreement()
	c.addBackup(newBucket(c.t, c.t.TempDir()))
	if loss := c.findLoss(); loss.Streams > 0 {
		c.t.Errorf("afterward the loss is %+v", loss)
	}
}

func TestALostRunCostsItsStreamsNoEarlierEvent(t *testing.T) {
	for name, also := range map[string]string{"alone": "nothing", "with the bundles after it": "bundles"} {
		t.Run(name, func(t *testing.T) {
			c, repository := unmergedSet(t), newBucket(t, t.TempDir())
			c.writeRun(10, "*-80e-*")
			lost := c.writeRun(20, "*-160e-*")
			c.addBackup(repository)
			c.check(c.write(10))
			c.whileStopped(func(n *local.Node) {
				c.check(os.Remove(c.files(n, lost)[0]))
				c.check(os.RemoveAll(filepath.Join(n.Dir, c.setDir, also)))
			})
			ends := c.acceptGaps()
			c.wantGaps(10, ends)
			if added := c.addBackup(repository); added.Diverged != (also == "bundles") {
				t.Errorf("the next backup is %+v", added)
			}
		})
	}
}

func TestABlockThatIsDamagedEverywhereCostsItsStreamNoEarlierEvent(t *testing.T) {
	readOrNot(t, loseOneBlock)
}

func loseOneBlock(t *testing.T, read bool) {
	c := unmergedSet(t)
	harmed, err := c.client.Acquire(c.ctx, "harmed") // whose id is the highest, so its events end the run's blocks
	c.check(err)
	_, err = harmed.Append(nil, scan("harmed", 1))
	c.check(err)
	c.writeRun(10, "*-81e-*")
	noise := make([]byte, 40<<10)
	_, _ = rand.Read(noise)
	_, err = harmed.Append(nil, noise, noise, noise)
	c.check(err)
	name := c.writeRun(0, "*-3e-*")
	c.whileStopped(func(n *local.Node) {
		file, err := os.ReadFile(c.files(n, name)[0])
		c.check(err)
		file[100] ^= 1
		c.check(os.WriteFile(c.files(n, name)[0], file, 0o600))
	})
	if read {
		c.meetDamage(2)
	}
	if loss := c.findLoss(); loss.Streams != 1 {
		t.Fatalf("the loss is %+v", loss)
	}
	ends := c.acceptGaps()
	if events, after := c.readUpToGap("harmed", driftproof.ReadOptions{}); events != 1 || after != 3 || ends["harmed"] != 3 || len(ends) != 1 {
		t.Fatalf("the stream has %d events, and then a gap up to %d, of the gaps %v", events, after, ends)
	}
	c.awaitHealth()
	c.wantMissed(nil, ends)
	c.wantAgreement()
	c.addBackup(newBucket(t, t.TempDir()))
}

// The run's other events can be read, but it cannot be written again without its index.
func TestARunWhoseIndexIsDamagedEverywhereIsNotGivenUpWhileANodeHasIt(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	name := c.writeRun(20, "*-160e-*")
	c.whileStopped(func(n *local.Node) {
		file, err := os.ReadFile(c.files(n, name)[0])
		c.check(err)
		info, _ := catalog.ParseFile(name)
		r, err := run.Open(info.Info, bytes.NewReader(file))
		c.check(err)
		file[r.IndexOffset()] ^= 1
		c.check(os.WriteFile(c.files(n, name)[0], file, 0o600))
	})
	c.wantLossRefused("cannot be repaired")
	c.whileStopped(func(n *local.Node) { c.check(os.Remove(c.files(n, name)[0])) })
	c.wantGaps(10, c.acceptGaps())
}

// archiveRuns appends until the first so many runs of some nodes are archived, and returns the names of their objects.
func (c *historyCluster) archiveRuns(count int, nodes []*local.Node) (objects []string) {
	for _, n := range nodes {
		c.until("the runs are archived", func() bool {
			first := c.files(n, "0*-L*")
			done := len(first) >= count && !slices.ContainsFunc(first[:count], func(name string) bool { return filepath.Ext(name) != ".index" })
			return done || c.write(10) != nil
		})
	}
	for _, index := range c.files(nodes[0], "*.index") {
		objects = append(objects, "set1-"+strings.TrimSuffix(filepath.Base(index), "index")+"run")
	}
	return objects
}

func TestALostObjectCostsItsStreamsNoEarlierEvent(t *testing.T) {
	bucket := newBucket(t, t.TempDir())
	c := startHistoryCluster(t, bucket)
	c.useStorageNodes()
	c.check(bucket.Delete(c.ctx, c.archiveRuns(2, c.holders)[1]))
	c.wantGaps(10, c.acceptGaps())
}

func TestAReturningNodesPartOfALostObjectIsSaved(t *testing.T) {
	bucket := newBucket(t, t.TempDir())
	c := startHistoryCluster(t, bucket)
	c.useStorageNodes()
	away := c.holders[2]
	c.check(c.write(10))
	c.check(c.client.Admin().Erase(c.ctx)) // which closes the window, and leaves no bundle to stand in for the run
	c.until("it has the first run", func() bool { return len(c.files(away, "*-80e-*")) > 0 })
	c.stop(away)
	lost := c.archiveRuns(2, c.holders[:2])[0]
	c.dropBundles(c.holders[:2])
	c.check(bucket.Delete(c.ctx, lost))
	c.start(away)
	c.wantGaps(10, c.acceptGaps())
}
