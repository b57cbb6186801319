package server_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
)

func TestADamagedBlockOfAnObjectCostsOnlyItsOwnStreams(t *testing.T) {
	loseOneStream(t, func(object []byte) []byte {
		object[len(object)-20<<10] ^= 1
		return object
	})
}

// Its index and its footer are gone too, but each node has those.
func TestAnObjectThatIsCutShortCostsOnlyTheStreamsAtItsEnd(t *testing.T) {
	loseOneStream(t, func(object []byte) []byte { return object[:len(object)-20<<10] })
}

// readOrNot runs a test twice, since a node treats damage that a reader has met apart from that which only a survey finds.
func readOrNot(t *testing.T, test func(t *testing.T, read bool)) {
	t.Parallel()
	t.Run("read", func(t *testing.T) { test(t, true) })
	t.Run("unread", func(t *testing.T) { test(t, false) })
}

// meetDamage reads the stream "harmed" until that fails.
func (c *historyCluster) meetDamage(from driftproof.Seq) {
	reading, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	for _, err := range c.client.Read(reading, "harmed", driftproof.ReadOptions{From: from}) {
		if err != nil {
			return
		}
	}
	c.t.Fatal("a read passed the damage")
}

// loseOneStream requires that damage near the end of an object costs the last stream, and no other.
func loseOneStream(t *testing.T, damage func(object []byte) []byte) {
	readOrNot(t, func(t *testing.T, read bool) { loseLastStream(t, damage, read) })
}

func loseLastStream(t *testing.T, damage func(object []byte) []byte, read bool) {
	dir := t.TempDir()
	bucket, err := archive.OpenBucket(dir, "test")
	if err != nil {
		t.Fatal(err)
	}
	c := startHistoryCluster(t, bucket)
	harmed, err := c.client.Acquire(c.ctx, "harmed") // whose id is the highest, so its events end the run's blocks
	c.check(err)
	c.check(c.write(10))
	noise := make([]byte, 40<<10)
	_, _ = rand.Read(noise)
	_, err = harmed.Append(nil, noise, noise)
	c.check(err)
	c.until("the first run is archived", func() bool {
		c.check(c.write(10))
		return !slices.ContainsFunc(c.holders, func(n *local.Node) bool { return len(c.files(n, "000000000001-*.index")) == 0 })
	})
	for _, n := range c.holders {
		c.stop(n)
	}
	objects, err := filepath.Glob(filepath.Join(dir, "*", "000000000001-*.run"))
	c.check(err)
	object, err := os.ReadFile(objects[0])
	c.check(err)
	c.check(os.WriteFile(objects[0], damage(object), 0o600))
	for _, n := range c.holders {
		c.start(n)
	}
	c.until("the loss is accepted", func() bool {
		if read {
			c.meetDamage(1)
		}
		loss, err := c.acceptLoss()
		if err == nil && loss.Streams != 1 {
			t.Fatalf("the loss is %+v", loss)
		}
		return err == nil
	})
	c.until("the cluster is healthy", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && status.Health == driftproof.Healthy
	})
	var kept [][]byte
	for e, err := range c.client.Read(c.ctx, "harmed", driftproof.ReadOptions{}) {
		if gap, ok := errors.AsType[*driftproof.TrimmedError](err); !ok || gap.First != 3 {
			c.check(err)
			kept = append(kept, e.Data)
		}
	}
	if len(kept) != 1 || !slices.Equal(kept[0], noise) {
		t.Errorf("the stream has %d events, and not the one before the damage", len(kept))
	}
	_, err = c.client.Admin().Trim(c.ctx, "harmed", 3) // or else a feed stops at the gap
	if c.check(err); c.first(0) != 1 {
		t.Errorf("a sound stream starts at %d", c.first(0))
	}
	c.readBack()
}
