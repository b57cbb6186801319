//go:build ignore

// This program made the clusters of v3 to v7. make.sh builds it in a checkout of the release that founds the cluster.
//
//	make KIND OUT.zip PROGRAM [NEXT_PROGRAM]
package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/local"
)

type stream struct {
	// Next is its next number at the end, InBackup that in the newest backups, and Fed that at the positions of the feeds and the group.
	First, Next, InBackup, Fed driftproof.Seq
	Token                      driftproof.Token
}

type manifest struct {
	Cluster, Admin, Reader, Revoked string
	Peers, Doors, StoragePeers      []string
	FanIn                           int
	Position                        []byte
	SharePositions                  [][]byte
	Streams                         map[string]*stream
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

type maker struct {
	manifest
	ctx          context.Context
	out, program string
	c            *local.Cluster
	client       *driftproof.Client
	held         []*driftproof.Lease
}

func main() {
	kind, work := os.Args[1], must(os.MkdirTemp("", "work"))
	m := &maker{ctx: context.Background(), out: must(os.MkdirTemp("", "out")), program: os.Args[3]}
	defer os.RemoveAll(m.out)
	defer os.RemoveAll(work)
	m.c = must(local.Open(local.Config{Dir: work, StorageSets: 1, Program: m.program}))
	defer m.c.Close()
	m.manifest = manifest{Cluster: m.c.ID, FanIn: 16, Streams: map[string]*stream{}}
	for _, n := range m.c.Servers {
		m.Peers, m.Doors = append(m.Peers, n.Peer), append(m.Doors, n.Door)
	}
	for _, n := range m.c.Storage {
		m.StoragePeers = append(m.StoragePeers, n.Peer)
	}
	if kind == "cluster" || kind == "raised" {
		check(os.Mkdir(filepath.Join(m.out, "archive"), 0o755))
		for _, n := range m.c.Nodes() {
			n.Args = []string{"--archive", filepath.Join(m.out, "archive"), "--archive-after", "1s"}
		}
	}
	if kind != "unstarted" {
		m.begin()
		if kind == "cluster" || kind == "raised" {
			m.age()
		}
		m.savePositions()
		m.write(3)
		if kind == "raised" {
			m.raise(os.Args[4])
		}
		m.write(3000) // too large to go in the log
		m.write(2)
	}
	if kind == "away" {
		time.Sleep(time.Second) // for the node to sync what the others have confirmed
		m.c.Storage[0].Kill()
		for range 3 {
			m.run("backup", "-") // it seals a window
		}
	}
	m.pack(os.Args[2])
}

func (m *maker) run(args ...string) {
	cmd := exec.Command(m.program, append(args, "--addr", strings.Join(m.c.Addrs(), ","))...)
	var said strings.Builder
	cmd.Env, cmd.Stderr = []string{"DRIFTPROOF_KEY=" + m.Admin}, &said
	if err := cmd.Run(); err != nil {
		panic(fmt.Sprint(args, err, said.String()))
	}
}

// begin makes the keys, the pool, the rule, the leases and the set.
func (m *maker) begin() {
	ctx := m.ctx
	check(m.c.Start(ctx))
	first := must(driftproof.Dial(ctx, driftproof.Config{Addrs: m.c.Addrs()}))
	_, m.Admin, _ = first.Admin().CreateKey(ctx, driftproof.Key{Name: "admin", Role: driftproof.RoleAdmin})
	m.client = must(driftproof.Dial(ctx, driftproof.Config{Addrs: m.c.Addrs(), Key: m.Admin, Lease: time.Hour, Worker: "keeper"}))
	admin := m.client.Admin()
	_, m.Reader, _ = admin.CreateKey(ctx, driftproof.Key{Name: "reader", Role: driftproof.RoleRead, Prefix: "pool/"})
	revoked, secret, err := admin.CreateKey(ctx, driftproof.Key{Name: "revoked", Role: driftproof.RoleWrite})
	check(err)
	m.Revoked = secret
	check(admin.RevokeKey(ctx, revoked.ID))
	check(admin.PutPool(ctx, driftproof.Pool{Name: "pool", Shards: 2}))
	check(admin.PutRetention(ctx, driftproof.Retention{Name: "pool/", IsPrefix: true, MaxAge: 1000 * time.Hour}))
	leases := make(chan *driftproof.Lease)
	go m.client.Work(ctx, "pool", func(l *driftproof.Lease) error { leases <- l; select {} })
	m.held = []*driftproof.Lease{<-leases, <-leases}
	for _, shard := range []string{"a", "b", "c", "d", "e", "f"} {
		m.held = append(m.held, must(m.client.Acquire(ctx, shard)))
	}
	m.write(10)
	var set []driftproof.StorageNode
	for _, n := range m.c.Storage {
		set = append(set, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	must(admin.AddSet(ctx, set...))
	m.write(10)
	check(m.held[3].Release(ctx))
	m.held[3] = must(m.client.Acquire(ctx, "b"))
	m.write(1)
}

func (m *maker) write(count int) {
	for _, l := range m.held {
		var events [][]byte
		for i := range driftproof.Seq(count) {
			events = append(events, fmt.Appendf(nil, "%s #%d", l.Shard(), l.Next()+i))
		}
		must(l.Append(fmt.Append(nil, l.Next()+driftproof.Seq(count)-1), events...))
		if m.Streams[l.Shard()] == nil {
			m.Streams[l.Shard()] = &stream{First: 1}
		}
		m.Streams[l.Shard()].Next, m.Streams[l.Shard()].Token = l.Next(), l.Token()
	}
}

// age gives both sets archived and local runs, and makes an erasure and the backups.
func (m *maker) age() {
	admin, repository := m.client.Admin(), filepath.Join(m.out, "backups")
	for range 256 + 16 + 2 {
		m.write(1)
		m.run("backup", "-") // it ends a run
	}
	for _, n := range m.c.Nodes() {
		for len(must(filepath.Glob(filepath.Join(n.Dir, "runs/*.index"))))+len(must(filepath.Glob(filepath.Join(n.Dir, "sets/1/runs/*.index")))) == 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	must(admin.Trim(m.ctx, "a", 8))
	check(admin.Erase(m.ctx)) // it seals all windows, and makes snapshots
	m.write(2)
	for _, dir := range []string{repository, m.out} { // as --new-folder does, which releases before 0.7.0 lack
		check(os.MkdirAll(dir, 0o700))
		check(os.WriteFile(filepath.Join(dir, "driftproof-backups"), nil, 0o600))
	}
	m.run("backup", "--to", repository)
	must(admin.Trim(m.ctx, "b", 5))
	m.Streams["a"].First, m.Streams["b"].First = 8, 5
	m.write(2)
	m.run("backup", "--to", repository)
	m.run("backup", filepath.Join(m.out, "backup"))
	for _, s := range m.Streams {
		s.InBackup = s.Next
	}
	m.write(2)
}

func (m *maker) savePositions() {
	last := func(options driftproof.FeedOptions) (position []byte) {
		for page, err := range m.client.Feed(m.ctx, options) {
			check(err)
			position = page.Position
		}
		return position
	}
	m.Position = last(driftproof.FeedOptions{})
	m.SharePositions = [][]byte{last(driftproof.FeedOptions{Share: 0, Shares: 2}), last(driftproof.FeedOptions{Share: 1, Shares: 2})}
	left := 0
	for _, s := range m.Streams {
		s.Fed, left = s.Next, left+int(s.Next-s.First)
	}
	check(m.client.Admin().PutGroup(m.ctx, driftproof.Group{Name: "group", Shares: 1})) // after the trims, which it would report
	consuming, stop := context.WithCancel(m.ctx)
	_ = m.client.Consume(consuming, "group", func(share *driftproof.Share) error {
		for page, err := range share.Pages(driftproof.PageOptions{}) {
			if left -= len(page.Events); err != nil || left == 0 {
				stop()
			}
		}
		return nil
	})
	if left != 0 {
		panic("the group has not caught up")
	}
}

// raise rolls the nodes to the next program, and finishes the upgrade. No snapshot follows.
func (m *maker) raise(next string) {
	m.program = next
	for _, n := range m.c.Nodes() {
		check(n.Stop())
		n.Program = next
		check(n.Start(m.ctx))
		m.run("status", "--wait")
		m.write(1)
	}
	m.run("upgrade", "finish")
}

func (m *maker) pack(name string) {
	for _, n := range m.c.Nodes() {
		n.Kill()
	}
	copyDir := func(to, from string) {
		if _, err := os.Stat(from); err == nil {
			check(os.CopyFS(filepath.Join(m.out, to), os.DirFS(from)))
		} else {
			check(os.Mkdir(filepath.Join(m.out, to), 0o755))
		}
	}
	for _, n := range m.c.Nodes() {
		copyDir(n.Name, n.Dir)
	}
	for i, n := range m.c.Servers {
		copyDir(fmt.Sprint("witness-", i+1), n.WitnessDir)
	}
	check(os.WriteFile(filepath.Join(m.out, "manifest.json"), must(json.MarshalIndent(m.manifest, "", " ")), 0o644))
	file := must(os.Create(name))
	packed := zip.NewWriter(file)
	check(packed.AddFS(os.DirFS(m.out)))
	check(packed.Close())
	check(file.Close())
}
