package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// archivingSet has storage nodes take the events, and returns the folder of their objects.
func archivingSet(t *testing.T, fanIn int) (_ *historyCluster, objects string) {
	objects = t.TempDir()
	c := startWithWindows(t, archive.Folder{FS: disk.Dir(objects)}, 256<<10)
	c.options.FanIn = fanIn
	c.useStorageNodes()
	return c, objects
}

// archiveAndLose deletes the object of a run, once no node has any more of that than its index.
func (c *historyCluster) archiveAndLose(objects, pattern string) {
	c.seal(c.options.FanIn + 1)
	for _, n := range c.holders {
		c.until("the run is archived", func() bool { return len(c.files(n, pattern+".index")) > 0 && len(c.files(n, pattern+".run")) == 0 })
	}
	lost, err := filepath.Glob(filepath.Join(objects, pattern+".run"))
	c.check(errors.Join(err, os.Remove(lost[0])))
}

func TestALostObjectLeavesTheLedgerIfAFormerNodeGaveAPartOfItBack(t *testing.T) {
	c, objects := archivingSet(t, 8)
	c.writeRun(10, "*-L0-80e-*")
	former := c.holders[0]
	c.stop(former)
	c.replaceDead(former)
	c.check(c.write(10))
	c.archiveAndLose(objects, "*-160e-*")
	c.loseDisksBut(former)
	c.until("the loss is accepted", func() bool { _, err := c.acceptLoss(); return err == nil })
	for _, n := range c.holders {
		c.until("what is left of the object is archived", func() bool { return len(c.files(n, "*-80e-*.index")) > 0 })
	}
	c.awaitHealth()
	c.eraseFirstStream()
}

func TestANodeThatHasNoCopyOfALostObjectIsReplaced(t *testing.T) {
	c, objects := archivingSet(t, 3)
	c.check(c.write(10))
	c.archiveAndLose(objects, "*-80e-*")
	old := c.holders[0]
	fresh, err := c.layout.AddStorage()
	c.check(err)
	c.start(fresh)
	dropped := func() bool {
		all, err := c.client.Admin().Sets(c.ctx)
		return err == nil && !slices.ContainsFunc(all[1].Nodes, func(n driftproof.StorageNodeStatus) bool { return n.ID == old.ID })
	}
	c.whileStopped(func(*local.Node) {}) // so that no node has opened the object
	c.stop(old)
	_, err = c.client.Admin().ReplaceStorageNode(c.ctx, old.ID, driftproof.StorageNode{ID: fresh.ID, PeerAddr: fresh.Peer})
	c.check(err)
	if time.Sleep(3 * time.Second); dropped() {
		t.Fatal("the node was dropped before it had said whether it has a copy")
	}
	c.start(old)
	c.until("the node is dropped", dropped)
	onlyArchive := func() bool { // which is what `set replace` waits for
		all, err := c.client.Admin().Sets(c.ctx)
		return err == nil && strings.HasSuffix(all[1].Nodes[2].Problem, sets.OnlyArchive)
	}
	c.until("the new node's only trouble is the object", onlyArchive)

	// The change may end on the word of the nodes that stay, before the new one has asked its peers.
	c.stop(fresh)
	c.until("the new node is missed", func() bool { return !onlyArchive() })
	c.start(fresh)
	c.until("that is also so with no change under way", onlyArchive)
}
