// Package web is the HTTP side of a door: the API for other languages, and what operators look at.
package web

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/door"
	"github.com/driftproof/driftproof/internal/net/bulletin"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// Config sets up a Site.
type Config struct {
	Cluster string
	Door    *door.Door
	Metrics prometheus.Gatherer
	// Backup is nil in a gateway.
	Backup BackupFunc
	// Parts are what /livez checks besides the door.
	Parts []Part
	// LocalOnly says that only being on loopback protects the door.
	LocalOnly bool
	Clock     clock.Clock
	Logger    *slog.Logger
}

// Site serves the connections that a door hands it.
type Site struct {
	server *http.Server
	conns  chan net.Conn
	ctx    context.Context
	stop   context.CancelFunc
}

// Start returns a Site that is ready for Serve.
func Start(c Config) *Site {
	mux := http.NewServeMux()
	mux.Handle(apiPath, newAPI(service{door: c.Door, clock: c.Clock}))
	mux.Handle("POST "+backup.Path, whileValid(c.Door.AuthenticateAfresh, c.Clock, adminOnly(http.HandlerFunc(c.serveBackup))))
	mux.HandleFunc("GET /revoked", c.serveRevoked)
	serveStatusPage(mux)
	serveStandardGRPC(mux, c.Door, c.Clock)
	c.serveProbes(mux, c.Door.ReadyFor)
	return c.start(mux)
}

// serveRevoked answers a client that has yet to send its key.
func (c Config) serveRevoked(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	switch b, known := c.Door.Bulletin(); {
	case !known:
		http.Error(w, "the door hears no server", http.StatusServiceUnavailable)
	case r.Header.Get(bulletin.Header) != "":
		_, _ = io.WriteString(w, b.Text())
	default:
		for _, name := range b.Welcome.GetRevocations().GetRevoked() {
			_, _ = io.WriteString(w, name+"\n")
		}
	}
}

func (c Config) start(mux *http.ServeMux) *Site {
	s := &Site{conns: make(chan net.Conn)}
	s.ctx, s.stop = context.WithCancel(context.Background())
	// The door has taken off any TLS, so HTTP/2 always looks unencrypted here.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	s.server = &http.Server{
		Handler: guard(c.LocalOnly, onlyFor(c.Cluster, c.Door, unlessFull(askingToLeave(c.Door, mux)))), Protocols: &protocols, MaxHeaderBytes: 16 << 10,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: bodySilence + time.Second, IdleTimeout: time.Minute,
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
		ConnContext: withConn,
		ErrorLog:    slog.NewLogLogger(c.Logger.Handler(), slog.LevelDebug),
	}
	go s.server.Serve(listener{s}) //nolint:errcheck // it only ever says that the site closed
	return s
}

// Serve speaks HTTP on conn, and returns when it is closed.
func (s *Site) Serve(conn net.Conn) {
	c := &watchedConn{Conn: conn, closed: make(chan struct{})}
	select {
	case s.conns <- c:
		<-c.closed
	case <-s.ctx.Done():
	}
}

// Close drops every connection.
func (s *Site) Close() {
	s.stop()
	_ = s.server.Close()
}

type listener struct{ site *Site }

func (l listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.site.conns:
		return c, nil
	case <-l.site.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (listener) Close() error   { return nil }
func (listener) Addr() net.Addr { return &net.TCPAddr{} }

type watchedConn struct {
	net.Conn
	once   sync.Once
	closed chan struct{}
}

func (c *watchedConn) Close() error {
	defer c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// NetConn returns the connection beneath.
func (c *watchedConn) NetConn() net.Conn { return c.Conn }
