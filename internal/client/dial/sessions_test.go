package dial

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestATLSSessionIsResumedAfterARestartButNotPastItsCertificate(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	id, now := security.Identity{Cluster: "c"}, time.Now().Add(-time.Minute)
	authority, err := security.NewAuthority(t.TempDir(), "c", now)
	check(err)
	dirs := map[string]string{"host:1": t.TempDir(), "host:2": t.TempDir()}
	for _, dir := range dirs {
		check(authority.Issue(dir, id, []string{"host"}, now, time.Hour))
	}
	ca, err := LoadCA(security.FilesIn(dirs["host:1"]).CA)
	check(err)
	// Each connection meets a door that has just started.
	f := NewFinder(Config{Clock: clock.System{}, Access: Access{CA: ca, Dialer: func(_ context.Context, addr string) (net.Conn, error) {
		node, err := security.Load(security.FilesIn(dirs[addr]), id, clock.System{})
		check(err)
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			_, _ = tls.Server(far, node.DoorTLS()).Write([]byte{1})
		}()
		return near, nil
	}}})
	wantResumed := func(addr string, want bool) {
		t.Helper()
		conn, err := f.config.Connect(t.Context(), addr)
		check(err)
		defer conn.Close()
		_, err = io.ReadFull(conn, make([]byte, 1))
		if check(err); conn.(socket.TLS).ConnectionState().DidResume != want {
			t.Errorf("at %s, resumed is not %v", addr, want)
		}
	}
	wantResumed("host:1", false)
	wantResumed("host:2", false)
	wantResumed("host:1", true)
	wantResumed("host:2", true)
	check(authority.Issue(dirs["host:1"], id, []string{"host"}, now, time.Hour))
	wantResumed("host:1", false)
}
