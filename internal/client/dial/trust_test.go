package dial

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An owner is whoever listens at an address.
type owner struct {
	cluster string
	servers []string
	refusal pb.Code
	paused  bool
}

var (
	abc    = []string{"a:1", "b:1", "c:1"}
	ours   = &owner{cluster: "ours", servers: abc}
	theirs = &owner{cluster: "theirs", servers: []string{"c:1"}}
)

// owners gives each address its owner. Nobody listens at the rest.
type owners struct {
	mu    sync.Mutex
	at    map[string]*owner
	dials int
}

func (o *owners) set(a, b, c *owner) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.at = map[string]*owner{"a:1": a, "b:1": b, "c:1": c}
}

func (o *owners) dial(_ context.Context, addr string) (net.Conn, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dials++
	if o.at[addr] == nil {
		return nil, errors.New("connection refused")
	}
	near, far := net.Pipe()
	go o.at[addr].serve(far, addr)
	return near, nil
}

func (o *owner) serve(conn net.Conn, addr string) {
	defer conn.Close()
	var hello pb.Hello
	_, body, err := wire.NewReader(conn).Next()
	if err != nil || wire.ParseMessage(body, &hello) != nil {
		return
	}
	switch out := wire.NewOutbox(conn, 1<<20); {
	case o.paused:
	case o.refusal != pb.Code_CODE_UNSUPPORTED_VERSION && hello.Cluster != "" && hello.Cluster != o.cluster:
		out.SendMessage(wire.TypeError, pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "this is %s", o.cluster))
	case o.refusal != 0:
		out.SendMessage(wire.TypeError, pb.Errorf(o.refusal, "no"))
	default:
		out.SendMessage(wire.TypeWelcome, &pb.Welcome{Cluster: o.cluster, Self: addr, Doors: o.servers, Servers: o.servers})
	}
	_, _ = io.Copy(io.Discard, conn)
}

func (o *owners) first(t *testing.T, config Config) (*Finder, error) {
	config.Dialer, config.Clock = o.dial, clock.System{}
	f := NewFinder(config)
	conn, err := f.First(t.Context())
	if err == nil {
		conn.Close()
	}
	return f, err
}

// reconnect follows the plan for a client whose connection has ended.
func reconnect(ctx context.Context, f *Finder) (conn *Conn, err error) {
	for conn == nil && err == nil {
		if step := f.Plan(State{Need: NeedDoor}); step.Dial != "" {
			conn, err = f.Dial(ctx, step)
		} else {
			err = clock.Sleep(ctx, f.config.Clock, step.Wait)
		}
	}
	return conn, err
}

func TestANewClientNeverSettlesOnAStranger(t *testing.T) {
	locked := &owner{cluster: "ours", servers: abc, refusal: pb.Code_CODE_UNAUTHENTICATED}
	for name, c := range map[string]struct {
		a, b, c *owner
		config  Config
		want    pb.Code
	}{
		"the others are well":        {ours, ours, theirs, Config{Addrs: abc}, 0},
		"one other is well":          {nil, ours, theirs, Config{Addrs: abc}, 0},
		"one other is paused":        {&owner{paused: true}, ours, theirs, Config{Addrs: abc}, 0},
		"the stranger wants a key":   {ours, ours, &owner{cluster: "theirs", refusal: pb.Code_CODE_UNAUTHENTICATED}, Config{Addrs: abc}, 0},
		"the others are down":        {nil, nil, theirs, Config{Addrs: abc}, pb.Code_CODE_WRONG_CLUSTER},
		"the others are paused":      {&owner{paused: true}, &owner{paused: true}, theirs, Config{Addrs: abc}, pb.Code_CODE_WRONG_CLUSTER},
		"it is one against one":      {nil, &owner{cluster: "ours", servers: abc[:2]}, theirs, Config{Addrs: abc[1:]}, pb.Code_CODE_WRONG_CLUSTER},
		"the other lists both":       {ours, ours, theirs, Config{Addrs: abc[1:]}, 0},
		"the other refuses the key":  {locked, locked, theirs, Config{Addrs: abc[1:]}, pb.Code_CODE_WRONG_CLUSTER},
		"the id settles it":          {ours, ours, theirs, Config{Addrs: abc[1:], Cluster: "ours"}, 0},
		"no stranger, two down":      {nil, nil, ours, Config{Addrs: abc}, 0},
		"no stranger, one stale":     {nil, nil, ours, Config{Addrs: []string{"old:1", "c:1"}}, 0},
		"no stranger, other names":   {&owner{cluster: "ours", servers: []string{"x:1"}}, nil, nil, Config{Addrs: abc, NoDiscovery: true}, 0},
		"no stranger, the key wrong": {locked, locked, &owner{paused: true}, Config{Addrs: abc}, pb.Code_CODE_UNAUTHENTICATED},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for range 40 { // the order of the addresses is random
					var o owners
					o.set(c.a, c.b, c.c)
					if f, err := o.first(t, c.config); pb.CodeOf(err) != c.want || c.want == 0 && (err != nil || f.Cluster() != "ours") {
						t.Fatalf("got the cluster %q and %v", f.Cluster(), err)
					}
				}
			})
		})
	}
}

func TestAgreeingAddressesCostOneHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o owners
		o.set(ours, ours, ours)
		if _, err := o.first(t, Config{Addrs: abc}); err != nil || o.dials != 1 {
			t.Fatalf("got %v after %d handshakes", err, o.dials)
		}
	})
}

func TestARunningClientGivesUpOnlyOnAClusterThatIsGone(t *testing.T) {
	newer := &owner{refusal: pb.Code_CODE_UNSUPPORTED_VERSION}
	for name, c := range map[string]struct {
		a, b, c *owner
		config  Config
		lasts   time.Duration
		want    pb.Code
	}{
		"one address is taken":           {nil, nil, theirs, Config{Addrs: abc}, time.Hour, 0},
		"the one given address is taken": {nil, nil, theirs, Config{Addrs: abc[2:]}, time.Hour, 0},
		"it is taken by another version": {nil, nil, newer, Config{Addrs: abc}, time.Hour, 0},
		"a balancer errs for a moment":   {nil, nil, theirs, Config{Addrs: abc[2:], NoDiscovery: true}, 3 * time.Second, 0},
		"most addresses are taken":       {nil, theirs, theirs, Config{Addrs: abc}, time.Minute, pb.Code_CODE_WRONG_CLUSTER},
		"all have another version":       {newer, newer, newer, Config{Addrs: abc}, time.Minute, pb.Code_CODE_UNSUPPORTED_VERSION},
		"the key is revoked": {theirs, nil, &owner{cluster: "ours", refusal: pb.Code_CODE_UNAUTHENTICATED},
			Config{Addrs: abc}, time.Second, pb.Code_CODE_UNAUTHENTICATED},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var o owners
				o.set(ours, ours, ours)
				f, err := o.first(t, c.config)
				if err != nil {
					t.Fatal(err)
				}
				o.set(c.a, c.b, c.c)
				defer time.AfterFunc(c.lasts, func() { o.set(ours, ours, ours) }).Stop()
				conn, err := reconnect(t.Context(), f)
				if err == nil {
					conn.Close()
				}
				if pb.CodeOf(err) != c.want || c.want == 0 && err != nil {
					t.Fatalf("got %v", err)
				}
			})
		})
	}
}

type connTo struct {
	net.Conn
	peer net.Addr
}

func (c connTo) RemoteAddr() net.Addr { return c.peer }

func TestTheKeyLeavesLoopbackOnlyWithTLSOrConsent(t *testing.T) {
	for _, c := range []struct {
		addr, peer string
		access     Access
		refused    bool
	}{
		{"127.0.0.2:1", "127.0.0.2", Access{Key: "k"}, false},
		{"[::1]:1", "::1", Access{Key: "k"}, false},
		{"localhost:1", "127.0.0.1", Access{Key: "k"}, false},
		{"192.0.2.1:1", "192.0.2.1", Access{Key: "k"}, true},
		{"localhost:1", "192.0.2.1", Access{Key: "k"}, true},
		{"door.invalid:1", "127.0.0.1", Access{Key: "k"}, true}, // through a proxy
		{"192.0.2.1:1", "192.0.2.1", Access{}, false},
		{"192.0.2.1:1", "192.0.2.1", Access{Key: "k", AllowCleartextKey: true}, false},
		{"192.0.2.1:1", "192.0.2.1", Access{Key: "k", CA: &CA{}}, false},
	} {
		c.access.Dialer = func(context.Context, string) (net.Conn, error) {
			near, _ := net.Pipe()
			return connTo{near, &net.TCPAddr{IP: net.ParseIP(c.peer)}}, nil
		}
		if _, err := c.access.Connect(t.Context(), c.addr); errors.Is(err, ErrCleartextKey) != c.refused || !c.refused && err != nil {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestADiscoveredDoorGetsNoCleartextKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		door := &owner{cluster: "ours", servers: abc}
		o := owners{at: map[string]*owner{"localhost:1": door, "a:1": door}}
		f, err := o.first(t, Config{Addrs: []string{"localhost:1"}, Access: Access{Key: "k"}})
		if err != nil {
			t.Fatal(err)
		}
		o.set(door, door, door)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute/2)
		defer cancel()
		if conn, err := reconnect(ctx, f); err == nil || !strings.Contains(f.Obstacles(), "a:1: the key was not sent") {
			t.Fatalf("got %v, %v, and the obstacles %q", conn, err, f.Obstacles())
		}
	})
}
