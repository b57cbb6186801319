package socket

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// nameServer answers each lookup when the test says so.
type nameServer struct {
	*names
	t       *testing.T
	clock   clock.Manual
	asked   chan struct{}
	answers chan func() ([]net.IPAddr, error)
	log     bytes.Buffer
}

func newNameServer(t *testing.T) *nameServer {
	s := &nameServer{t: t, asked: make(chan struct{}, 10), answers: make(chan func() ([]net.IPAddr, error))}
	s.names = &names{clock: &s.clock, resolve: func(context.Context, string) ([]net.IPAddr, error) {
		s.asked <- struct{}{}
		return (<-s.answers)()
	}}
	return s
}

// answer ends the lookup that is under way.
func (s *nameServer) answer(err error, ips ...string) {
	s.mu.Lock()
	done := s.byHost["db"].lookup.done
	s.mu.Unlock()
	s.answers <- func() (addrs []net.IPAddr, _ error) {
		for _, ip := range ips {
			addrs = append(addrs, net.IPAddr{IP: net.ParseIP(ip)})
		}
		return addrs, err
	}
	<-done
}

// ask returns once a lookup has begun. Its result waits for the first address, or the error.
func (s *nameServer) ask(ctx context.Context) (want func(string)) {
	got := make(chan string, 1)
	go func() {
		if addrs, err := s.addresses(ctx, "db", slog.New(slog.NewTextHandler(&s.log, nil))); err != nil {
			got <- err.Error()
		} else {
			got <- addrs[0].String()
		}
	}()
	<-s.asked
	return func(want string) {
		s.t.Helper()
		if text := <-got; !strings.Contains(text, want) {
			s.t.Fatalf("got %q, not %q", text, want)
		}
	}
}

func TestASlowNameServerHoldsUpOnlyTheFirstDial(t *testing.T) {
	s := newNameServer(t)
	impatient, giveUp := context.WithCancel(t.Context())
	want := s.ask(impatient)
	s.clock.Advance(2 * time.Second)
	giveUp()
	want("looking up db: no name server has answered yet")
	s.answer(nil, "192.0.2.1") // the lookup has outlived its caller
	if !strings.Contains(s.log.String(), "check the name servers") {
		t.Errorf("the log has only %q", &s.log)
	}

	want = s.ask(t.Context())
	s.clock.Advance(freshWait)
	want("192.0.2.1")
	if addrs, _ := s.addresses(t.Context(), "db", nil); len(addrs) != 1 || len(s.asked) != 0 {
		t.Errorf("a second dial got %v, and began %d more lookups", addrs, len(s.asked))
	}
	s.answer(nil, "192.0.2.1")

	for _, step := range []struct {
		err  error
		ips  []string
		want string
	}{
		{nil, []string{"192.0.2.2"}, "192.0.2.2"},
		{&net.DNSError{Err: "server misbehaving", IsTemporary: true}, nil, "192.0.2.2"},
		{&net.DNSError{Err: "no such host", IsNotFound: true}, nil, "no such host"},
	} {
		want = s.ask(t.Context())
		s.answer(step.err, step.ips...)
		want(step.want)
	}
}

func TestAPreparedNameIsDialledAtEachOfItsAddresses(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	_, port, _ := net.SplitHostPort(l.Addr().String())
	s := newNameServer(t)
	s.prepare("db:" + port)
	<-s.asked
	s.answer(nil, "::1", "127.0.0.1")
	if s.prepare("db:" + port); s.byHost["db"].lookup != nil {
		t.Error("a known name was prepared again")
	}

	go func() {
		<-s.asked
		s.answer(errors.New("no name server answers"))
	}()
	conn, err := s.dial(t.Context(), "tcp", "db:"+port, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got := conn.RemoteAddr().String(); got != l.Addr().String() {
		t.Errorf("it reached %s", got)
	}
}

// twoAddresses returns listeners that never accept, as if their processes hung.
func twoAddresses(t *testing.T) (first, second net.Listener, port string) {
	first, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = first.Close() })
	_, port, _ = net.SplitHostPort(first.Addr().String())
	if second, err = net.Listen("tcp", "127.0.0.2:"+port); err != nil {
		t.Skip("there is no second loopback address:", err)
	}
	t.Cleanup(func() { _ = second.Close() })
	return first, second, port
}

func (ns *names) mustReach(t *testing.T, network, port string, want net.Listener) net.Conn {
	t.Helper()
	conn, err := ns.dial(t.Context(), network, "db:"+port, nil)
	if err != nil {
		t.Fatal(err)
	}
	conn = Wrap(conn)
	if _ = conn.Close(); conn.RemoteAddr().String() != want.Addr().String() {
		t.Fatalf("a dial of %s reached %v, and not %v", network, conn.RemoteAddr(), want.Addr())
	}
	return conn
}

func TestDialsOfANameBeginAtEachOfItsAddresses(t *testing.T) {
	first, second, port := twoAddresses(t)
	for _, rotates := range []bool{false, true} {
		ips := []net.IPAddr{{IP: net.IPv4(127, 0, 0, 1)}, {IP: net.IPv4(127, 0, 0, 2)}, {IP: net.IPv6loopback}}
		ns := &names{clock: new(clock.Manual), resolve: func(context.Context, string) ([]net.IPAddr, error) {
			answer := slices.Clone(ips)
			if rotates {
				slices.Reverse(ips[:2])
			}
			return answer, nil
		}}
		for _, want := range []net.Listener{first, second, first, second, first, second} {
			ns.mustReach(t, "tcp", port, want)
		}
	}
}

func TestDatagramsBeginWhereAConnectionWasMadeAndMoveOnUntilAnswered(t *testing.T) {
	first, second, port := twoAddresses(t)
	ns := &names{clock: new(clock.Manual), resolve: func(context.Context, string) ([]net.IPAddr, error) {
		return []net.IPAddr{{IP: net.IPv4(127, 0, 0, 1)}, {IP: net.IPv4(127, 0, 0, 2)}}, nil
	}}
	_ = first.Close()
	ns.mustReach(t, "tcp", port, second)
	ns.mustReach(t, "udp", port, second)
	ns.mustReach(t, "tcp", port, second)
	for range 2 {
		ns.answered(ns.mustReach(t, "udp", port, first))
	}
	ns.mustReach(t, "udp", port, first)
	ns.mustReach(t, "udp", port, second)
}
