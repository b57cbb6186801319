//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

type readerCmd struct {
	Target
	Final bool          `help:"Read every stream whole from every server, and stop. Do this once, after the workers have stopped."`
	Part  int           `help:"Which part of the final reading this process does, from 0."`
	Parts int           `default:"1" help:"How many processes share the final reading."`
	Spare []string      `help:"Doors at which servers may be added later."`
	Seed  uint64        `default:"1" help:"Draws the shards to read."`
	For   time.Duration `default:"24h" help:"Stop after this long, as on SIGTERM."`
}

func (r *readerCmd) Run(ctx context.Context) error {
	if err := r.open(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.For)
	defer cancel()
	client, err := dial(ctx, r.config)
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := client.Admin().Status(ctx)
	if err != nil {
		return err
	}
	doors := r.Spare
	for _, member := range status.Members {
		doors = append(doors, member.DoorAddr)
	}
	var servers []*view
	for _, door := range doors {
		servers = append(servers, serverView(r.config, door))
	}
	if r.Final {
		return r.readAll(ctx, client, servers)
	}
	var group sync.WaitGroup
	for i, v := range append(servers, &view{config: r.config}) {
		group.Go(func() { r.sample(ctx, v, i) })
	}
	for _, server := range servers {
		group.Go(func() { r.askReady(ctx, server) })
	}
	group.Go(func() { r.follow(ctx, client, poolShard(0)) })
	group.Go(func() { r.follow(ctx, client, namedShard(0)) })
	group.Go(func() { r.feed(ctx, servers) })
	group.Wait()
	return nil
}

// view is a connection that is made anew if its client has stopped for good, so that reading goes on.
type view struct {
	config driftproof.Config
	mu     sync.Mutex
	client *driftproof.Client
}

// serverView shows what one server holds.
func serverView(config driftproof.Config, door string) *view {
	config.Addrs, config.NoDiscovery, config.LocalReads = []string{door}, true, true
	return &view{config: config}
}

// use connects if need be, and calls f unless ctx ends first.
func (v *view) use(ctx context.Context, f func(*driftproof.Client) error) (err error) {
	v.mu.Lock()
	if v.client == nil {
		v.client, err = dial(ctx, v.config)
	}
	client := v.client
	v.mu.Unlock()
	if err != nil {
		return err
	}
	if err = f(client); errors.Is(err, driftproof.ErrUnauthenticated) {
		v.mu.Lock()
		v.client = nil
		v.mu.Unlock()
	}
	return err
}

// failed records an error that neither the end of ctx nor an outage explains.
func (r *readerCmd) failed(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, driftproof.ErrUnavailable) {
		r.rec.probe("read-errors", false, "%s: %v", what, err)
	}
}

func (r *readerCmd) read(ctx context.Context, c *driftproof.Client, shard string, o driftproof.ReadOptions) error {
	e := entry{Kind: kindRead, Pass: r.rec.newID(), Began: now(), Shard: shard, Seq: uint64(o.From), Note: c.Door()}
	defer func() { r.rec.add(e) }()
	for event, err := range c.Read(ctx, shard, o) {
		if err != nil {
			return err
		}
		e.Spans = extend(e.Spans, uint64(event.Seq), uint64(event.Token), event.Data)
	}
	e.Complete, e.Final = !o.Stale, r.Final
	return nil
}

// sample reads the ends of streams and describes them, again and again.
func (r *readerCmd) sample(ctx context.Context, v *view, i int) {
	for rng := random(r.Seed, fmt.Sprint(r.Name, i)); sleep(ctx, 15*time.Millisecond); {
		call, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		shard, choice := anyShard(rng), rng.IntN(4)
		r.failed(call, shard, v.use(call, func(c *driftproof.Client) error {
			if choice == 0 {
				return r.describe(call, c, shard)
			}
			return r.read(call, c, shard, driftproof.ReadOptions{Last: 1 + rng.IntN(40), Stale: choice == 1})
		}))
		cancel()
	}
}

func (r *readerCmd) describe(ctx context.Context, c *driftproof.Client, shard string) error {
	began := now()
	info, err := c.Describe(ctx, shard)
	if err == nil {
		r.rec.add(entry{Kind: kindDescribe, Began: began, Shard: shard, Token: uint64(info.Token), Seq: uint64(info.Next), Cursor: string(info.Cursor)})
	}
	return err
}

