//go:build ignore

// This program made cluster.zip with commit 3835a9c. See README.md.
package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
)

type stream struct {
	// Next is its next number at the end, and Fed that at the positions of the feed and the group.
	First, Next, Fed driftproof.Seq
	Token            driftproof.Token
}

type manifest struct {
	Cluster, Admin, Reader     string
	Peers, Doors, StoragePeers []string
	Position                   []byte
	Streams                    map[string]*stream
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

func main() {
	cli.RunIfChild()
	ctx, out, work := context.Background(), must(os.MkdirTemp("", "out")), must(os.MkdirTemp("", "work"))
	defer os.RemoveAll(out)
	defer os.RemoveAll(work)
	c := must(local.Open(local.Config{Dir: work, StorageSets: 1}))
	defer c.Close()
	check(c.Start(ctx))
	m := manifest{Cluster: c.ID, Streams: map[string]*stream{}}
	for _, n := range c.Servers {
		m.Peers, m.Doors = append(m.Peers, n.Peer), append(m.Doors, n.Door)
	}
	var set []driftproof.StorageNode
	for _, n := range c.Storage {
		m.StoragePeers, set = append(m.StoragePeers, n.Peer), append(set, driftproof.StorageNode{ID: n.ID, PeerAddr: n.Peer})
	}
	client := must(driftproof.Dial(ctx, driftproof.Config{Addrs: c.Addrs()}))
	_, m.Admin, _ = client.Admin().CreateKey(ctx, driftproof.Key{Name: "admin", Role: driftproof.RoleAdmin})
	client = must(driftproof.Dial(ctx, driftproof.Config{Addrs: c.Addrs(), Key: m.Admin, Lease: time.Hour, Worker: "keeper"}))
	admin := client.Admin()
	_, m.Reader, _ = admin.CreateKey(ctx, driftproof.Key{Name: "reader", Role: driftproof.RoleRead, Prefix: "pool/"})
	check(admin.PutPool(ctx, driftproof.Pool{Name: "pool", Shards: 2}))
	check(admin.PutRetention(ctx, driftproof.Retention{Name: "pool/", IsPrefix: true, MaxAge: 1000 * time.Hour}))
	check(admin.PutGroup(ctx, driftproof.Group{Name: "group", Shares: 1}))

	leases := make(chan *driftproof.Lease)
	go client.Work(ctx, "pool", func(l *driftproof.Lease) error { leases <- l; select {} })
	held := []*driftproof.Lease{<-leases, <-leases}
	for _, shard := range []string{"a", "b", "c", "d"} {
		held = append(held, must(client.Acquire(ctx, shard)))
	}
	total := 0
	write := func(count int) {
		for _, l := range held {
			var events [][]byte
			for i := range driftproof.Seq(count) {
				events = append(events, fmt.Appendf(nil, "%s #%d", l.Shard(), l.Next()+i))
			}
			must(l.Append(fmt.Append(nil, l.Next()+driftproof.Seq(count)-1), events...))
			if total += count; m.Streams[l.Shard()] == nil {
				m.Streams[l.Shard()] = &stream{First: 1}
			}
			m.Streams[l.Shard()].Next, m.Streams[l.Shard()].Token = l.Next(), l.Token()
		}
	}
	write(10)
	must(admin.AddSet(ctx, set...))
	check(admin.DrainSet(ctx, 0))
	write(10)
	must(admin.Trim(ctx, "a", 8))
	m.Streams["a"].First, total = 8, total-7
	check(admin.Erase(ctx)) // it seals all windows, and makes snapshots
	write(3)

	for page, err := range client.Feed(ctx, driftproof.FeedOptions{}) {
		check(err)
		m.Position = page.Position
	}
	consuming, stop := context.WithCancel(ctx)
	_ = client.Consume(consuming, "group", func(share *driftproof.Share) error {
		for page, err := range share.Pages(driftproof.PageOptions{}) {
			if total -= len(page.Events); err != nil || total == 0 {
				stop()
			}
		}
		return nil
	})
	for _, s := range m.Streams {
		s.Fed = s.Next
	}
	write(4000)
	check(admin.ResumeSet(ctx, 0))
	check(admin.DrainSet(ctx, 1))
	write(4000) // too large to go in the log
	write(2)
	for _, n := range c.Nodes() {
		n.Kill()
	}

	for _, n := range c.Nodes() {
		check(os.CopyFS(filepath.Join(out, n.Name), os.DirFS(n.Dir)))
	}
	for i, n := range c.Servers {
		check(os.CopyFS(filepath.Join(out, fmt.Sprint("witness-", i+1)), os.DirFS(n.WitnessDir)))
	}
	check(os.WriteFile(filepath.Join(out, "manifest.json"), must(json.MarshalIndent(m, "", " ")), 0o644))
	file := must(os.Create(os.Args[1]))
	packed := zip.NewWriter(file)
	check(packed.AddFS(os.DirFS(out)))
	check(packed.Close())
	check(file.Close())
}
