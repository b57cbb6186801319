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
	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/local"
)

// damageUnsealed damages some servers' copies of a new event, and returns it.
func (c *historyCluster) damageUnsealed(shard string, servers []*local.Node) (event []byte) {
	event = c.coverUnsealed(shard)
	c.damageLogs(event, servers)
	return event
}

// coverUnsealed appends an event to a stream of its own, and waits until every snapshot covers it. Its only copies are then in the logs.
func (c *historyCluster) coverUnsealed(shard string) (event []byte) {
	c.limits.SnapshotBytes, c.limits.WindowBytes = 1, 1<<20
	for _, n := range c.layout.Servers {
		c.stop(n)
	}
	for _, n := range c.layout.Servers {
		c.start(n)
	}
	lease, err := c.client.Acquire(c.ctx, shard)
	c.check(err)
	event = make([]byte, 16<<10)
	_, _ = rand.Read(event) // so that the log has it uncompressed
	_, err = lease.Append(nil, event)
	c.check(errors.Join(err, lease.Release(c.ctx)))
	_, err = c.client.Acquire(c.ctx, "new-to-the-snapshots")
	c.check(err)
	for _, n := range c.layout.Servers {
		c.until("a snapshot covers the event", func() bool {
			return len(c.filesWith(filepath.Join(n.Dir, wal.SnapshotDir, "*.snap"), []byte("new-to-the-snapshots"))) > 0
		})
	}
	return event
}

// damageLogs damages an event in the logs of some servers, while all are down.
func (c *historyCluster) damageLogs(event []byte, servers []*local.Node) {
	c.check(c.client.Close())
	for _, n := range c.layout.Servers {
		c.stop(n)
	}
	for _, n := range servers {
		part := event[len(event)/2:][:16]
		files := c.filesWith(filepath.Join(n.Dir, "log", "*.seg"), part)
		if len(files) == 0 { // it lies across two sectors
			part = event[len(event)/2+64:][:16]
			files = c.filesWith(filepath.Join(n.Dir, "log", "*.seg"), part)
		}
		if len(files) != 1 {
			c.t.Fatalf("the log of %s has the event in %v", n.Name, files)
		}
		data, err := os.ReadFile(files[0])
		c.check(errors.Join(err, os.WriteFile(files[0], bytes.ReplaceAll(data, part, make([]byte, len(part))), 0o600)))
	}
	for _, n := range c.layout.Servers {
		c.start(n)
	}
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs()})
}

func (c *historyCluster) filesWith(pattern string, part []byte) []string {
	names, err := filepath.Glob(pattern)
	c.check(err)
	return slices.DeleteFunc(names, func(name string) bool {
		data, _ := os.ReadFile(name) // a running server may have replaced it
		return !bytes.Contains(data, part)
	})
}

func (c *historyCluster) awaitHealth() {
	c.until("the cluster is healthy", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && status.Health == driftproof.Healthy
	})
}

func TestAnUnsealedEventSurvivesDamageToAllLogsButOne(t *testing.T) {
	c := startHistoryCluster(t, nil)
	event := c.damageUnsealed("rare", c.layout.Servers[:2])
	c.awaitHealth()
	c.stop(c.layout.Servers[2])
	c.wantOnly("rare", event)
}

func (c *historyCluster) wantOnly(shard string, event []byte) {
	var got [][]byte
	for e, err := range c.client.Read(c.ctx, shard, driftproof.ReadOptions{}) {
		c.check(err)
		got = append(got, e.Data)
	}
	if len(got) != 1 || !bytes.Equal(got[0], event) {
		c.t.Errorf("the repaired servers give %d events, or other bytes", len(got))
	}
}

func TestAnUnsealedEventThatEveryLogHasLostCanBeGivenUp(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.damageUnsealed("rare", c.layout.Servers)
	c.until("the loss is accepted", func() bool {
		_, err := c.acceptLoss()
		return err == nil
	})
	if info, err := c.client.Describe(c.ctx, "rare"); err != nil || info.First != 2 {
		t.Fatalf("the stream is %+v: %v", info, err)
	}
	c.awaitHealth()
}

func TestADamagedEntryThatNoOtherLogHasIsSealedAway(t *testing.T) {
	c := startHistoryCluster(t, nil)
	event := c.coverUnsealed("rare")
	for _, n := range c.layout.Servers[1:] {
		c.stop(n)
		c.check(os.RemoveAll(n.Dir))
		c.start(n)
		c.awaitHealth()
	}
	c.damageLogs(event, c.layout.Servers[:1])
	c.awaitHealth()
	c.wantOnly("rare", event)
}
