package server_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/server"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/remains"
	"github.com/driftproof/driftproof/internal/version"
)

// oldCluster is one of the clusters in testdata, on disks in memory.
type oldCluster struct {
	historyCluster
	kept fs.FS
	// Its manifest.
	Cluster, Admin, Reader, Revoked string
	Peers, Doors, StoragePeers      []string
	FanIn                           int
	Position                        []byte
	SharePositions                  [][]byte
	Streams                         map[string]*oldStream

	random           *rand.Rand
	sockets          movedPorts
	disks, witnesses []*disk.Mem
	bucket           *disk.Mem
	servers          []server.Running
	program          version.Program
	// newRecords gives each server an empty record at its start, in place of none.
	newRecords bool
}

type oldStream struct {
	// Next is its next number at the end, InBackup that in the backup, and Fed that at the feed's position.
	First, Next, InBackup, Fed driftproof.Seq
	Token                      driftproof.Token
}

// movedPorts puts free ports in place of those that the log has for the members.
type movedPorts struct {
	socket.TCP
	to map[string]*net.TCPAddr
}

func (m movedPorts) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	return m.TCP.DialContext(ctx, network, m.to[addr].String())
}

func (m movedPorts) Listen(addr *net.TCPAddr) (net.Listener, error) {
	return m.TCP.Listen(m.to[addr.String()])
}

func openOldCluster(t *testing.T, seed uint64) *oldCluster {
	return openKeptCluster(t, "testdata/v1/cluster.zip", seed)
}

func openKeptCluster(t *testing.T, file string, seed uint64) *oldCluster {
	c := &oldCluster{historyCluster: historyCluster{t: t}, FanIn: 3, random: rand.New(rand.NewPCG(seed, 1))}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(context.Background(), 2*time.Minute)
	packed, err := zip.OpenReader(file)
	c.check(err)
	c.kept = packed
	c.check(json.Unmarshal(c.read("manifest.json"), c))
	port, claim, err := local.ReservePorts(9)
	c.check(err)
	t.Cleanup(func() {
		c.stopAll()
		cancel()
		c.check(errors.Join(claim.Close(), packed.Close()))
	})
	c.sockets.to = map[string]*net.TCPAddr{}
	for i, addr := range slices.Concat(c.Doors, c.Peers, c.StoragePeers) {
		c.sockets.to[addr] = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port + i}
	}
	for i := range c.Doors {
		c.disks, c.witnesses = append(c.disks, c.load(fmt.Sprint("server-", i+1))), append(c.witnesses, c.load(fmt.Sprint("witness-", i+1)))
	}
	for i := range c.StoragePeers {
		c.disks = append(c.disks, c.load(fmt.Sprint("storage-", local.FirstStorageID+i)))
	}
	if c.has("archive") {
		c.bucket = c.load("archive")
	}
	return c
}

func (c *oldCluster) has(name string) bool {
	_, err := fs.Stat(c.kept, name)
	return err == nil
}

func (c *oldCluster) read(name string) []byte {
	data, err := fs.ReadFile(c.kept, name)
	c.check(err)
	return data
}

func (c *oldCluster) newDisk() *disk.Mem {
	return disk.NewMem(rand.New(rand.NewPCG(c.random.Uint64(), 0)))
}

func (c *oldCluster) load(dir string) *disk.Mem {
	mem := c.newDisk()
	c.check(fs.WalkDir(c.kept, dir, func(name string, entry fs.DirEntry, err error) error {
		inside := path.Clean("./" + strings.TrimPrefix(name, dir))
		if err != nil || entry.IsDir() {
			return errors.Join(err, mem.MkdirAll(inside))
		}
		return disk.Replace(mem, inside, func(w io.Writer) error {
			_, err := w.Write(c.read(name))
			return err
		})
	}))
	return mem
}

func (c *oldCluster) members() (members []*pb.Member) {
	for i := range c.Doors {
		members = append(members, &pb.Member{Id: uint64(i + 1), PeerAddr: c.Peers[i], DoorAddr: c.Doors[i]})
	}
	return members
}

func (c *oldCluster) startAll() (failure error) {
	node := server.Node{Cluster: c.Cluster, Members: c.members(), Sockets: c.sockets}
	options := storage.Options{FanIn: c.FanIn}
	if c.bucket != nil {
		options.Bucket = archive.Folder{FS: c.bucket, Dir: c.Cluster}
		// From version 5 on, the state has the address at which the archive lay when the data was made.
		options.OpenBucket = func(string, uint32) (archive.Bucket, error) { return options.Bucket, nil }
	}
	for i, mem := range c.disks {
		var s server.Running
		var err error
		node.Program = c.program
		node.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", i+1)
		if j := i - len(c.Doors); j < 0 {
			config := server.Config{Node: node, ID: uint64(i + 1), FS: mem, Witness: c.witnesses[i], Storage: options}
			if c.newRecords {
				config.Record = c.newDisk()
			}
			s, err = server.Start(config)
		} else {
			s, err = server.StartStorage(server.StorageConfig{Node: node, ID: uint64(local.FirstStorageID + j), PeerAddr: c.StoragePeers[j], FS: mem, Storage: options})
		}
		if failure = errors.Join(failure, err); err == nil {
			c.servers = append(c.servers, s)
		}
	}
	return failure
}

