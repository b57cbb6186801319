package transport

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// withAndWithoutTLS gives a test the configuration of each node of one cluster.
func withAndWithoutTLS(t *testing.T, test func(t *testing.T, node func(id uint64) Config)) {
	ca := must(security.NewAuthority(t.TempDir(), "c", time.Now()))
	t.Run("plain", func(t *testing.T) {
		test(t, func(id uint64) Config { return Config{Cluster: "c", Self: id} })
	})
	t.Run("tls", func(t *testing.T) {
		test(t, func(id uint64) Config { return Config{Cluster: "c", Self: id, TLS: certified(t, ca, id)} })
	})
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestAnAddressThatLeadsToAnotherServerIsRefused(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, node func(uint64) Config) {
		three, addr := serve(t, node(3))
		two, _ := serve(t, node(2))
		gateway := New(node(0))
		defer gateway.Close()
		const want = `the address of server 1 leads to server 3 of cluster "c"`
		for svc := Raft; svc <= Query; svc++ {
			three.Handle(svc, func(net.Conn, uint64) { t.Errorf("server 3 was given a connection for service %d of server 1", svc) })
			for _, from := range []*Network{two, three, gateway} {
				_, err := from.Dial(t.Context(), at(1, addr), svc)
				wantError(t, err, want)
			}
		}
		_, err := two.DialStriped(t.Context(), at(1, addr), RaftBulk)
		wantError(t, err, want)
	})
}

func TestTheDiallerChecksTheAnswer(t *testing.T) {
	for want, answer := range map[string][]byte{
		"leads to server 3":       wire.AppendFrame(nil, typeHello, hello{from: security.Identity{Cluster: "c", Server: 3}}.encode()),
		`server 1 of cluster "d"`: wire.AppendFrame(nil, typeHello, hello{from: security.Identity{Cluster: "d", Server: 1}}.encode()),
		"and the other version 2": wire.AppendFrame(nil, typeHello, []byte{2}),
	} {
		near, far := newPipe()
		must(far.Write(answer))
		_, err := New(Config{Cluster: "c", Self: 2}).greet(near, at(1, ""), Raft)
		wantError(t, err, want)
	}
}

func TestACloneIsRefusedAndReportedButARestartIsNot(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, node func(uint64) Config) {
		config, manual := node(1), new(clock.Manual)
		config.Clock = manual
		one, addr := serve(t, config)
		original, addr2 := serve(t, node(2))
		clone, _ := serve(t, node(2))
		must(one.Dial(t.Context(), at(2, addr2), Raft))

		const want = "two processes run as server 2"
		for _, svc := range []Service{Raft, Link} {
			_, err := clone.Dial(t.Context(), at(1, addr), svc)
			wantError(t, err, want)
			must(original.Dial(t.Context(), at(1, addr), svc))
		}
		if !strings.Contains(one.Problem(), want) || !strings.Contains(clone.Problem(), want) {
			t.Errorf("server 1 reports %q, and the clone %q", one.Problem(), clone.Problem())
		}

		manual.Advance(reportCloneFor)
		original.Close()
		must(clone.Dial(t.Context(), at(1, addr), Raft))
		if problem := one.Problem(); problem != "" {
			t.Errorf("with one process left, server 1 reports %q", problem)
		}
	})
}

// The first process stays up and holds its connections open, which is how one that has lost power looks from outside.
func TestConnectionsToAProcessAreClosedOnceAnotherAnswersInItsPlace(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, node func(uint64) Config) {
		one, addr := serve(t, node(1))
		old, l := New(node(2)), must(net.Listen("tcp", "127.0.0.1:0"))
		defer old.Close()
		old.Handle(Raft, func(net.Conn, uint64) {})
		old.Serve(l)
		stale := must(one.Dial(t.Context(), at(2, l.Addr().String()), Raft))
		_, addr3 := serve(t, node(3))
		other := must(one.Dial(t.Context(), at(3, addr3), Raft))

		_ = l.Close()
		restarted := New(node(2))
		defer restarted.Close()
		restarted.Serve(must(net.Listen("tcp", l.Addr().String())))
		must(restarted.Dial(t.Context(), at(1, addr), Raft))

		defer time.AfterFunc(30*time.Second, func() {
			t.Error("the connection to the earlier process is still open")
			old.Close()
		}).Stop()
		if _, err := stale.Read(make([]byte, 1)); err == nil {
			t.Error("the earlier process sent something")
		}
		must(other.Read(make([]byte, 1)))
	})
}
