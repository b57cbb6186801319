package server_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/wire"
)

// setsCluster adds storage nodes, whose ids count from firstStorageID.
type setsCluster struct {
	*historyCluster
	seeds []*pb.Member
	port  int
	nodes map[uint64]*server.Storage
}

const firstStorageID = 11

func startSetsCluster(t *testing.T) *setsCluster {
	c := &setsCluster{historyCluster: startHistoryCluster(t, nil), nodes: map[uint64]*server.Storage{}}
	port, claim, err := local.ReservePorts(4)
	c.check(err)
	c.port = port
	for _, s := range c.layout.Servers {
		c.seeds = append(c.seeds, s.Member())
	}
	t.Cleanup(func() {
		for _, n := range c.nodes {
			c.check(n.Stop())
		}
		c.check(claim.Close())
	})
	return c
}

func (c *setsCluster) member(id uint64) driftproof.StorageNode {
	return driftproof.StorageNode{ID: id, PeerAddr: fmt.Sprintf("127.0.0.1:%d", c.port+int(id-firstStorageID))}
}

// startStorage starts a node with an empty disk.
func (c *setsCluster) startStorage(ids ...uint64) {
	for _, id := range ids {
		node := server.Node{Cluster: c.layout.ID, Members: c.seeds, Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", id)}
		n, err := server.StartStorage(server.StorageConfig{Node: node, ID: id, PeerAddr: c.member(id).PeerAddr, Dir: c.t.TempDir(), Storage: c.options})
		c.check(err)
		c.nodes[id] = n
	}
}

func (c *setsCluster) stopStorage(ids ...uint64) {
	for _, id := range ids {
		c.check(c.nodes[id].Stop())
		delete(c.nodes, id)
	}
}

func (c *setsCluster) addSet() {
	c.t.Helper()
	_, err := c.client.Admin().AddSet(c.ctx, c.member(11), c.member(12), c.member(13))
	c.check(err)
}

func (c *setsCluster) reasons() []string {
	status, err := c.client.Admin().Status(c.ctx)
	c.check(err)
	return status.Reasons
}

func (c *setsCluster) healthy() {
	c.t.Helper()
	c.until("the cluster is healthy", func() bool { return len(c.reasons()) == 0 })
}

func TestSetsAreAddedChangedAndRemovedUnderLoad(t *testing.T) {
	c := startSetsCluster(t)
	var stop atomic.Bool
	var rounds atomic.Int64
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop.Store(true)
	writer.Go(func() {
		for ; !stop.Load(); rounds.Add(1) {
			if err := c.write(20); err != nil {
				t.Error(err)
				return
			}
		}
	})
	busy := func() {
		t.Helper()
		goal := rounds.Load() + 5
		c.until("more is written", func() bool { return rounds.Load() >= goal })
	}
	busy()
	c.startStorage(11, 12, 13)
	c.addSet()
	c.healthy()
	busy()
	c.wantAgreement()

	c.stopStorage(11)
	busy()
	c.startStorage(14)
	_, err := c.client.Admin().ReplaceStorageNode(c.ctx, 11, c.member(14))
	c.check(err)
	c.healthy()
	c.stopStorage(12)
	busy()
	c.startStorage(12)
	c.healthy()
	c.wantAgreement()

	c.check(c.client.Admin().DrainSet(c.ctx, 1))
	busy()
	c.check(c.client.Admin().RemoveSet(c.ctx, 1))
	c.healthy()
	c.stopStorage(12, 13, 14)
	busy()
	stop.Store(true)
	writer.Wait()
	c.readBack()
	c.wantAgreement()
}

func TestASetWithoutAMajorityStopsOnlyItsOwnShards(t *testing.T) {
	c := startSetsCluster(t)
	c.check(c.write(30))
	c.startStorage(11, 12, 13)
	c.addSet()
	c.check(c.write(30))
	c.healthy()
	c.readBack()

	c.stopStorage(11, 12)
	var stored atomic.Int64
	var inSet0 int64
	for _, owner := range sets.Balance(nil, []wire.SetID{0, 1})[:historyStreams] { // the streams' ids are their slots
		inSet0 += int64(1 - owner)
	}
	var writers sync.WaitGroup
	defer writers.Wait()
	for _, l := range c.leases {
		writers.Go(func() {
			for range 20 {
				if _, err := l.Append(nil, scan(l.Shard(), l.Next())); err != nil {
					t.Error(err)
				}
				stored.Add(1)
			}
		})
	}
	c.until("set 0's shards are written", func() bool { return stored.Load() >= 20*inSet0 })
	c.until("status names the set", func() bool {
		return slices.ContainsFunc(c.reasons(), func(r string) bool { return strings.HasPrefix(r, "set 1: it has no majority") })
	})
	if n := stored.Load(); n != 20*inSet0 || slices.ContainsFunc(c.leases, func(l *driftproof.Lease) bool { return l.Err() != nil }) {
		t.Errorf("%d appends were confirmed, or a lease was lost", n)
	}
	c.startStorage(11, 12)
	writers.Wait()
	c.healthy()
	c.readBack()
	c.wantAgreement()
}