func (c *oldCluster) stopAll() {
	var stopping sync.WaitGroup
	for _, s := range c.servers {
		stopping.Go(func() { _ = s.Stop() }) // its disk may have stopped
	}
	stopping.Wait()
	c.servers = nil
}

// halt ends the nodes with no further change to their disks.
func (c *oldCluster) halt() {
	for _, mem := range c.disks {
		mem.StopAfter(0)
	}
	c.stopAll()
}

// revive makes the disks work again, as after a power cut or else a kill.
func (c *oldCluster) revive(powerCut bool) {
	for _, mem := range c.disks {
		if powerCut {
			mem.Crash()
		} else {
			mem.Restart()
		}
	}
	for i := 0; i < len(c.witnesses) && powerCut; i++ {
		c.witnesses[i] = c.newDisk()
	}
}

func (c *oldCluster) door(i int, key string) *driftproof.Client {
	return c.dial(driftproof.Config{Cluster: c.Cluster, Addrs: []string{c.sockets.to[c.Doors[i]].String()}, Key: key, NoDiscovery: true, LocalReads: true})
}

func oldEvent(shard string, seq driftproof.Seq) string { return fmt.Sprintf("%s #%d", shard, seq) }

// wantEvents reads every stream, and the feed from its start and from the kept position.
func (c *oldCluster) wantEvents(client *driftproof.Client) {
	c.t.Helper()
	for _, way := range []string{"reads", "the feed", "the feed from its old position"} {
		next, options := map[string]driftproof.Seq{}, driftproof.FeedOptions{}
		take := func(e driftproof.Event) {
			if e.Seq != next[e.Shard] || string(e.Data) != oldEvent(e.Shard, e.Seq) {
				c.t.Fatalf("%s gave %+v where event %d was due", way, e, next[e.Shard])
			}
			next[e.Shard]++
		}
		for shard, s := range c.Streams {
			if next[shard] = s.First; way == "reads" {
				for e, err := range client.Read(c.ctx, shard, driftproof.ReadOptions{}) {
					c.check(err)
					take(e)
				}
			} else if way != "the feed" && c.Position != nil {
				next[shard], options.Position = s.Fed, c.Position
			}
		}
		if way != "reads" {
			for page, err := range client.Feed(c.ctx, options) {
				c.check(err)
				for _, e := range page.Events {
					take(e)
				}
			}
		}
		for shard, s := range c.Streams {
			if next[shard] != s.Next {
				c.t.Fatalf("%s ended %s at %d, not at %d", way, shard, next[shard], s.Next)
			}
		}
	}
}

// wantWhole checks each server's own copy, and the rest of the state.
func (c *oldCluster) wantWhole() {
	c.t.Helper()
	c.client = c.door(0, c.Admin)
	admin := c.client.Admin()
	c.until("the cluster is healthy", func() bool {
		status, err := admin.Status(c.ctx)
		return err == nil && status.Health == driftproof.Healthy
	})
	for i := range c.Doors {
		c.wantEvents(c.door(i, c.Admin))
	}
	for shard, s := range c.Streams {
		info, err := c.client.Describe(c.ctx, shard)
		if c.check(err); !info.Held || info.Worker != "keeper" || info.Token != s.Token || string(info.Cursor) != fmt.Sprint(s.Next-1) {
			c.t.Errorf("%s is %+v", shard, info)
		}
	}
	c.wantSettings(c.client)
	if _, err := c.door(1, c.Reader).Describe(c.ctx, "a"); !errors.Is(err, driftproof.ErrDenied) {
		c.t.Errorf("a key reached past its prefix: %v", err)
	}
	c.wantAgreement()
}

func (c *oldCluster) wantSettings(client *driftproof.Client) {
	pool, err := client.Admin().Pool(c.ctx, "pool")
	c.check(err)
	rules, err := client.Admin().Retention(c.ctx)
	if c.check(err); pool.Shards != 2 || len(rules) != 1 || rules[0].MaxAge != 1000*time.Hour {
		c.t.Errorf("the pool is %+v, and the rules are %+v", pool, rules)
	}
}

