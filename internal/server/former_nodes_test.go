package server_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

// In these tests the former node runs and cannot call in, so the leader must remember it.

func TestAFormerNodeWhoseCertificateIsBarredGivesItsCopy(t *testing.T) {
	c := startSecureOrNot(t, nil, 256<<10, true)
	c.options.FanIn = 1000
	c.useStorageNodes()
	c.writeRun(10, "*-80e-*")
	former := c.holders[0]
	c.stop(former)
	c.replaceDead(former)
	time.Sleep(5 * time.Second) // a node is barred 3 s after it has left
	c.loseDisksBut(former)
	c.wantNothingLost()
}

// addServer returns once the new server votes.
func (c *historyCluster) addServer() *local.Node {
	n, err := c.layout.AddServer()
	c.check(err)
	c.start(n)
	c.until("the server is added", func() bool {
		return c.client.Admin().AddMember(c.ctx, driftproof.Member{ID: n.ID, PeerAddr: n.Peer, DoorAddr: n.Door}) == nil
	})
	c.until("it leads", func() bool { return c.client.Admin().TransferLeadership(c.ctx, n.ID) == nil })
	return n
}

func TestAFormerNodeThatDoesNotKnowTheLeaderGivesItsCopy(t *testing.T) {
	c := unmergedSet(t)
	c.writeRun(10, "*-80e-*")
	former, founders := c.holders[0], c.layout.Servers
	c.stop(former)
	c.replaceDead(former)
	newer := c.addServer()
	c.loseFolders("runs", "bundles")
	c.startKnowing(former, founders)
	c.until("the newer server leads", func() bool { return c.client.Admin().TransferLeadership(c.ctx, newer.ID) == nil })
	c.wantNothingLost()
}

// removeDead has a server that is stopped removed.
func (c *historyCluster) removeDead(dead *local.Node) {
	c.holders = slices.DeleteFunc(slices.Clone(c.layout.Servers), func(n *local.Node) bool { return n == dead })
	c.until("the server is removed", func() bool { return c.client.Admin().RemoveMember(c.ctx, dead.ID) == nil })
}

// loseFiles deletes from each node the runs that match.
func (c *historyCluster) loseFiles(pattern string) {
	c.whileStopped(func(n *local.Node) {
		var err error
		for _, name := range c.files(n, pattern) {
			err = errors.Join(err, os.Remove(name))
		}
		c.check(err)
	})
}

func unmergedServers(t *testing.T) *historyCluster {
	c := startRoomyCluster(t)
	c.options.FanIn = 1000
	c.whileStopped(func(*local.Node) {})
	return c
}

func TestAFormerServerGivesItsCopy(t *testing.T) {
	c := unmergedServers(t)
	c.writeRun(10, "*-80e-*")
	former := c.holders[2]
	c.addServer()
	c.stop(former)
	c.removeDead(former)
	c.seal(4)
	c.loseFiles("*-80e-*")
	c.start(former)
	c.layout.Servers = c.holders // whose doors are read from
	c.wantNothingLost()
}

func TestALossIsRefusedWhileAFormerServersLogHasTheEvents(t *testing.T) {
	c := unmergedServers(t)
	former := c.holders[2]
	c.stop(c.holders[1]) // so that an append needs the other two
	c.check(c.write(10))
	c.start(c.holders[1])
	c.awaitHealth()
	c.stop(former)
	c.addServer()
	c.removeDead(former)
	c.writeRun(0, "*-80e-*")
	c.loseFiles("*-80e-*")
	c.start(former)
	c.until("the refusal names the log", func() bool {
		loss, err := c.acceptLoss()
		if err == nil {
			t.Fatalf("it gave up %+v", loss)
		}
		return strings.Contains(err.Error(), "its Raft log has appends")
	})
	c.stop(former)
	c.until("the loss is accepted without it", func() bool { _, err := c.acceptLoss(former.ID); return err == nil })
}
