//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof"
)

type readerCmd struct {
	Target
	Final bool          `help:"Read every stream whole from every server, and stop. Do this once, after the workers have stopped."`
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
	// Each of these shows what one server holds.
	var servers []*driftproof.Client
	for _, member := range status.Members {
		config := r.config
		config.Addrs, config.NoDiscovery, config.LocalReads = []string{member.DoorAddr}, true, true
		server, err := dial(ctx, config)
		if err != nil {
			return err
		}
		defer server.Close()
		servers = append(servers, server)
	}
	if r.Final {
		return r.readAll(ctx, client, servers)
	}
	var group sync.WaitGroup
	for i, c := range append(servers, client) {
		group.Go(func() { r.sample(ctx, c, i) })
	}
	group.Go(func() { r.follow(ctx, client, poolShard(0)) })
	group.Go(func() { r.follow(ctx, client, namedShard(0)) })
	group.Go(func() { r.feed(ctx, servers) })
	group.Wait()
	return nil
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
			r.failed(ctx, "read of "+shard, err)
			return err
		}
		e.Spans = extend(e.Spans, uint64(event.Seq), uint64(event.Token), event.Data)
	}
	e.Complete, e.Final = !o.Stale, r.Final
	return nil
}

// sample reads the ends of streams and describes them, again and again.
func (r *readerCmd) sample(ctx context.Context, c *driftproof.Client, i int) {
	for rng := random(r.Seed, fmt.Sprint(r.Name, i)); sleep(ctx, 15*time.Millisecond); {
		call, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		shard, began := anyShard(rng), now()
		if choice := rng.IntN(4); choice > 0 {
			_ = r.read(call, c, shard, driftproof.ReadOptions{Last: 1 + rng.IntN(40), Stale: choice == 1})
		} else if info, err := c.Describe(call, shard); err == nil {
			r.rec.add(entry{Kind: kindDescribe, Began: began, Shard: shard, Token: uint64(info.Token), Seq: uint64(info.Next), Cursor: string(info.Cursor)})
		} else {
			r.failed(call, "describe of "+shard, err)
		}
		cancel()
	}
}

func (r *readerCmd) follow(ctx context.Context, c *driftproof.Client, shard string) {
	err := r.read(ctx, c, shard, driftproof.ReadOptions{From: 1, Follow: true})
	r.rec.probe("read-errors", ctx.Err() != nil, "following %s ended early: %v", shard, err)
}

// feed takes one position from server to server.
func (r *readerCmd) feed(ctx context.Context, servers []*driftproof.Client) {
	pass, options := r.rec.newID(), driftproof.FeedOptions{Prefix: prefix}
	for turn := 0; sleep(ctx, 200*time.Millisecond); turn++ {
		call, cancel := context.WithTimeout(ctx, time.Second)
		began, complete := now(), true
		for page, err := range servers[turn%len(servers)].Feed(call, options) {
			if err != nil {
				r.failed(call, "feed", err)
				complete = false
				break
			}
			spans := map[string][]span{}
			for _, event := range page.Events {
				spans[event.Shard] = extend(spans[event.Shard], uint64(event.Seq), uint64(event.Token), event.Data)
			}
			for shard := range spans {
				r.rec.add(entry{Kind: kindRead, Pass: pass, Shard: shard, Seq: 1, Spans: spans[shard], Note: "feed"})
			}
			options.Position = page.Position
		}
		cancel()
		if complete {
			r.rec.add(entry{Kind: kindRead, Pass: pass, Began: began, Complete: true, Note: "feed"})
		}
	}
}

// readAll reads every stream from every server, and one of them also through the command line and HTTP.
func (r *readerCmd) readAll(ctx context.Context, client *driftproof.Client, servers []*driftproof.Client) error {
	var group errgroup.Group
	group.SetLimit(len(servers))
	for info, err := range client.Shards(ctx, prefix) {
		if err != nil {
			return err
		}
		for _, server := range servers {
			group.Go(func() error { return r.read(ctx, server, info.Shard, driftproof.ReadOptions{From: 1}) })
		}
	}
	group.Go(func() error { return r.readCLI(namedShard(0)) })
	group.Go(func() error { return r.readHTTP(namedShard(0)) })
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

func (r *readerCmd) readHTTP(shard string) error {
	e := entry{Kind: kindRead, Pass: r.rec.newID(), Began: now(), Shard: shard, Seq: 1, Complete: true, Note: "http"}
	api := newJSONAPI(&r.Target)
	for from := uint64(1); ; {
		page := api.call("Read", object{"shard": shard, "from": from, "limit": 500})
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
		from = page.Next
	}
}
