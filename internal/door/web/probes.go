package web

import (
	"context"
	"net/http"
	"net/http/pprof"
)

// serveProbes adds what every kind of node shows of itself.
func (c Config) serveProbes(mux *http.ServeMux, ready func(context.Context) error) {
	mux.Handle("GET /metrics", c.metricsPage())
	mux.Handle("GET /livez", &liveness{parts: append([]Part{{"the door", c.Door.Pass}}, c.Parts...), clock: c.Clock})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := ready(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write([]byte("ready\n"))
	})
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+path, whileValid(c.Door.AuthenticateAdmin, c.Clock, adminOnly(handler)))
	}
}

// StartProbes returns a Site for a storage node, with only metrics, probes and profiles. The door only checks keys.
func StartProbes(c Config, ready func() error) *Site {
	mux := http.NewServeMux()
	c.serveProbes(mux, func(context.Context) error { return ready() })
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "this is a storage node, which serves only /metrics, /livez and /readyz: clients use a server or a gateway", http.StatusNotFound)
	})
	return c.start(mux)
}
