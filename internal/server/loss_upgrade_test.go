package server_test

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/version"
)

// loseBundlesBeforeTheUpgradeEnds starts a cluster whose storage nodes have lost their unsealed events.
func loseBundlesBeforeTheUpgradeEnds(t *testing.T) *oldCluster {
	t.Parallel()
	c := openKeptCluster(t, "testdata/v2/cluster.zip", 0)
	for _, mem := range c.disks[len(c.Doors):] {
		for _, name := range mem.Files() {
			if path.Base(path.Dir(name)) == bundlelog.Dir {
				c.check(mem.Remove(name))
			}
		}
	}
	c.check(c.startAll())
	c.client = c.door(0, c.Admin)
	return c
}

// A trim would delete the streams' sealed events too.
func TestALossDuringAnUpgradeCostsNoEarlierEvent(t *testing.T) {
	loseBundlesBeforeTheUpgradeEnds(t).acceptGapsOnly()
}

func TestALossDuringAnUpgradeCanBeAcceptedWhileAMachineIsGone(t *testing.T) {
	c := loseBundlesBeforeTheUpgradeEnds(t)
	admin, gone := c.client.Admin(), uint64(local.FirstStorageID+2)
	c.findLoss()
	c.check(c.servers[len(c.servers)-1].Stop())
	c.until("the upgrade is refused for a node that stays", func() bool {
		err := admin.RaiseVersion(c.ctx, version.Newest)
		if err == nil {
			t.Fatal("the version was raised without a node that stays")
		}
		return strings.Contains(err.Error(), fmt.Sprintf("storage node %d does not answer", gone))
	})
	// The new node has the address of the one that is gone, and another id.
	node := server.Node{Cluster: c.Cluster, Members: c.members(), Sockets: c.sockets}
	fresh, err := server.StartStorage(server.StorageConfig{Node: node, ID: gone + 1, PeerAddr: c.StoragePeers[2], FS: c.newDisk()})
	c.check(err)
	c.servers[len(c.servers)-1] = fresh
	_, err = admin.ReplaceStorageNode(c.ctx, gone, driftproof.StorageNode{ID: gone + 1, PeerAddr: c.StoragePeers[2]})
	c.check(err)
	c.until("the upgrade is finished", func() bool { return admin.RaiseVersion(c.ctx, version.Newest) == nil })
	c.findLoss()
	c.acceptGapsOnly()
	c.awaitHealth()
}

func (c *oldCluster) acceptGapsOnly() {
	for shard := range c.acceptGaps() {
		first := c.Streams[shard].First
		for e, err := range c.client.Read(c.ctx, shard, driftproof.ReadOptions{}) {
			if c.check(err); e.Seq != first {
				c.t.Errorf("%s begins at %d, not at %d", shard, e.Seq, first)
			}
			break
		}
	}
}
