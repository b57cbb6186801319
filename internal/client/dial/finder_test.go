package dial

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

type behaviour int

const (
	down behaviour = iota
	well
	paused
	leaderless
	foreign
)

// fakeCluster has the gateways g1:1 to g3:1 and the server s:1, reached through pipes.
type fakeCluster struct {
	mu    sync.Mutex
	doors map[string]behaviour
	dials int
}

func (c *fakeCluster) set(addr string, b behaviour) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doors[addr] = b
}

func (c *fakeCluster) dial(_ context.Context, addr string) (net.Conn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dials++
	if c.doors[addr] == down {
		return nil, errors.New("connection refused")
	}
	near, far := net.Pipe()
	go serve(far, addr, c.doors[addr])
	return near, nil
}

func serve(conn net.Conn, addr string, b behaviour) {
	defer conn.Close()
	if b == paused {
		_, _ = io.Copy(io.Discard, conn)
		return
	}
	in, out := wire.NewReader(conn), wire.NewOutbox(conn, 1<<20)
	for {
		switch t, _, err := in.Next(); {
		case err != nil:
			return
		case b == foreign:
			out.SendMessage(wire.TypeError, pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "this is another cluster"))
		case t == wire.TypeHello:
			out.SendMessage(wire.TypeWelcome, &pb.Welcome{Cluster: "c", Self: addr, Doors: []string{"g1:1", "g2:1", "g3:1"}, Servers: []string{"s:1"}})
		case b == well:
			out.Send(wire.TypeProbed, func(b []byte) []byte { return append(b, 1) })
		default:
			out.Send(wire.TypeProbed, func(b []byte) []byte { return append(b, 0) })
		}
	}
}

func connect(t *testing.T, noDiscovery bool) (*fakeCluster, *Finder, string) {
	t.Helper()
	c := &fakeCluster{doors: map[string]behaviour{"s:1": well, "g1:1": well, "g2:1": well, "g3:1": well}}
	f := NewFinder(Config{Addrs: []string{"s:1"}, NoDiscovery: noDiscovery, Access: Access{Dialer: c.dial}, Clock: clock.System{}})
	conn, err := f.First(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	return c, f, conn.Addr
}

func TestClientsOfOneAddressSpreadOverTheGateways(t *testing.T) {
	at := map[string]int{}
	for range 300 {
		_, _, addr := connect(t, false)
		at[addr]++
	}
	if at["s:1"] > 0 || min(at["g1:1"], at["g2:1"], at["g3:1"]) < 50 {
		t.Fatalf("the clients are at %v", at)
	}
	if _, _, addr := connect(t, true); addr != "s:1" {
		t.Fatalf("without discovery the client is at %s", addr)
	}
}

func TestAnotherPassesOverDoorsThatAreNoBetter(t *testing.T) {
	for why, bad := range map[Reason]behaviour{Dead: foreign, Silent: paused, CutOff: leaderless, Unlisted: leaderless} {
		t.Run(string(why), func(t *testing.T) {
			t.Parallel()
			c, f, _ := connect(t, false)
			c.set("g1:1", bad)
			c.set("g2:1", bad)
			conn, err := f.Another(t.Context(), "s:1", why)
			if err != nil || conn.Addr != "g3:1" {
				t.Fatalf("got %+v, %v", conn, err)
			}
			conn.Close()
		})
	}
}

func TestAnOutageIsWaitedOutQuietly(t *testing.T) {
	t.Parallel()
	c, f, from := connect(t, false)
	for addr := range c.doors {
		c.set(addr, leaderless)
	}
	c.dials = 0
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := f.Another(ctx, from, CutOff)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !errors.Is(err, context.DeadlineExceeded) || c.dials > 5 {
		t.Fatalf("got %v after %d attempts", err, c.dials)
	}
}

func TestAReplacedClusterEndsTheSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f, from := connect(t, false)
		for addr := range c.doors {
			c.set(addr, down)
		}
		c.set("s:1", foreign)
		if _, err := f.Another(t.Context(), from, Dead); pb.CodeOf(err) != pb.Code_CODE_WRONG_CLUSTER {
			t.Fatalf("got %v", err)
		}
	})
}

