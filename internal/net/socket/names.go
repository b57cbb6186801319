package socket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/wake"
)

const (
	// freshWait is how long a lookup may take before dials use the name's last addresses. A sound name server is
	// quicker, so a node that has moved is found at the first try.
	freshWait = 50 * time.Millisecond
	// A lookup that takes slowLookup is logged, and then no other for warnEvery.
	slowLookup, warnEvery = time.Second, time.Minute
	// headStart is how long an address has to itself before the name's next one is dialled beside it.
	headStart = 100 * time.Millisecond
	maxNames  = 4096
)

// names keeps a slow name server from holding up dials.
//
// The resolver gives a silent name server 5 s before it asks the next, which is longer than most dials may take. So a
// lookup runs to its end whoever still waits, and meanwhile the last answer serves. The handshake checks who is there.
type names struct {
	resolve func(ctx context.Context, host string) ([]net.IPAddr, error)
	clock   clock.Clock

	mu     sync.Mutex
	byHost map[string]*name
	quiet  bool
	// places has each address's place in line for the next dial. One that has had no turn is at 0.
	places map[endpoint]int
	turns  int
}

type endpoint struct{ network, addr string }

func endpointOf(a net.Addr) endpoint { return endpoint{a.Network(), a.String()} }

type name struct {
	addrs  []net.IPAddr
	lookup *lookup // under way, or nil
}

type lookup struct {
	late, done chan struct{}
	err        error
}

var machineNames = &names{resolve: net.DefaultResolver.LookupIPAddr, clock: clock.System{}}

// Prepare looks up the host of an address that has not been dialled yet, so that its first dial need not wait.
func Prepare(addr string) { machineNames.prepare(addr) }

// hostName returns the parts of an address whose host must be looked up.
func hostName(addr string) (host, port string, ok bool) {
	host, port, err := net.SplitHostPort(addr)
	_, notNumeric := netip.ParseAddr(host)
	return host, port, err == nil && host != "" && notNumeric != nil
}

func (ns *names) prepare(addr string) {
	if host, _, ok := hostName(addr); ok {
		ns.mu.Lock()
		defer ns.mu.Unlock()
		if ns.byHost[host] == nil {
			ns.lookUp(host, nil)
		}
	}
}

// lookUp starts a lookup, unless one is under way. It needs the lock.
func (ns *names) lookUp(host string, logger *slog.Logger) *name {
	n := ns.byHost[host]
	if n == nil {
		if ns.byHost == nil || len(ns.byHost) >= maxNames {
			ns.byHost = map[string]*name{}
		}
		n = &name{}
		ns.byHost[host] = n
	}
	if n.lookup != nil {
		return n
	}
	l, began := &lookup{late: make(chan struct{}), done: make(chan struct{})}, ns.clock.Now()
	n.lookup = l
	late := ns.clock.AfterFunc(freshWait, func() { close(l.late) })
	go func() {
		addrs, err := ns.resolve(context.Background(), host) // the resolver has time limits of its own
		late.Stop()
		ns.mu.Lock()
		defer ns.mu.Unlock()
		if refusal, ok := errors.AsType[*net.DNSError](err); err == nil || ok && refusal.IsNotFound {
			n.addrs = addrs
		}
		if took := ns.clock.Now().Sub(began); took >= slowLookup && logger != nil && !ns.quiet {
			logger.Warn("looking up a name was slow, so its last known address is used meanwhile: check the name servers", "name", host, "took", took, "err", err)
			ns.quiet = true
			ns.clock.AfterFunc(warnEvery, ns.mayWarn)
		}
		n.lookup, l.err = nil, err
		close(l.done)
	}()
	return n
}

func (ns *names) mayWarn() {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.quiet = false
}

// addresses returns at least one, or an error.
func (ns *names) addresses(ctx context.Context, host string, logger *slog.Logger) ([]net.IPAddr, error) {
	ns.mu.Lock()
	n := ns.lookUp(host, logger)
	l, late := n.lookup, n.lookup.late
	if len(n.addrs) == 0 {
		late = nil
	}
	ns.mu.Unlock()
	select {
	case <-l.done:
	case <-late:
	case <-ctx.Done():
		return nil, fmt.Errorf("looking up %s: no name server has answered yet: %w", host, ctx.Err())
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if len(n.addrs) > 0 {
		return n.addrs, nil
	} else if l.err != nil {
		return nil, l.err
	}
	return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
}

// inTurn has a dial begin at the address that has waited longest for its turn, in whatever order the name server answers.
// The kernel of a hung process still takes connections, and no dial of UDP fails, so the first address would win every time.
func (ns *names) inTurn(network string, ips []net.IPAddr, port string) (addrs []string) {
	for _, ip := range ips {
		addrs = append(addrs, net.JoinHostPort(ip.String(), port))
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.places == nil || len(ns.places) >= maxNames {
		ns.places = map[endpoint]int{}
	}
	slices.SortStableFunc(addrs, func(a, b string) int { return ns.places[endpoint{network, a}] - ns.places[endpoint{network, b}] })
	ns.turns++
	ns.places[endpoint{network, addrs[0]}] = ns.turns
	return addrs
}

// connected counts the turn of an address that has outrun the first. Datagrams begin where a connection was made.
func (ns *names) connected(conn net.Conn) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	ns.turns++
	to := endpointOf(conn.RemoteAddr())
	ns.places[to] = ns.turns
	if to.network = "udp"; ns.places[to] == 0 {
		ns.places[to] = -ns.turns
	}
}

// Addresses returns how many addresses a host had when it was last looked up, or 0.
func Addresses(addr string) int {
	host, _, _ := hostName(addr)
	machineNames.mu.Lock()
	defer machineNames.mu.Unlock()
	if n := machineNames.byHost[host]; n != nil {
		return len(n.addrs)
	}
	return 0
}

// Answered says that a datagram has come on a socket. If that was dialled by name, its address is the next to be dialled.
func Answered(conn net.Conn) { machineNames.answered(conn) }

func (ns *names) answered(conn net.Conn) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapper.NetConn()
	}
	if _, ok := conn.(*net.UDPConn); !ok || conn.RemoteAddr() == nil { // it was not dialled here
		return
	}
	to := endpointOf(conn.RemoteAddr())
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.turns++; ns.places[to] != 0 {
		ns.places[to] = -ns.turns
	}
}

// dial returns the first connection to any of a name's addresses, or else the first failure.
func (ns *names) dial(ctx context.Context, network, addr string, logger *slog.Logger) (net.Conn, error) {
	host, port, ok := hostName(addr)
	if !ok {
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	ips, err := ns.addresses(ctx, host, logger)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	addrs := ns.inTurn(network, ips, port)
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	try := func(addr string) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		select {
		case results <- result{conn, err}:
		case <-returned:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	due := wake.NewBell()
	timer := ns.clock.AfterFunc(headStart, due.Ring)
	defer timer.Stop()
	for started, failed := 0, 0; failed < len(addrs); {
		if started < len(addrs) {
			go try(addrs[started])
			started++
			timer.Reset(headStart)
		}
		select {
		case <-due:
		case r := <-results:
			if r.err == nil {
				ns.connected(r.conn)
				return r.conn, nil
			}
			err, failed = cmp.Or(err, r.err), failed+1
		}
	}
	return nil, err
}
