package server_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/authority/replica"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// historyCluster is three servers whose runs are so small that a test can fill and merge many.
type historyCluster struct {
	t       *testing.T
	ctx     context.Context
	layout  *local.Cluster
	options storage.Options
	limits  replica.Limits
	clock   *steppedClock
	running map[*local.Node]interface{ Stop() error }
	// diskOf, if set, gives a node its files.
	diskOf func(*local.Node) disk.FS
	// holders are the nodes that take the events, and setDir is where in their folders they keep them.
	holders []*local.Node
	setDir  string
	client  *driftproof.Client
	leases  []*driftproof.Lease
	// listed is what findLoss has last given, and listedIn the term in which it asked.
	listed   driftproof.Loss
	listedIn uint64
}

// steppedClock is the system's, with a wall clock that can be put forward.
type steppedClock struct {
	clock.System
	ahead atomic.Int64
}

func (c *steppedClock) Wall() time.Time { return c.System.Wall().Add(time.Duration(c.ahead.Load())) }

const historyStreams = 8

func streamName(i int) string { return fmt.Sprintf("%c/%d", "ab"[i%2], i) }

func scan(shard string, seq driftproof.Seq) []byte {
	return fmt.Appendf(nil, "%-40s%060x", shard, uint64(seq)*0x9E3779B97F4A7C15)
}

func startHistoryCluster(t *testing.T, bucket archive.Bucket) *historyCluster {
	return startWithWindows(t, bucket, 32<<10)
}

// startRoomyCluster has windows that 20 events of each stream cannot fill, in however many bundles they come.
func startRoomyCluster(t *testing.T) *historyCluster { return startWithWindows(t, nil, 64<<10) }

func startWithWindows(t *testing.T, bucket archive.Bucket, windowBytes int) *historyCluster {
	return startSecureOrNot(t, bucket, windowBytes, false)
}

func startSecureOrNot(t *testing.T, bucket archive.Bucket, windowBytes int, secure bool) *historyCluster {
	t.Parallel()
	c := &historyCluster{t: t, options: storage.Options{FanIn: 3, Bucket: bucket, ScrubPause: time.Hour},
		limits: replica.Limits{WindowBytes: windowBytes}, clock: new(steppedClock), running: map[*local.Node]interface{ Stop() error }{}}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(context.Background(), 2*time.Minute)
	var err error
	c.layout, err = local.Open(local.Config{Dir: t.TempDir(), Servers: 3, Secure: secure})
	c.check(err)
	t.Cleanup(func() {
		cancel()
		for n := range c.running {
			c.stop(n)
		}
		c.check(c.layout.Close())
	})
	for _, n := range c.layout.Servers {
		c.start(n)
	}
	c.holders = c.layout.Servers
	c.client = c.dial(driftproof.Config{Addrs: c.layout.Addrs(), Lease: time.Minute})
	for i := range historyStreams {
		lease, err := c.client.Acquire(c.ctx, streamName(i))
		c.check(err)
		c.leases = append(c.leases, lease)
	}
	return c
}

