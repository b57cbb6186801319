//go:build linux

package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/driftproof/driftproof"
)

// askReady reads what a server has whenever it says that it is ready. The sample counts only if the connection that
// said so is open afterward, since the server may otherwise have started again on another disk.
func (r *readerCmd) askReady(ctx context.Context, server *view) {
	door, client := server.config.Addrs[0], newAPI(&r.Target, "http").client
	ask := func() (ready, reused bool) {
		trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { reused = info.Reused }}
		request, _ := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodGet, "https://"+door+"/readyz", nil)
		response, err := client.Do(request)
		if err != nil {
			return false, false
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		return response.StatusCode == http.StatusOK, reused
	}
	for rng := random(r.Seed, door); sleep(ctx, 20*time.Millisecond); {
		e := entry{Kind: kindReady, Began: now(), Shard: poolShard(rng.IntN(poolShards)), Note: "/readyz of " + door}
		if ready, _ := ask(); ready && server.readEnd(ctx, &e) == nil {
			if _, reused := ask(); reused {
				r.rec.add(e)
			}
		}
	}
}

// sampleHealthy reads what each server has, just after the status said healthy.
func (c *cluster) sampleHealthy() {
	config, began := c.operator(), now()
	for _, p := range c.servers {
		server, e := serverView(config, p.host+":27401"), entry{Kind: kindReady, Began: began, Shard: poolShard(0), Note: "status of " + p.name}
		if server.readEnd(context.Background(), &e) == nil {
			c.rec.add(e)
		}
		if server.client != nil {
			server.client.Close()
		}
	}
}

// readEnd sets e.Seq to where e.Shard ends on one server, which is not to catch up first.
func (v *view) readEnd(ctx context.Context, e *entry) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return v.use(ctx, func(c *driftproof.Client) error {
		for event, err := range c.Read(ctx, e.Shard, driftproof.ReadOptions{Last: 1, Stale: true}) {
			if err != nil {
				return err
			}
			e.Seq = uint64(event.Seq) + 1
		}
		return nil
	})
}
