package server_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/sets"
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
	port, claim, err := local.ReservePorts(7)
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

func TestASetIsRemovedIntoAnotherAndFollowsIt(t *testing.T) {
	c := startSetsCluster(t)
	admin := c.client.Admin()
	heldBy := func(want int, nodes ...uint64) {
		t.Helper()
		c.healthy()
		all, err := admin.Sets(c.ctx)
		c.check(err)
		var got []uint64
		for _, n := range all[1].Nodes {
			if got = append(got, n.ID); n.SealedEvents == 0 {
				t.Errorf("node %d has no events of set 1", n.ID)
			}
		}
		if all[1].State != driftproof.SetRemoved || all[1].HeldBy != want || !slices.Equal(got, nodes) {
			t.Fatalf("set 1 is %+v", all[1])
		}
		c.check(c.write(20))
		c.readBack()
	}
	refused := func(err error) {
		t.Helper()
		if !errors.Is(err, driftproof.ErrInvalid) {
			t.Fatalf("got %v, not a refusal", err)
		}
	}
	c.startStorage(11, 12, 13, 14, 15, 16)
	c.addSet()
	_, err := admin.AddSet(c.ctx, c.member(14), c.member(15), c.member(16))
	c.check(errors.Join(err, c.write(400), admin.DrainSet(c.ctx, 1)))
	refused(admin.RemoveSetInto(c.ctx, 1, 1))
	refused(admin.RemoveSetInto(c.ctx, 1, 3))

	// While one of the new nodes is down, the removal cannot end.
	c.stopStorage(16)
	c.check(errors.Join(admin.RemoveSetInto(c.ctx, 1, 2), admin.CancelSetChange(c.ctx, 1), admin.RemoveSetInto(c.ctx, 1, 2), admin.DrainSet(c.ctx, 2)))
	refused(admin.RemoveSetInto(c.ctx, 2, 1))
	refused(admin.RemoveSet(c.ctx, 2))
	c.check(admin.ResumeSet(c.ctx, 2))
	c.startStorage(16)
	c.healthy()
	c.stopStorage(11, 12, 13)
	c.check(admin.RemoveSet(c.ctx, 1))
	heldBy(2, 14, 15, 16)
	refused(admin.CancelSetChange(c.ctx, 1))
	refused(admin.ResumeSet(c.ctx, 1))

	c.stopStorage(14)
	c.startStorage(17)
	if set, err := admin.ReplaceStorageNode(c.ctx, 14, c.member(17)); set != 2 || err != nil {
		t.Fatalf("the replacement is in set %d: %v", set, err)
	}
	heldBy(2, 15, 16, 17)

	c.check(errors.Join(admin.DrainSet(c.ctx, 2), admin.RemoveSet(c.ctx, 2)))
	c.healthy()
	c.stopStorage(15, 16, 17)
	heldBy(0, 1, 2, 3)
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
