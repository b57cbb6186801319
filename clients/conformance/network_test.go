package conformance

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// direction is a set of the ways in which bytes can go.
type direction uint8

const (
	requests direction = 1 << iota
	replies
	nothing, everything direction = 0, requests | replies
)

// network is a proxy before each door. It works on bytes, so it treats every protocol alike.
type network struct {
	addrs []string
	delay atomic.Int64 // of each read from a door
	lag   atomic.Int64 // of every byte from a door, however many reads are on their way
	rate  atomic.Int64 // in bytes a second, for each way of each connection
	mtu   atomic.Int64 // if not 0, a longer read is lost, and so is all that follows it on its connection
	// hangUp, if not 0, is how long a new connection is ignored before it is closed.
	hangUp            atomic.Int64
	dropsFramesAtOnce atomic.Bool // during hangUp
	// While forgetting is set, a door silently forgets each connection on which the client sends. It resets that at any later byte.
	forgetting atomic.Bool
	// freezeAbove, if not 0, has the next longer read from the client lost, with all that follows it. The connection stays open.
	freezeAbove atomic.Int64

	lossPercent atomic.Int64 // of the datagrams that are relayed

	// moved, unless it is nil, has what has taken the place of each door.
	moved atomic.Pointer[[]string]

	relays      []net.PacketConn
	open        []atomic.Int64 // its connections at each door
	dials, sent atomic.Int64   // the client's connections and bytes so far
	answered    []atomic.Int64 // the bytes that each door has sent it

	mu       sync.Mutex
	changed  *sync.Cond
	held     []direction // for each door
	conns    map[net.Conn]bool
	withheld map[direction]int // how many reads wait to be passed on
	dropped  []droppedDial     // by hangUp
}

type droppedDial struct {
	at     time.Time
	door   int
	frames bool
}

func newNetwork(t *testing.T, doors []string) *network {
	listeners, relays := make([]net.Listener, len(doors)), make([]net.PacketConn, len(doors))
	for i := range doors {
		listeners[i], relays[i] = listenToBoth(t)
	}
	return networkAt(t, listeners, relays, doors, func() {})
}

func networkAt(t *testing.T, listeners []net.Listener, relays []net.PacketConn, doors []string, accepted func()) *network {
	n := &network{relays: relays, held: make([]direction, len(doors)), conns: map[net.Conn]bool{}, withheld: map[direction]int{}}
	n.answered = make([]atomic.Int64, len(doors))
	n.open = make([]atomic.Int64, len(doors))
	n.changed = sync.NewCond(&n.mu)
	t.Cleanup(n.reset)
	for i, l := range listeners {
		n.addrs = append(n.addrs, l.Addr().String())
		go func() {
			for {
				client, err := l.Accept()
				if err != nil {
					return
				}
				accepted()
				go n.join(i, client, doors[i])
			}
		}()
	}
	return n
}

// listenToBoth finds a port that is free for UDP too.
func listenToBoth(t *testing.T) (net.Listener, net.PacketConn) {
	listeners, relays := listenToAll(t, "127.0.0.1")
	return listeners[0], relays[0]
}

// listenToAll finds a port that is free for TCP and UDP at each of these addresses.
func listenToAll(t *testing.T, ips ...string) (listeners []net.Listener, relays []net.PacketConn) {
	port := "0"
	for _, ip := range ips {
		var relay net.PacketConn
		l, err := net.Listen("tcp", net.JoinHostPort(ip, port))
		if err == nil {
			t.Cleanup(func() { _ = l.Close() })
			_, port, _ = net.SplitHostPort(l.Addr().String())
			relay, err = net.ListenPacket("udp", l.Addr().String())
		}
		switch {
		case errors.Is(err, syscall.EADDRINUSE):
			return listenToAll(t, ips...)
		case errors.Is(err, syscall.EADDRNOTAVAIL) && len(listeners) > 0:
			t.Skip("there is no second loopback address:", err)
		case err != nil:
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = relay.Close() })
		listeners, relays = append(listeners, l), append(relays, relay)
	}
	return listeners, relays
}

