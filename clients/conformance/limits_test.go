package conformance

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/driftproof/driftproof"
)

// A door takes a batch whole, and then refuses its key until the rate has covered it.
func aBacklogAtAKeysLimitLeavesInSmallBatches(w *world) {
	const items, size, rate = 3000, 100, 32 << 10
	_, secret, err := w.client.Admin().CreateKey(w.ctx, driftproof.Key{Name: "gate", Role: driftproof.RoleWrite, Limits: driftproof.KeyLimits{BytesPerSecond: new(uint64(rate))}})
	w.must(err)
	d := w.driver(longLease, "DRIFTPROOF_KEY="+secret)
	d.acquire("dock")
	flood, ends := d.start(command{Op: "flood", Shard: "dock", Items: items, Size: size}), map[driftproof.Seq]bool{}
	w.await("all are stored", func() bool {
		next := w.describe("dock").Next
		ends[next] = true
		return next > items
	})
	flood.succeeds()
	if len(ends) < 8 {
		w.Errorf("the events were stored in %d steps", len(ends)-1)
	}
}

// A door takes 4,096 calls on one connection for gRPC.
func followersLeaveRoomForOtherCalls(w *world) {
	const followers, doorsLimit = 4500, 4096
	if w.drivesGo() {
		w.Skip("this client sends only frames")
	}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: w.cluster.Leader()})
	proxy.Transport, proxy.ErrorLog = &http.Transport{Protocols: &protocols}, log.New(io.Discard, "", 0)
	var reads, open atomic.Int32
	var passed atomic.Bool
	door := httptest.NewUnstartedServer(http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/Read") {
			defer open.Add(-1)
			if reads.Add(1); open.Add(1) >= doorsLimit {
				passed.Store(true)
			}
		}
		proxy.ServeHTTP(to, r)
	}))
	door.Config.Protocols, door.Config.HTTP2 = &protocols, &http.HTTP2Config{MaxConcurrentStreams: 2 * doorsLimit}
	door.Start()
	w.Cleanup(door.Close)

	d := w.driver(longLease, "DRIFTPROOF_ADDR="+door.Listener.Addr().String())
	var calls []call
	for range followers {
		calls = append(calls, d.start(command{Op: "follow", Shard: "dock", Items: 1}))
	}
	w.await("the followers wait", func() bool { return reads.Load() >= 3*followers })
	w.equal("its reads have filled a connection", passed.Load(), false)
	writer := w.driver(longLease)
	writer.acquire("dock")
	writer.append("dock", "", "scan").succeeds()
	for _, c := range calls {
		w.equal("a follower's events", c.succeeds().Events, "[scan]")
	}
}