func TestAClusterOfVersion1GoesOn(t *testing.T) {
	t.Parallel()
	c := openOldCluster(t, 0)
	c.check(c.startAll())
	c.wantWhole()

	// New runs are merged with old ones and archived, and an erasure rewrites both kinds.
	admin, a := c.client.Admin(), c.Streams["a"]
	lease, err := c.client.Acquire(c.ctx, "new")
	c.check(err)
	for range 9 {
		_, err := lease.Append(nil, []byte(oldEvent("new", lease.Next())))
		c.check(err)
		_, err = admin.BeginErasure(c.ctx) // for its cut
		c.check(err)
	}
	c.Streams["new"] = &oldStream{First: 1, Fed: 1, Next: lease.Next()}
	_, err = admin.Forced().Trim(c.ctx, "a", a.Fed)
	a.First = a.Fed
	c.check(errors.Join(err, admin.Erase(c.ctx)))
	for _, mem := range append(c.disks, c.bucket) {
		for _, name := range mem.Files() {
			file, _ := disk.ReadFile(mem, name) // it may have just gone
			if all := remains.Unpack(name, file); bytes.Contains(all, []byte(oldEvent("a", 10))) || bytes.Contains(all, []byte(oldEvent("a", a.Fed-1))) {
				t.Errorf("%s still has an erased event", name)
			}
		}
	}
	c.stopAll()
	c.disks[1], c.witnesses[1] = c.newDisk(), c.newDisk()
	c.check(c.startAll())
	c.until("the wiped server is healthy", func() bool {
		status, err := admin.Status(c.ctx)
		return err == nil && status.Health == driftproof.Healthy
	})
	c.wantEvents(c.door(1, c.Admin))
	c.wantAgreement()
}

// hasLastOldRun reports whether a server has sorted the events that were only in the log.
func hasLastOldRun(mem *disk.Mem) bool {
	return slices.ContainsFunc(mem.Files(), func(name string) bool {
		r, ok := catalog.ParseFile(path.Base(name))
		return ok && r.Through > lastOldCut
	})
}

const lastOldCut = 415

// The disks stop after so many changes each. Then the servers lose their power, or just their processes.
func TestACrashAtAnyStepOfTheUpgradeLosesNothing(t *testing.T) {
	t.Parallel()
	const steps = 64
	stride := 1
	if testing.Short() {
		stride = 7
	}
	for step := 0; step < steps; step += stride {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			t.Parallel()
			c := openOldCluster(t, uint64(step))
			for _, mem := range c.disks {
				mem.StopAfter(step)
			}
			_ = c.startAll() // a disk may stop during the start
			c.until("two disks have stopped", func() bool {
				return len(slices.DeleteFunc(slices.Clone(c.disks), (*disk.Mem).Stopped)) <= 1
			})
			c.halt()
			if step == steps-1 && !slices.ContainsFunc(c.disks, hasLastOldRun) {
				t.Errorf("the upgrade takes more than %d steps", steps)
			}
			c.revive(step%3 != 0)
			c.check(c.startAll())
			if v, _ := c.door(0, c.Admin).Admin().Verify(c.ctx); strings.Contains(fmt.Sprint(v.Problems), "differs") {
				t.Errorf("verifying at once gave %v", v.Problems)
			}
			c.wantWhole()
		})
	}
}

// The one disk that is left has a log that ends inside a merged run, and a snapshot that lies in that run too.
func TestAVouchDuringTheUpgradeKeepsTheStartOfARun(t *testing.T) {
	t.Parallel()
	c := openOldCluster(t, 0)
	segment, err := c.disks[0].Open("log/00000001.seg")
	c.check(err)
	c.check(errors.Join(segment.Truncate(310<<10), segment.Close(), c.disks[0].Remove("log/00000002.seg")))
	c.disks[1], c.disks[2], c.witnesses = c.newDisk(), c.newDisk(), []*disk.Mem{c.newDisk(), c.newDisk(), c.newDisk()}
	c.check(c.startAll())
	c.client = c.door(0, c.Admin)
	c.until("an empty disk is vouched for", func() bool { return c.client.Admin().VouchWith(c.ctx, 2, noWait) == nil })
	c.until("the cluster is healthy", func() bool {
		status, err := c.client.Admin().Status(c.ctx)
		return err == nil && status.Health == driftproof.Healthy
	})
	if aside, _ := c.disks[0].List(catalog.AbandonedDir); !slices.ContainsFunc(aside, func(name string) bool { return strings.Contains(name, "-L2-") }) {
		t.Fatalf("the runs that were set aside are %v", aside)
	}
	for shard, s := range c.Streams {
		info, err := c.client.Describe(c.ctx, shard)
		c.check(err)
		s.First, s.Next = info.First, info.Next
	}
	c.Position = nil
	for i := range c.Doors {
		c.wantEvents(c.door(i, c.Admin))
	}
	c.wantAgreement()
}
