//go:build linux

package main

import (
	"io"
	"net"
	"sync"
	"time"
)

// network stands between all processes, as a proxy in front of each port. A cut holds bytes back, so what
// was on its way arrives late when the cut heals.
type network struct {
	callers

	mu        sync.Mutex
	changed   *sync.Cond
	cuts      map[route]int
	delays    map[string]time.Duration
	links     map[net.Conn]route
	listeners []io.Closer
	// tcpOnly names a process whose cuts let datagrams pass.
	tcpOnly string
}

type route struct{ from, to string }

// stranger names a caller that the run did not start itself: the commands that the cli worker runs.
const stranger = "cli"

func newNetwork(running func() map[int]string) *network {
	n := &network{callers: callers{running: running}, cuts: map[route]int{}, delays: map[string]time.Duration{}, links: map[net.Conn]route{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// proxy passes connections to public on to the named node at private.
func (n *network) proxy(name, public, private string) error {
	listener, err := net.Listen("tcp", public)
	if err != nil {
		return err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serve(conn, name, private)
		}
	}()
	return nil
}

func (n *network) serve(front net.Conn, name, private string) {
	defer front.Close()
	back, err := net.DialTimeout("tcp", private, time.Second)
	if err != nil {
		return
	}
	defer back.Close()
	r := route{n.caller(front.RemoteAddr(), front.LocalAddr()), name}
	n.mu.Lock()
	n.links[front], n.links[back] = r, r
	n.mu.Unlock()
	go n.pump(back, front, route{r.to, r.from})
	n.pump(front, back, r)
	n.mu.Lock()
	delete(n.links, front)
	delete(n.links, back)
	n.mu.Unlock()
}

func (n *network) pump(from, to net.Conn, r route) {
	defer to.Close()
	for buffer := make([]byte, 64<<10); ; {
		size, readErr := from.Read(buffer)
		n.mu.Lock()
		for n.cuts[r] > 0 {
			n.changed.Wait()
		}
		delay := n.delays[r.from] + n.delays[r.to]
		n.mu.Unlock()
		time.Sleep(delay)
		if _, err := to.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// cut stops all bytes from some processes to others, until heal is called.
func (n *network) cut(from, to []string) (heal func()) {
	change := func(by int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, f := range from {
			for _, t := range to {
				n.cuts[route{f, t}] += by
			}
		}
		n.changed.Broadcast()
	}
	change(1)
	return func() { change(-1) }
}

// slow delays each piece of up to 64 KiB on the connections of some processes, until heal is called.
func (n *network) slow(names []string, delay time.Duration) (heal func()) {
	change := func(by time.Duration) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, name := range names {
			n.delays[name] += by
		}
	}
	change(delay)
	return func() { change(-delay) }
}

// reset closes every connection of a process.
func (n *network) reset(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for conn, r := range n.links {
		if r.from == name || r.to == name {
			conn.Close()
		}
	}
}

func (n *network) close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
}

// knows says whether a connection has been traced to the named process.
func (n *network) knows(name string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range n.links {
		if r.from == name {
			return true
		}
	}
	return false
}