func (r *readerCmd) follow(ctx context.Context, c *driftproof.Client, shard string) {
	err := r.read(ctx, c, shard, driftproof.ReadOptions{From: 1, Follow: true})
	r.rec.probe("read-errors", ctx.Err() != nil, "following %s ended early: %v", shard, err)
}

// feed takes one position from server to server.
func (r *readerCmd) feed(ctx context.Context, servers []*view) {
	pass, options := r.rec.newID(), driftproof.FeedOptions{Prefix: prefix}
	for turn := 0; sleep(ctx, 200*time.Millisecond); turn++ {
		call, cancel := context.WithTimeout(ctx, time.Second)
		r.failed(call, "feed", servers[turn%len(servers)].use(call, func(c *driftproof.Client) error {
			began := now()
			for page, err := range c.Feed(call, options) {
				if err != nil {
					return err
				}
				for shard, spans := range spansOf(page) {
					r.rec.add(entry{Kind: kindRead, Pass: pass, Shard: shard, Seq: 1, Spans: spans, Note: "feed"})
				}
				options.Position = page.Position
			}
			r.rec.add(entry{Kind: kindRead, Pass: pass, Began: began, Complete: true, Note: "feed"})
			return nil
		}))
		cancel()
	}
}

// readAll reads every stream from every server, and one of them also through the command line, HTTP and gRPC.
func (r *readerCmd) readAll(ctx context.Context, client *driftproof.Client, servers []*view) error {
	var group errgroup.Group
	group.SetLimit(max(len(servers), 2*runtime.NumCPU()))
	if r.Part == 0 {
		group.Go(func() error { return r.consumeRest(ctx, client) })
		group.Go(func() error { return r.readCLI(namedShard(0)) })
		group.Go(func() error { return r.readAPI(namedShard(0), "http") })
		group.Go(func() error { return r.readAPI(namedShard(0), "grpc") })
	}
	count := 0
	for info, err := range client.Shards(ctx, prefix) {
		if err != nil {
			return err
		}
		if count++; count%r.Parts != r.Part {
			continue
		}
		for _, server := range servers {
			group.Go(func() error {
				return server.use(ctx, func(c *driftproof.Client) error { return r.read(ctx, c, info.Shard, driftproof.ReadOptions{From: 1}) })
			})
		}
	}
	return group.Wait()
}

func (r *readerCmd) readCLI(shard string) error {
	e := entry{Kind: kindRead, Pass: r.rec.newID(), Began: now(), Shard: shard, Seq: 1, Complete: true, Note: "cli"}
	output, err := command(r.env(), r.Binary, "read", shard, "--json").Output()
	if err != nil {
		return fmt.Errorf("driftproof read: %w", err)
	}
	for line := range strings.Lines(string(output)) {
		var event struct {
			Seq, Token uint64
			Data       string
		}
		if err := json.Unmarshal([]byte(line), &event); err != nil {
			return fmt.Errorf("driftproof read: %w", err)
		}
		e.Spans = extend(e.Spans, event.Seq, event.Token, []byte(event.Data))
	}
	r.rec.add(e)
	return nil
}

func (r *readerCmd) readAPI(shard, protocol string) error {
	e := entry{Kind: kindRead, Pass: r.rec.newID(), Began: now(), Shard: shard, Seq: 1, Complete: true, Note: protocol}
	api := newAPI(&r.Target, protocol)
	for from, mark := uint64(1), ""; ; {
		page := api.call("Read", object{"shard": shard, "from": from, "limit": 500})
		if strings.Contains(page.refusal, "give the mark") {
			if r.rec.backup == "" { // only a restore or a recovery may make a mark necessary
				r.rec.add(entry{Kind: kindUpset, Check: "read-errors", Note: page.refusal})
			}
			page = api.call("Read", object{"shard": shard, "from": from, "mark": mark, "limit": 500})
		}
		if page.refusal != "" {
			return errors.New(page.refusal)
		}
		if len(page.Events) == 0 {
			r.rec.add(e)
			return nil
		}
		for _, event := range page.Events {
			e.Spans = extend(e.Spans, event.Seq, event.Token, event.Data)
		}
		from, mark = page.Next, page.Mark
	}
}