func TestOneAnswerOfAStrangerDoesNotEndTheSearchLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f, from := connect(t, false)
		for addr := range c.doors {
			c.set(addr, down)
		}
		c.set("s:1", foreign)
		time.AfterFunc(time.Second, func() { c.set("s:1", paused) })
		time.AfterFunc(2*replacedAfter, func() { c.set("s:1", well) })
		conn, err := f.Another(t.Context(), from, Dead)
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	})
}

func TestOnlyANewDoorsShareOfClientsMoves(t *testing.T) {
	clk := new(clock.Manual)
	welcome := func(doors ...string) *pb.Welcome { return &pb.Welcome{Self: "a", Doors: doors} }
	moved := 0
	for range 3000 {
		f := NewFinder(Config{Clock: clk})
		f.Learn(welcome("a", "b"))
		clk.Advance(time.Hour)
		if f.Learn(welcome("a")) != "" || f.Learn(welcome("a", "b")) != "" {
			t.Fatal("a client moved because a door was left out for a moment")
		}
		if f.Learn(welcome("a", "b", "c")) == Uneven {
			moved++
		}
		if why := f.Learn(welcome("b", "c")); why != Unlisted {
			t.Fatalf("at a door that is shutting down, got %q", why)
		}
	}
	if moved < 800 || moved > 1200 {
		t.Fatalf("%d of 3000 clients moved to the third door", moved)
	}
}

func TestTheOldDoorHasTimeToRecoverWhenAnOutageEnds(t *testing.T) {
	t.Parallel()
	c, f, from := connect(t, false)
	for addr := range c.doors {
		c.set(addr, leaderless)
	}
	const outage = time.Second
	began := time.Now()
	recovered := make(chan time.Duration, 8)
	f.config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		if at := time.Since(began); at > outage {
			c.set(addr, well)
			recovered <- at
		}
		return c.dial(ctx, addr)
	}
	conn, err := f.Another(t.Context(), from, CutOff)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	if waited := time.Since(began) - <-recovered; waited < grace {
		t.Fatalf("moved %v after another door had a leader", waited)
	}
}

// move runs a search, adopts what it finds, and says how long that took.
func move(t *testing.T, f *Finder, from *string, why Reason) time.Duration {
	t.Helper()
	began := time.Now()
	conn, err := f.Another(t.Context(), *from, why)
	if err != nil {
		t.Fatal(err)
	}
	f.Adopt(conn)
	conn.Close()
	*from = conn.Addr
	return time.Since(began)
}

func TestAClientThatStaysCutOffMovesSoonAfterALongOutage(t *testing.T) {
	for outage := 30 * time.Second; outage < 40*time.Second; outage += 170 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c, f, _ := connect(t, false)
			c.doors = map[string]behaviour{"g1:1": leaderless, "g2:1": down, "g3:1": down, "s:1": leaderless}
			time.AfterFunc(outage, func() { c.set("s:1", well) })
			at := "g1:1"
			if late := move(t, f, &at, CutOff) - outage; late > outageGap+firstGap+grace {
				t.Fatalf("it moved %v after the outage", late)
			}
		})
	}
}

func TestAClientGoesToTheListedDoorThatItsOwnNames(t *testing.T) {
	for to, want := range map[string]Reason{"b": Uneven, "a": "", "unlisted": ""} {
		f := NewFinder(Config{Clock: new(clock.Manual)})
		f.Learn(&pb.Welcome{Self: "a", Doors: []string{"a", "b", "c"}})
		why := f.Learn(&pb.Welcome{Self: "a", Doors: []string{"a", "b", "c"}, MoveTo: to})
		if why != want || why == Uneven && !slices.Equal(f.alternatives("a", why), []string{to}) {
			t.Errorf("sent to %s, the client has the reason %q and would try %v", to, why, f.alternatives("a", why))
		}
	}
}
