package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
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

// hang makes one server's disk answer no read of a run: the first that is asked for one while it is armed.
type hang struct {
	armed  atomic.Bool
	victim atomic.Pointer[local.Node]
	over   chan struct{}
}

type hangingDisk struct {
	disk.FS
	*hang
	node *local.Node
}

type hangingRun struct {
	disk.File
	of hangingDisk
}

func (d hangingDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	if err == nil && path.Base(path.Dir(name)) == catalog.Dir {
		file = hangingRun{file, d}
	}
	return file, err
}

func (f hangingRun) ReadAt(b []byte, offset int64) (int, error) {
	if d := f.of; d.armed.Load() && (d.victim.CompareAndSwap(nil, d.node) || d.victim.Load() == d.node) {
		<-d.over
	}
	return f.File.ReadAt(b, offset)
}

// startWithHang has the first disk that reads a run hang, until the caller closes over.
func startWithHang(t *testing.T, cores int) (*historyCluster, *hang) {
	c, h := startHistoryCluster(t, nil), &hang{over: make(chan struct{})}
	c.limits.Cores = cores
	c.check(c.write(200))
	c.until("some events are in runs", func() bool { return c.sealedEvents() > 400 })
	c.diskOf = func(n *local.Node) disk.FS { return hangingDisk{disk.Dir(n.Dir), h, n} }
	c.whileStopped(func(*local.Node) {}) // which empties the caches
	c.awaitHealth()
	h.armed.Store(true)
	return c, h
}

func TestAVerificationEndsThoughAServersDiskHangs(t *testing.T) {
	c, h := startWithHang(t, 0)
	defer close(h.over)
	ctx, cancel := context.WithTimeout(c.ctx, 40*time.Second)
	defer cancel()
	if v, err := c.client.Admin().Verify(ctx); err != nil || !strings.Contains(fmt.Sprint(v.Problems), sets.DiskHangs) {
		t.Errorf("it gave %+v, %v", v, err)
	}
}

func TestAReadThatHangsOnOneServersDiskIsAnsweredByAnother(t *testing.T) {
	c, h := startWithHang(t, 0)
	defer close(h.over)
	c.readOnce(h)
}

func TestAReadThatHangsWithAServersOnlyTurnIsAnsweredByAnother(t *testing.T) {
	c, h := startWithHang(t, 2)
	defer close(h.over)
	c.readOnce(h)
}

// readOnce reads a stream at the first server's door. Unlike the Go client, it asks only once.
func (c *historyCluster) readOnce(h *hang) {
	resp, err := (&http.Client{Timeout: 30 * time.Second}).Post("http://"+c.layout.Servers[0].Door+"/driftproof.v1.Driftproof/Read", "application/json",
		strings.NewReader(`{"shard": "`+streamName(0)+`"}`))
	c.check(err)
	defer resp.Body.Close()
	var page struct{ Events []json.RawMessage }
	if err := json.NewDecoder(resp.Body).Decode(&page); err != nil || len(page.Events) != 200 || h.victim.Load() == nil {
		c.t.Errorf("the read gave %s and %d events (%v), and hung: %v", resp.Status, len(page.Events), err, h.victim.Load() != nil)
	}
}

func TestAListingOfLossesBlamesNoNodeForTheEndOfItsLeadersTerm(t *testing.T) {
	c, h := startHistoryCluster(t, nil), &hang{over: make(chan struct{})}
	release := sync.OnceFunc(func() { close(h.over) })
	defer release()
	c.useStorageNodes()
	c.check(c.write(20))
	c.check(c.client.Admin().Erase(c.ctx)) // which seals
	c.diskOf = func(n *local.Node) disk.FS { return hangingDisk{disk.Dir(n.Dir), h, n} }
	c.restartHolders(func() {})
	c.diskOf = nil
	c.awaitHealth()
	leader, followers := c.layout.Servers[0], c.layout.Servers[1:]
	c.until("it leads", func() bool { return c.client.Admin().TransferLeadership(c.ctx, leader.ID) == nil })
	admin, listed := c.dial(driftproof.Config{Addrs: []string{leader.Door}, NoDiscovery: true}).Admin(), make(chan error, 1)
	h.armed.Store(true)
	go func() {
		_, err := admin.FindLoss(c.ctx)
		listed <- err
	}()
	c.until("the search has begun", func() bool { return h.victim.Load() != nil })
	for _, n := range followers {
		c.stop(n)
	}
	c.until("it no longer leads", func() bool {
		status, err := admin.Status(c.ctx)
		return err == nil && status.Leader == 0
	})
	release()
	for _, n := range followers {
		c.start(n)
	}
	// The next leader may rightly refuse for a server that has only just started. The storage nodes have run all along.
	if err := <-listed; err != nil && !strings.Contains(err.Error(), "of set 0 did not") {
		t.Fatal(err)
	}
}
