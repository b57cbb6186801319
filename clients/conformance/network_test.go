package conformance

import (
	"net"
	"sync"
	"sync/atomic"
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

	mu       sync.Mutex
	changed  *sync.Cond
	held     []direction // for each door
	conns    map[net.Conn]bool
	withheld map[direction]int // how many reads wait to be passed on
}

func newNetwork(t *testing.T, doors []string) *network {
	n := &network{held: make([]direction, len(doors)), conns: map[net.Conn]bool{}, withheld: map[direction]int{}}
	n.changed = sync.NewCond(&n.mu)
	t.Cleanup(n.reset)
	for i, door := range doors {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		n.addrs = append(n.addrs, l.Addr().String())
		go func() {
			for {
				client, err := l.Accept()
				if err != nil {
					return
				}
				go n.join(i, client, door)
			}
		}()
	}
	return n
}

func (n *network) join(i int, client net.Conn, addr string) {
	door, err := net.Dial("tcp", addr)
	if err != nil {
		_ = client.Close()
		return
	}
	n.mu.Lock()
	n.conns[client], n.conns[door] = true, true
	n.mu.Unlock()
	go n.carry(i, requests, client, door)
	n.carry(i, replies, door, client)
}

func (n *network) carry(door int, way direction, from, to net.Conn) {
	defer to.Close()
	defer from.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, err := from.Read(buffer)
		if way == replies {
			time.Sleep(time.Duration(n.delay.Load()))
		}
		n.mu.Lock()
		n.withheld[way]++
		for n.held[door]&way != 0 && n.conns[from] {
			n.changed.Wait()
		}
		n.withheld[way]--
		n.mu.Unlock()
		if _, writeErr := to.Write(buffer[:size]); err != nil || writeErr != nil {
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
