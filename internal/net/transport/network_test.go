package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/version"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// serve starts a node whose Raft and Link services say who dialled, and then echo.
func serve(t testing.TB, c Config) (*Network, string) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	c.SelfAddr = l.Addr().String()
	n := New(c)
	for _, svc := range []Service{Raft, Link} {
		n.Handle(svc, func(conn net.Conn, from uint64) {
			defer conn.Close()
			fmt.Fprint(conn, from)
			_, _ = io.Copy(conn, struct{ io.Reader }{conn})
		})
	}
	n.Serve(l)
	t.Cleanup(n.Close)
	return n, c.SelfAddr
}

func at(id uint64, addr string) *pb.Member { return &pb.Member{Id: id, PeerAddr: addr} }

func certified(t *testing.T, ca *security.Authority, id uint64) *security.Node {
	dir, self := t.TempDir(), security.Identity{Cluster: "c", Server: id}
	if err := ca.Issue(dir, self, nil, time.Now(), time.Hour); err != nil {
		t.Fatal(err)
	}
	return must(security.Load(security.FilesIn(dir), self, clock.System{}))
}

func TestBytesArriveAndCloseEndsConnections(t *testing.T) {
	ca := must(security.NewAuthority(t.TempDir(), "c", time.Now()))
	for _, way := range []string{"tcp", "tls", "memory"} {
		t.Run(way, func(t *testing.T) {
			one, two := Config{Cluster: "c", Self: 1}, Config{Cluster: "c", Self: 2}
			if way == "tls" {
				one.TLS, two.TLS = certified(t, ca, 1), certified(t, ca, 2)
			}
			server, addr := serve(t, one)
			dialler, from := New(two), "2"
			if way == "memory" {
				dialler, from = server, "1"
			}
			defer dialler.Close()
			conn := must(dialler.Dial(t.Context(), at(1, addr), Raft))
			sent := make([]byte, 5*pipeBuffer+17)
			_, _ = rand.Read(sent)
			go func() { _, _ = conn.Write(sent) }()
			got := make([]byte, 1+len(sent))
			if must(io.ReadFull(conn, got)); string(got[:1]) != from || !bytes.Equal(got[1:], sent) {
				t.Errorf("the server saw node %q, or the echo differs", got[:1])
			}
			server.Close()
			if _, err := conn.Read(got); err == nil {
				t.Error("a read succeeded after Close")
			}
			if _, err := dialler.Dial(t.Context(), at(1, addr), Raft); err == nil {
				t.Error("a dial succeeded after Close")
			}
		})
	}
}

func TestRefusals(t *testing.T) {
	ca := must(security.NewAuthority(t.TempDir(), "c", time.Now()))
	_, plain := serve(t, Config{Cluster: "c", Self: 1})
	_, secure := serve(t, Config{Cluster: "c", Self: 1, TLS: certified(t, ca, 1)})
	_, impostor := serve(t, Config{Cluster: "c", Self: 1, TLS: certified(t, ca, 0)})
	for _, c := range []struct {
		from Config
		addr string
		svc  Service
		want string // empty if it is let in
	}{
		{Config{Cluster: "d", Self: 2}, plain, Raft, `reached server 1 of cluster "c"`},
		{Config{Cluster: "c"}, plain, Raft, "not gateways"},
		{Config{Cluster: "c"}, plain, Link, ""},
		{Config{Cluster: "c", Self: 2}, plain, Blob, "does not offer"},
		{Config{Cluster: "c", Self: 2}, secure, Raft, "TLS"},
		{Config{Cluster: "c", Self: 2, TLS: certified(t, ca, 2)}, plain, Raft, "TLS"},
		{Config{Cluster: "c", Self: 2, TLS: certified(t, ca, 3)}, secure, Raft, "has the certificate of server 3"},
		{Config{Cluster: "c", Self: 2, TLS: certified(t, ca, 0)}, secure, Raft, "has the certificate of a gateway"},
		{Config{Cluster: "c", TLS: certified(t, ca, 0)}, secure, Link, ""},
		{Config{Cluster: "c", Self: 2, TLS: certified(t, ca, 2)}, impostor, Raft, "leads to a gateway"},
	} {
		n := New(c.from)
		_, err := n.Dial(t.Context(), at(1, c.addr), c.svc)
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v to service %d: got %v, want %q", c.from, c.svc, err, c.want)
		}
		n.Close()
	}

	// A client has the CA's certificate, but none of its own.
	client := must(tls.Dial("tcp", secure, &tls.Config{InsecureSkipVerify: true}))
	defer client.Close()
	_, _ = client.Write(wire.AppendFrame(nil, typeHello, hello{Link, 1, 7, security.Identity{Cluster: "c"}, version.First, version.This()}.encode()))
	if _, _, err := readFrame(client); err == nil {
		t.Error("a client with no certificate got an answer")
	}
}

