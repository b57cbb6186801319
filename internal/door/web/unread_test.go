package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// apiDialStalled returns a client whose connection takes only the first bytes of each reply by itself.
func apiDialStalled(t *testing.T, cluster *driftprooftest.Cluster, key string) apiClient {
	c := apiDial(t, cluster, cluster.Leader(), key, true)
	c.http.Transport.(apiBearer).next.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}
	return c
}

// leaveUnread reports whether a request was answered with success.
func (c apiClient) leaveUnread(method, path, body string) bool {
	req, _ := http.NewRequestWithContext(c.ctx, method, c.url+path, strings.NewReader(body))
	req.Header = http.Header{"Content-Type": {"application/json"}, "Accept-Encoding": {"identity"}}
	resp, err := c.http.Do(req)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = resp.Body.Close() })
	return resp.StatusCode == http.StatusOK
}

func TestAConnectionThatReadsNoRepliesHoldsLittleAndKeepsItsLeases(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	healthy := apiDial(t, cluster, cluster.Leader(), "", true)
	session := apiMust(healthy, healthy.OpenSession, &pb.OpenSessionRequest{LeaseMs: 600_000}).GetSession()
	acquire := &pb.AcquireRequest{Session: session, Counter: 1}
	for i := range wire.MaxShardsPerCall {
		acquire.Shards = append(acquire.Shards, fmt.Sprintf("%0250d", i))
	}
	apiMust(healthy, healthy.Acquire, acquire)
	apiMust(healthy, healthy.Append, healthy.acquire("s").batch(1, strings.Repeat("x", 1<<20)))

	const calls = 100 // of over 1 MiB each
	for name, req := range map[string]proto.Message{
		"ListShards": &pb.ListShardsRequest{Limit: wire.MaxShardsPerCall},
		"Read":       &pb.ReadRequest{Shard: "s"},
		"Changes":    &pb.ChangesRequest{Session: session},
		"Renew":      &pb.RenewRequest{Session: session, Number: 1},
	} {
		t.Run(name, func(t *testing.T) {
			stalled, answered := apiDialStalled(t, cluster, ""), 0
			for answered < calls && stalled.leaveUnread(http.MethodPost, "/driftproof.v1.Driftproof/"+name, protojson.Format(req)) {
				answered++
			}
			_, ofSession := req.(interface{ GetSession() *pb.Session })
			apiEqual(t, "that all were answered", answered == calls, ofSession)
			renewed, err := stalled.Renew(stalled.ctx, &pb.RenewRequest{Session: session, Number: 1})
			if n := len(renewed.GetChanges()); err != nil || renewed.GetHoldMs() == 0 || n == 0 || n == wire.MaxShardsPerCall || renewed.GetChanges()[n-1].GetVersion() != uint64(n) {
				t.Errorf("a renewal on that connection got %d changes: %v", n, err)
			}
			if _, err := healthy.ListShards(healthy.ctx, &pb.ListShardsRequest{Limit: wire.MaxShardsPerCall}); err != nil {
				t.Errorf("another connection got %v", err)
			}
		})
	}
}

func TestStalledScrapesShutOutNoOther(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	stalled := apiDialStalled(t, cluster, "")
	for range 8 {
		stalled.leaveUnread(http.MethodGet, "/metrics", "")
	}
	apiEqual(t, "another's scrape", apiDial(t, cluster, cluster.Leader(), "", false).leaveUnread(http.MethodGet, "/metrics", ""), true)
}
