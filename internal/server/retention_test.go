package server_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// startStorageIn starts nodes on folders that outlast them.
func (c *setsCluster) startStorageIn(dir string, ids ...uint64) {
	for _, id := range ids {
		node := server.Node{Cluster: c.layout.ID, Members: c.seeds, Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", id)}
		n, err := server.StartStorage(server.StorageConfig{Node: node, ID: id, PeerAddr: c.member(id).PeerAddr, Dir: fmt.Sprint(dir, "/", id), Storage: c.options})
		c.check(err)
		c.nodes[id] = n
	}
}

func TestAFailedSweepIsForgottenOnceThereAreNoRules(t *testing.T) {
	c, dir := startSetsCluster(t), t.TempDir()
	c.startStorageIn(dir, 11, 12, 13)
	c.addSet()
	c.until("set 1 has sealed runs", func() bool {
		c.check(c.write(100))
		sets, err := c.client.Admin().Sets(c.ctx)
		return err == nil && len(sets) > 1 && sets[1].Nodes[0].SealedEvents > 1000
	})
	c.healthy()

	c.stopStorage(11, 12, 13)
	c.startStorage(11)
	network := transport.New(transport.Config{Cluster: c.layout.ID, Self: c.seeds[0].GetId()})
	defer network.Close()
	empty := storage.Dial(network, clock.System{}, &pb.SetMember{Id: 11, PeerAddr: c.member(11).PeerAddr})
	defer empty.Close()
	c.until("a sweep fails on the empty node", func() bool {
		err := empty.Set(1).Expire(c.ctx, storage.At{Index: 2}, storage.Retention{Streams: 1,
			Limit: func(wire.ShardID) storage.Limit { return storage.Limit{Bytes: 1} }, First: func(wire.ShardID) wire.Seq { return 1 }})
		return err != nil && strings.Contains(err.Error(), "is missing")
	})
	c.startStorageIn(dir, 12, 13)
	c.healthy()
}