// relayDatagrams lets UDP pass between the client and each door, whatever happens to its connections.
func (n *network) relayDatagrams(doors []string) {
	for i, relay := range n.relays {
		door := net.UDPAddrFromAddrPort(netip.MustParseAddrPort(doors[i]))
		go func() {
			buffer := make([]byte, 2048)
			for client := net.Addr(door); ; {
				size, from, err := relay.ReadFrom(buffer)
				if err != nil {
					return
				}
				to := client
				if from.String() != door.String() {
					client, to = from, door
				}
				if rand.Int64N(100) >= n.lossPercent.Load() {
					_, _ = relay.WriteTo(buffer[:size], to) // a datagram may be lost
				}
			}
		}()
	}
}

func (n *network) join(i int, client net.Conn, addr string) {
	n.dials.Add(1)
	if after := n.hangUp.Load(); after > 0 {
		at, first := time.Now(), make([]byte, 1)
		time.AfterFunc(time.Duration(after), func() { _ = client.Close() })
		if _, _ = client.Read(first); isFrame(first) && n.dropsFramesAtOnce.Load() {
			_ = client.Close()
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		n.dropped = append(n.dropped, droppedDial{at, i, isFrame(first)})
		return
	}
	if moved := n.moved.Load(); moved != nil {
		addr = (*moved)[i]
	}
	door, err := net.Dial("tcp", addr)
	if err != nil {
		_ = client.Close()
		return
	}
	n.mu.Lock()
	n.conns[client], n.conns[door] = true, true
	n.mu.Unlock()
	n.open[i].Add(1)
	defer n.open[i].Add(-1)
	go n.carry(i, requests, client, door)
	n.carry(i, replies, door, client)
}

func (n *network) carry(door int, way direction, from, to net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	wire := make(chan chunk, 16)
	defer close(wire)
	go func() {
		defer to.Close()
		defer from.Close()
		for c := range wire {
			time.Sleep(time.Until(c.due))
			if _, err := to.Write(c.data); err != nil {
				_ = from.Close()
			}
		}
	}()
	buffer := make([]byte, 64<<10)
	for forgotten := false; ; {
		size, err := from.Read(buffer)
		if way == requests && err == nil && n.forgetting.Load() {
			forgotten = true
			continue
		} else if forgotten {
			return
		}
		if above := n.freezeAbove.Load(); way == requests && above > 0 && int64(size) > above && n.freezeAbove.CompareAndSwap(above, 0) {
			_, _ = io.Copy(io.Discard, from)
			return
		}
		if mtu := n.mtu.Load(); mtu > 0 && int64(size) > mtu {
			_ = from.SetReadDeadline(time.Now().Add(12 * time.Second)) // as TCP gives up in the end
			_, _ = io.Copy(io.Discard, from)
			return
		}
		if rate := n.rate.Load(); rate > 0 {
			time.Sleep(time.Duration(size) * time.Second / time.Duration(rate))
		}
		var lag time.Duration
		if way == replies {
			time.Sleep(time.Duration(n.delay.Load()))
			n.answered[door].Add(int64(size))
			lag = time.Duration(n.lag.Load())
		} else {
			n.sent.Add(int64(size))
		}
		n.mu.Lock()
		n.withheld[way]++
		for n.held[door]&way != 0 && n.conns[from] {
			n.changed.Wait()
		}
		n.withheld[way]--
		n.mu.Unlock()
		if wire <- (chunk{slices.Clone(buffer[:size]), time.Now().Add(lag)}); err != nil {
			return
		}
	}
}

// hold keeps back what goes these ways, at these doors or else at all, and lets the rest pass. Connections stay open.
func (n *network) hold(ways direction, doors ...int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range n.held {
		if n.held[i] = nothing; len(doors) == 0 {
			n.held[i] = ways
		}
	}
	for _, i := range doors {
		n.held[i] = ways
	}
	n.changed.Broadcast()
}

func (n *network) withholds(way direction) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.withheld[way] > 0
}

// reset breaks every connection, so that what was kept back is lost, and lets new ones pass.
func (n *network) reset() {
	n.mu.Lock()
	for conn := range n.conns {
		_ = conn.Close()
	}
	clear(n.conns)
	n.mu.Unlock()
	n.hold(nothing)
}