func (c *historyCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *historyCluster) until(what string, reached func() bool) {
	c.t.Helper()
	for ; !reached(); time.Sleep(20 * time.Millisecond) {
		if c.ctx.Err() != nil {
			c.logState()
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// logState shows where a cluster is stuck.
func (c *historyCluster) logState() {
	if c.client == nil || c.layout == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	status, err := c.client.Admin().Status(ctx)
	c.t.Logf("the cluster is %v (%v): %q", status.Health, err, status.Reasons)
	for _, n := range c.holders {
		names, _ := fs.Glob(os.DirFS(filepath.Join(n.Dir, c.setDir, "runs")), "*")
		c.t.Logf("%s has %v", n.Name, names)
	}
}

func (c *historyCluster) start(n *local.Node) { c.startKnowing(n, c.layout.Servers) }

// startKnowing takes the servers that the node's config names.
func (c *historyCluster) startKnowing(n *local.Node, servers []*local.Node) {
	node := server.Node{Cluster: c.layout.ID, Clock: c.clock, Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", n.Name)}
	for _, s := range servers {
		node.Members = append(node.Members, s.Member())
	}
	if ca := c.layout.CAFile; ca != "" {
		var err error
		node.TLS, err = security.Load(security.FilesIn(filepath.Join(filepath.Dir(ca), n.Name)), security.Identity{Cluster: c.layout.ID, Server: n.ID}, c.clock)
		c.check(err)
	}
	var files disk.FS
	if c.diskOf != nil {
		files = c.diskOf(n)
	}
	if n.ID >= local.FirstStorageID {
		s, err := server.StartStorage(server.StorageConfig{Node: node, ID: n.ID, PeerAddr: n.Peer, Dir: n.Dir, Storage: c.options, FS: files})
		c.check(err)
		c.running[n] = s
		return
	}
	s, err := server.Start(server.Config{Node: node, ID: n.ID, Dir: n.Dir, WitnessDir: n.WitnessDir, Storage: c.options, Limits: c.limits, FS: files})
	c.check(err)
	c.running[n] = s
}

// useStorageNodes has a set of three storage nodes take all later events.
func (c *historyCluster) useStorageNodes() {
	var members []driftproof.StorageNode
	for range 3 {
		n, err := c.layout.AddStorage()
		c.check(err)
		c.start(n)
		members = append(members, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	_, err := c.client.Admin().AddSet(c.ctx, members...)
	c.check(errors.Join(err, c.client.Admin().DrainSet(c.ctx, 0)))
	c.holders, c.setDir = c.layout.Storage, "sets/1"
}

func (c *historyCluster) stop(n *local.Node) {
	c.check(c.running[n].Stop())
	delete(c.running, n)
}

func (c *historyCluster) dial(config driftproof.Config) *driftproof.Client {
	if c.layout != nil && c.layout.CAFile != "" {
		config.CAFile, config.Key = c.layout.CAFile, c.layout.Key
	}
	client, err := driftproof.Dial(c.ctx, config)
	c.check(err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// write appends so many events to each stream. It may be called from any one goroutine.
func (c *historyCluster) write(events int) error {
	failures := make([]error, len(c.leases))
	var writers sync.WaitGroup
	for i, l := range c.leases {
		writers.Go(func() {
			for sent := 0; sent < events && failures[i] == nil; sent += 10 {
				var batch [][]byte
				for k := range driftproof.Seq(10) {
					batch = append(batch, scan(l.Shard(), l.Next()+k))
				}
				_, failures[i] = l.Append(nil, batch...)
			}
		})
	}
	writers.Wait()
	return errors.Join(failures...)
}

func (c *historyCluster) first(i int) driftproof.Seq {
	info, err := c.client.Describe(c.ctx, streamName(i))
	c.check(err)
	return info.First
}

// files lists those of a server's runs that match.
func (c *historyCluster) files(n *local.Node, pattern string) (names []string) {
	names, err := filepath.Glob(filepath.Join(n.Dir, c.setDir, "runs", pattern))
	c.check(err)
	return names
}

// readBack checks each server's own copy of every stream, by reads and by the feed.
func (c *historyCluster) readBack() {
	c.t.Helper()
	for _, n := range c.layout.Servers {
		client := c.dial(driftproof.Config{Addrs: []string{n.Door}, NoDiscovery: true, LocalReads: true})
		read, fed := map[string]driftproof.Seq{}, map[string]driftproof.Seq{}
		take := func(next map[string]driftproof.Seq, e driftproof.Event) {
			if e.Seq != next[e.Shard] || string(e.Data) != string(scan(e.Shard, e.Seq)) {
				c.t.Fatalf("%s gave %+v where event %d was due", n.Name, e, next[e.Shard])
			}
			next[e.Shard]++
		}
		for i, l := range c.leases {
			read[l.Shard()] = c.first(i)
			fed[l.Shard()] = read[l.Shard()]
			for e, err := range client.Read(c.ctx, l.Shard(), driftproof.ReadOptions{}) {
				c.check(err)
				take(read, e)
			}
		}
		for page, err := range client.Feed(c.ctx, driftproof.FeedOptions{}) {
			c.check(err)
			for _, e := range page.Events {
				take(fed, e)
			}
		}
		for _, l := range c.leases {
			if read[l.Shard()] != l.Next() || fed[l.Shard()] != l.Next() {
				c.t.Fatalf("%s ends %s at %d and its feed at %d, not at %d", n.Name, l.Shard(), read[l.Shard()], fed[l.Shard()], l.Next())
			}
		}
	}
}

func (c *historyCluster) verify() driftproof.Verification {
	for {
		v, err := c.client.Admin().Verify(c.ctx)
		if c.check(err); len(v.Servers) > 0 || !strings.Contains(fmt.Sprint(v.Problems), "still taking over") {
			return v
		}
	}
}

func (c *historyCluster) wantAgreement() {
	c.t.Helper()
	if v := c.verify(); len(v.Problems) > 0 || len(v.Servers) != 3 {
		c.t.Fatalf("verifying gave %+v", v)
	}
}

func (c *historyCluster) sealedEvents() (most uint64) {
	status, err := c.client.Admin().Status(c.ctx)
	c.check(err)
	for _, m := range status.Members {
		most = max(most, m.SealedEvents)
	}
	for _, set := range status.Sets {
		for _, n := range set.Nodes {
			most = max(most, n.SealedEvents)
		}
	}
	return most
}

func TestRetentionBySizeAndByServiceTime(t *testing.T) {
	c := startHistoryCluster(t, nil)
	admin := c.client.Admin()
	c.check(c.write(10))
	var saved []byte
	for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{}) {
		c.check(err)
		saved = page.Position
	}
	c.check(c.write(690))

	// The sweep that applies the second rule has seen the first, a year later by the wall clock.
	c.check(admin.PutRetention(c.ctx, driftproof.Retention{IsPrefix: true, MaxAge: time.Hour}))
	c.clock.ahead.Store(int64(365 * 24 * time.Hour))
	c.check(c.write(10))
	c.check(admin.PutRetention(c.ctx, driftproof.Retention{Name: "a/", IsPrefix: true, MaxBytes: 50 * 100}))
	for i := 0; i < historyStreams; i += 2 {
		c.until("a stream is down to its size", func() bool { return c.first(i) == 661 })
	}
	if first := c.first(1); first != 1 {
		t.Fatalf("a step of the wall clock deleted the events below %d", first)
	}
	c.readBack()
	c.wantAgreement()

	for _, skip := range []bool{false, true} {
		var failure error
		missed := map[string]driftproof.Seq{}
		for page, err := range c.client.Feed(c.ctx, driftproof.FeedOptions{Position: saved, SkipTrimmed: skip}) {
			for _, m := range page.Missed {
				missed[m.Shard] = m.Before
			}
			failure = err
		}
		if _, trimmed := errors.AsType[*driftproof.TrimmedError](failure); trimmed == skip || skip && (len(missed) != 4 || missed["a/0"] != 661) {
			t.Errorf("resuming a feed behind the trims, skipping: %v, gave %v and missed %v", skip, failure, missed)
		}
	}

	c.check(admin.PutRetention(c.ctx, driftproof.Retention{IsPrefix: true, MaxAge: time.Second}))
	c.until("a stream has aged away", func() bool { return c.first(1) == 711 })
	c.check(admin.PutRetention(c.ctx, driftproof.Retention{Name: "a/", IsPrefix: true}))
	c.until("every server has freed the space", func() bool { return c.sealedEvents() == 0 })
	c.check(admin.PutRetention(c.ctx, driftproof.Retention{IsPrefix: true}))
	c.check(c.write(100))
	c.readBack()
	c.wantAgreement()
}

func TestArchivingGoesOnThroughRestartsAndAWipe(t *testing.T) {
	bucket, err := archive.OpenBucket(t.TempDir(), "test")
	if err != nil {
		t.Fatal(err)
	}
	c := startHistoryCluster(t, bucket)
	var stop atomic.Bool
	written := make(chan error, 1)
	go func() {
		var err error
		for ; err == nil && !stop.Load(); time.Sleep(50 * time.Millisecond) {
			err = c.write(30)
		}
		written <- err
	}()
	for i, n := range c.layout.Servers {
		before := len(c.files(n, "*.index"))
		c.until("one more run is archived", func() bool { return len(c.files(n, "*.index")) > before })
		if c.stop(n); i == 2 {
			c.check(os.RemoveAll(n.Dir))
		}
		c.start(n)
	}
	stop.Store(true)
	c.check(<-written)
	for _, n := range c.layout.Servers {
		c.until("no old run is left on a server", func() bool { return len(c.files(n, "*.index")) > 0 && len(c.files(n, "*-L2-*.run")) == 0 })
	}
	c.readBack()
	c.wantAgreement()

	for _, l := range c.leases {
		_, err := c.client.Admin().Trim(c.ctx, l.Shard(), l.Next())
		c.check(err)
	}
	c.until("the trimmed events have left object storage", func() bool {
		names, err := bucket.List(c.ctx)
		for _, name := range names {
			if !strings.Contains(name, "-0e-") && !strings.HasPrefix(name, "claim.") {
				return false
			}
		}
		return err == nil
	})
	c.check(c.write(100))
	c.readBack()
}

func TestVerifyFindsADamagedRunAndItsServerRepairsIt(t *testing.T) {
	c := startHistoryCluster(t, nil)
	c.check(c.write(400))
	n := c.layout.Servers[1]
	c.until("a run is fully merged", func() bool { return len(c.files(n, "*-L2-*.run")) > 0 })
	if v := c.verify(); len(v.Problems) > 0 || v.Events != 400*historyStreams {
		t.Fatalf("verifying gave %+v", v)
	}
	f, err := os.OpenFile(c.files(n, "*-L2-*.run")[0], os.O_WRONLY, 0)
	c.check(err)
	_, err = f.WriteAt([]byte("damage"), 100)
	c.check(errors.Join(err, f.Close()))
	if v := c.verify(); len(v.Problems) != 1 || !strings.Contains(v.Problems[0], "server 2") || !strings.Contains(v.Problems[0], "checksum") {
		t.Fatalf("verifying gave %+v", v)
	}
	c.readBack()
	c.wantAgreement()
}
