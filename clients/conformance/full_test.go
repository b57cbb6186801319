package conformance

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"
)

// fullDoor answers probes as a door does that has no room, and refuses all else. It leaves the connection for the client to close.
func (w *world) fullDoor() string {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: w.cluster.Leader()})
	proxy.Transport = &http.Transport{Protocols: &protocols}
	door := httptest.NewUnstartedServer(http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
		if to.Header().Set("Driftproof-Full", "all"); strings.HasPrefix(r.URL.Path, "/driftproof.") {
			to.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(to, r)
		}
	}))
	door.Config.Protocols = &protocols
	door.Start()
	w.Cleanup(door.Close)
	return door.Listener.Addr().String()
}

// A client may begin at either door, so there are several.
func noStandbyIsKeptAtAFullDoor(w *world) {
	full := newNetwork(w.T, []string{w.fullDoor()})
	for _, shard := range []string{"a", "b", "c"} {
		w.driver(longLease, "DRIFTPROOF_ADDR="+w.cluster.Leader()+","+full.addrs[0]).acquire(shard)
	}
	time.Sleep(timeToBegin)
	w.await("the full door has no connection", func() bool { return full.open[0].Load() == 0 })
}
