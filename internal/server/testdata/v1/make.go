//go:build ignore

// This program made cluster.zip with commit 59b2783. See README.md.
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
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
)

type stream struct {
	// Next is its next number at the end, InBackup that in the backup, and Fed that at the feed's position.
	First, Next, InBackup, Fed driftproof.Seq
	Token                      driftproof.Token
	// Ended is an earlier token, and End the number after its last event.
	Ended driftproof.Token
	End   driftproof.Seq
}

type manifest struct {
	Cluster, Admin, Reader string
	Peers, Doors           []string
	Position               []byte
	Streams                map[string]*stream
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
	if len(os.Args) > 2 {
		os.Exit(cli.MainWithRuns(os.Args[1:], cli.RunShape{FanIn: 3}))
	}
	ctx, out, work := context.Background(), must(os.MkdirTemp("", "out")), must(os.MkdirTemp("", "work"))
	defer os.RemoveAll(out)
	defer os.RemoveAll(work)
	bucket := filepath.Join(out, "archive")
	check(os.Mkdir(bucket, 0o755))
	c := must(local.Open(local.Config{Dir: work}))
	defer c.Close()
	m := manifest{Cluster: c.ID, Streams: map[string]*stream{}}
	for i, n := range c.Servers {
		n.Env = []string{fmt.Sprint("SNAPSHOT_KIB=", []int{30, 130, 40}[i])}
		n.Args = []string{"--archive", bucket, "--archive-after", "1s"}
		m.Peers, m.Doors = append(m.Peers, n.Peer), append(m.Doors, n.Door)
	}
	check(c.Start(ctx))
	client := must(driftproof.Dial(ctx, driftproof.Config{Addrs: c.Addrs()}))
	_, m.Admin, _ = client.Admin().CreateKey(ctx, driftproof.Key{Name: "admin", Role: driftproof.RoleAdmin})
	client = must(driftproof.Dial(ctx, driftproof.Config{Addrs: c.Addrs(), Key: m.Admin, Lease: time.Hour, Worker: "keeper"}))
	admin := client.Admin()
	_, m.Reader, _ = admin.CreateKey(ctx, driftproof.Key{Name: "reader", Role: driftproof.RoleRead, Prefix: "pool/"})
	check(admin.PutPool(ctx, driftproof.Pool{Name: "pool", Shards: 2}))
	check(admin.PutRetention(ctx, driftproof.Retention{Name: "pool/", IsPrefix: true, MaxAge: 1000 * time.Hour}))

	leases := make(chan *driftproof.Lease)
	go client.Work(ctx, "pool", func(l *driftproof.Lease) error { leases <- l; select {} })
	held := []*driftproof.Lease{must(client.Acquire(ctx, "a")), must(client.Acquire(ctx, "b")), <-leases, <-leases}
	write := func() {
		for _, l := range held {
			for range 2 {
				must(l.Append(fmt.Append(nil, l.Next()), fmt.Appendf(nil, "%s #%d", l.Shard(), l.Next())))
			}
			if m.Streams[l.Shard()] == nil {
				m.Streams[l.Shard()] = &stream{First: 1}
			}
			m.Streams[l.Shard()].Next, m.Streams[l.Shard()].Token = l.Next(), l.Token()
		}
	}
	cut := func(times int) { // a backup ends a run
		for range times {
			write()
			file := filepath.Join(out, "backup")
			_ = os.Remove(file)
			cmd := exec.Command(must(os.Executable()), "backup", file, "--addr", strings.Join(c.Addrs(), ","))
			cmd.Env, cmd.Stderr = []string{"DRIFTPROOF_KEY=" + m.Admin}, os.Stderr
			check(cmd.Run())
			for _, s := range m.Streams {
				s.InBackup = s.Next
			}
		}
	}
	await := func(n *local.Node, pattern string, count int) {
		for len(must(filepath.Glob(filepath.Join(n.Dir, "runs", pattern)))) < count {
			time.Sleep(50 * time.Millisecond)
		}
	}
	cut(18)
	for _, n := range c.Servers {
		await(n, "*.index", 2)
	}
	for _, n := range c.Servers {
		check(n.Stop())
		n.Args[3] = "1000h"
		check(n.Start(ctx))
		cut(3)
	}
	must(admin.Trim(ctx, "a", 8))
	m.Streams["a"].First = 8
	b := m.Streams["b"]
	b.Ended, b.End = held[1].Token(), held[1].Next()
	check(held[1].Release(ctx))
	held[1] = must(client.Acquire(ctx, "b"))
	write()
	for page, err := range client.Feed(ctx, driftproof.FeedOptions{}) {
		check(err)
		m.Position = page.Position
	}
	for _, s := range m.Streams {
		s.Fed = s.Next
	}
	cut(1)
	await(c.Servers[0], "*-L2-*.run", 1)
	check(c.Servers[0].Stop()) // it lacks several runs, and the end of the log
	cut(4)
	await(c.Servers[1], "*-L1-*.run", 1)
	write()
	c.Servers[1].Kill()
	check(c.Servers[2].Stop())

	for i, n := range c.Servers {
		check(os.CopyFS(filepath.Join(out, fmt.Sprint("server-", i+1)), os.DirFS(n.Dir)))
		check(os.CopyFS(filepath.Join(out, fmt.Sprint("witness-", i+1)), os.DirFS(n.WitnessDir)))
	}
	check(os.WriteFile(filepath.Join(out, "manifest.json"), must(json.MarshalIndent(m, "", " ")), 0o644))
	file := must(os.Create(os.Args[1]))
	packed := zip.NewWriter(file)
	check(packed.AddFS(os.DirFS(out)))
	check(packed.Close())
	check(file.Close())
}
