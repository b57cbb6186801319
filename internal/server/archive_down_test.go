package server_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// moreThanTheNewest runs are more than those whose indexes a new node always asks its peers for.
const moreThanTheNewest = 36

func TestADeadNodeIsReplacedWhileALargeArchiveIsDown(t *testing.T) {
	for _, evicted := range []bool{false, true} {
		t.Run(fmt.Sprint("evicted=", evicted), func(t *testing.T) {
			c, _, store := startWithAttachedArchive(t, true)
			if c.archiveRuns(moreThanTheNewest, c.holders); evicted {
				c.evictEverywhere()
			}
			var writer sync.WaitGroup
			writing, stop := context.WithCancel(c.ctx)
			defer writer.Wait()
			defer stop()
			writer.Go(func() { // so that the new node has bundles of sealed windows
				for writing.Err() == nil && c.write(10) == nil {
					time.Sleep(20 * time.Millisecond)
				}
			})
			c.replaceDeadInOutage(store)
			c.until("the new node has all that is on disks", func() bool {
				status, err := c.client.Admin().Status(c.ctx)
				return err == nil && len(status.Sets) > 1 && slices.ContainsFunc(status.Sets[1].Nodes, func(n driftproof.StorageNodeStatus) bool {
					isOld := slices.ContainsFunc(c.holders, func(old *local.Node) bool { return old.ID == n.ID })
					return !isOld && strings.HasSuffix(n.Problem, sets.OnlyArchive)
				})
			})
			stop()
			writer.Wait()
			store.off.Store(false)
			c.awaitHealth()
			c.readBack()
		})
	}
}

func TestANewServerVotesWhileALargeArchiveIsDown(t *testing.T) {
	c, _, store := startWithAttachedArchive(t, false)
	c.archiveRuns(moreThanTheNewest, c.holders)
	store.off.Store(true)
	fresh := c.addServer()
	if indexes := c.files(fresh, "*.index"); len(indexes) < moreThanTheNewest || !c.hasIndex(fresh) {
		t.Errorf("it votes with only these of the indexes that its peers have: %v", indexes)
	}
}

func TestANewServerVotesWhileAnArchiveWithEvictedIndexesIsSilent(t *testing.T) {
	c, _, store := startWithAttachedArchive(t, false)
	c.archiveRuns(moreThanTheNewest, c.holders)
	c.evictEverywhere()
	store.silent.Store(true)
	store.off.Store(true)
	c.whileStopped(func(*local.Node) {}) // which empties the caches
	c.addServer()
}

func TestARecentTimeIsFoundWhileTheArchiveIsDown(t *testing.T) {
	c, _, store := startWithAttachedArchive(t, false)
	c.archiveRuns(4, c.holders)
	busy, back, quiet := c.leases[0], c.leases[1], c.leases[2]
	c.leases = c.leases[3:] // so that all their events are archived
	c.archiveRuns(len(c.files(c.holders[0], "0*-L*"))+2, c.holders)
	store.off.Store(true)
	c.whileStopped(func(*local.Node) {}) // which empties the caches
	// The first stream has events on the disks on both sides of the time, the second only later ones, and the third none.
	appendTo := func(l *driftproof.Lease) driftproof.Seq {
		seq := l.Next()
		_, err := l.Append(nil, scan(l.Shard(), seq))
		c.check(err)
		return seq
	}
	appendTo(busy)
	time.Sleep(500 * time.Millisecond)
	since := time.Now()
	time.Sleep(5 * time.Millisecond) // labels count milliseconds
	want := map[string][]driftproof.Seq{busy.Shard(): {appendTo(busy), appendTo(busy)}, back.Shard(): {appendTo(back)}, quiet.Shard(): nil}
	ctx, cancel := context.WithTimeout(c.ctx, 40*time.Second)
	defer cancel()
	for shard, want := range want {
		var got []driftproof.Seq
		for e, err := range c.client.Read(ctx, shard, driftproof.ReadOptions{Since: since}) {
			c.check(err)
			got = append(got, e.Seq)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s gave the events %v, and not %v", shard, got, want)
		}
	}
	c.check(c.client.Admin().PutGroup(ctx, driftproof.Group{Name: "g", Prefix: "a/", Shares: 1}))
	c.check(c.client.Admin().Seek(ctx, "g", driftproof.SeekOptions{Since: since}))
	var got []driftproof.Seq
	c.consume("g", driftproof.PageOptions{}, func(page driftproof.FeedPage, err error) {
		c.check(err)
		for _, e := range page.Events {
			got = append(got, e.Seq)
		}
	})
	if !slices.Equal(got, want[busy.Shard()]) {
		t.Errorf("the group got the events %v, and not %v", got, want[busy.Shard()])
	}
}

// noRuns is a disk on which a node falls behind. It takes no run, index or name until that is allowed.
type noRuns struct {
	disk.FS
	allowed *atomic.Bool
}

func (d noRuns) Create(name string) (disk.File, error) {
	if path.Base(path.Dir(name)) == catalog.Dir && !d.allowed.Load() {
		return nil, errors.New("the disk takes no run")
	}
	return d.FS.Create(name)
}

func TestANodeThatBeganEmptyKeepsItsLastCopiesWhileTheArchiveIsDown(t *testing.T) {
	store, allowed := new(switches), new(atomic.Bool)
	c := startHistoryCluster(t, switched{newBucket(t, t.TempDir()), store})
	c.options.IndexCache = 1
	c.diskOf = func(n *local.Node) disk.FS {
		if c.check(os.MkdirAll(n.Dir, 0o700)); n.ID == local.FirstStorageID+2 { // the first uploads the runs
			return noRuns{disk.Dir(n.Dir), allowed}
		}
		return disk.Dir(n.Dir)
	}
	c.useStorageNodes()
	behind, others := c.holders[2], c.holders[:2]
	c.stop(others[1]) // so that an append needs the last node
	event := make([]byte, 200)
	_, _ = rand.Read(event) // so that it is not compressed
	_, err := c.leases[0].Append(nil, event)
	c.check(err)
	c.start(others[1])
	c.archiveRuns(2, others)
	c.until("the indexes are evicted", func() bool { return !slices.ContainsFunc(others, c.hasIndex) })
	store.off.Store(true)
	allowed.Store(true)
	c.until("it has the first run's name", func() bool { return len(c.files(behind, "000000000001-*.index")) > 0 })
	c.dropBundles(others[1:])    // the first needs the archive for that
	time.Sleep(10 * time.Second) // in which that erasure would take its bundles too
	if len(c.filesWith(filepath.Join(behind.Dir, c.setDir, "bundles", "*"), event)) == 0 {
		t.Error("it has dropped its bundles")
	}
}