func TestBadHellosGetAReason(t *testing.T) {
	_, addr := serve(t, Config{Cluster: "c", Self: 1})
	for want, sent := range map[string][]byte{
		"clients use its door address": wire.AppendFrame(nil, wire.TypeHello, nil),
		"and the other version 2":      wire.AppendFrame(nil, typeHello, []byte{2}),
		"and the other version 99":     wire.AppendFrame(nil, typeHello, []byte{99}),
		"needs at least":               wire.AppendFrame(nil, typeHello, []byte{protocolVersion}),
		"unknown format version":       {9},
		"checksum":                     {wire.Version, byte(typeHello), 0, 0, 0, 0, 1, 2, 3, 4},
		"at most":                      {wire.Version, byte(typeHello), 0, 0, 0, 1, 0, 0, 0, 0},
	} {
		conn := must(net.Dial("tcp", addr))
		must(conn.Write(sent))
		var refusal pb.Error
		typ, body, err := readFrame(conn)
		if err = errors.Join(err, wire.ParseMessage(body, &refusal), conn.Close()); err != nil || typ != wire.TypeError || !strings.Contains(refusal.Message, want) {
			t.Errorf("got %v and %q, want %q", err, refusal.Message, want)
		}
	}
}

func TestSilenceTimesOut(t *testing.T) {
	manual := new(clock.Manual)
	n, addr := serve(t, Config{Cluster: "c", Self: 1, Clock: manual})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go clock.Every(ctx, clock.System{}, time.Millisecond, func() { manual.Advance(time.Second) })

	silent := must(net.Dial("tcp", addr))
	defer silent.Close()
	if _, err := silent.Read(make([]byte, 1)); err == nil {
		t.Error("a silent connection was answered")
	}
	deaf := must(net.Listen("tcp", "127.0.0.1:0"))
	defer deaf.Close()
	if _, err := n.Dial(ctx, at(2, deaf.Addr().String()), Raft); err == nil {
		t.Error("a dial to a silent port succeeded")
	}
}

func TestPipeDeliversWhatWasWrittenBeforeClose(t *testing.T) {
	a, b := newPipe()
	must(a.Write([]byte("last words")))
	_ = a.Close()
	if got := must(io.ReadAll(b)); string(got) != "last words" {
		t.Errorf("read %q", got)
	}
	if _, err := b.Write([]byte("x")); err == nil {
		t.Error("a write to a closed end succeeded")
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for name, connect := range map[string]func() (net.Conn, net.Conn){
		"memory": newPipe, "net.Pipe": net.Pipe,
		"tcp": func() (net.Conn, net.Conn) {
			l := must(net.Listen("tcp", "127.0.0.1:0"))
			defer l.Close()
			return must(net.Dial("tcp", l.Addr().String())), must(l.Accept())
		},
	} {
		b.Run(name, func(b *testing.B) {
			near, far := connect()
			defer near.Close()
			defer far.Close()
			go func() { _, _ = io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{far}) }()
			buf := make([]byte, 16<<10)
			for b.Loop() {
				must(near.Write(buf))
				must(io.ReadFull(near, buf))
			}
		})
	}
}

func TestStripedBytesArriveInOrder(t *testing.T) {
	server, addr := serve(t, Config{Cluster: "c", Self: 1})
	got := make(chan []byte)
	server.Handle(RaftBulk, Striped(func(conn net.Conn, _ uint64) {
		defer conn.Close()
		got <- must(io.ReadAll(conn))
	}))
	dialler, _ := serve(t, Config{Cluster: "c", Self: 2})
	// The rest of an earlier dial, which broke off, must not spoil this one.
	abandoned := must(dialler.Dial(t.Context(), at(1, addr), RaftBulk))
	must(abandoned.Write(make([]byte, 9)))
	second := must(dialler.Dial(t.Context(), at(1, addr), RaftBulk))
	must(second.Write(make([]byte, 9)))
	ended := make(chan struct{}, 2)
	for _, c := range []net.Conn{abandoned, second} {
		go func() {
			_, _ = c.Read(make([]byte, 1))
			ended <- struct{}{}
		}()
	}
	<-ended // one has displaced the other, which now waits

	conn := must(dialler.DialStriped(t.Context(), at(1, addr), RaftBulk))
	var want []byte
	for _, size := range []int{1, stripeChunk, stripeChunk - 1, 0, stripeChunk + 1, 2 * stripes * stripeChunk, 7} {
		part := make([]byte, size)
		must(rand.Read(part))
		must(conn.Write(part))
		want = append(want, part...)
	}
	if conn.Close(); !bytes.Equal(<-got, want) {
		t.Error("other bytes arrived")
	}
	<-ended
}

func TestAStripedConnectionEndsWithAnyStripe(t *testing.T) {
	server, addr := serve(t, Config{Cluster: "c", Self: 1})
	server.Handle(RaftBulk, Striped(func(conn net.Conn, _ uint64) { _ = conn.(*stripedReader).all[stripes-1].Close() }))
	dialler, _ := serve(t, Config{Cluster: "c", Self: 2})
	conn := must(dialler.DialStriped(t.Context(), at(1, addr), RaftBulk))
	defer conn.Close()
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the read ended with %v", err)
	}
}

func TestAStripedWriteGoesOnWhereAHurriedOneStopped(t *testing.T) {
	from, to := new(stripedWriter), new(stripedReader)
	for i := range stripes {
		from.all[i], to.all[i] = newPipe()
		to.buffers[i] = bufio.NewReader(to.all[i])
	}
	want := make([]byte, stripes*pipeBuffer)
	must(rand.Read(want))
	taken := from.WriteNow(want)
	if again := from.WriteNow(want[taken:]); taken == 0 || taken == len(want) || again != 0 {
		t.Fatalf("connections that nobody reads took %d bytes, and then %d", taken, again)
	}
	go func() {
		must(from.Write(want[taken:]))
		from.Close()
	}()
	if !bytes.Equal(must(io.ReadAll(to)), want) {
		t.Error("other bytes arrived")
	}
}
