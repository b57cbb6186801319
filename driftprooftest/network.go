package driftprooftest

import (
	"context"
	"net"
	"slices"
	"sync"

	"github.com/driftproof/driftproof"
)

// Network lies between a client and the cluster, so that a test can cut the client off and watch
// its leases be suspended and lost. The zero value is ready, and it is safe for concurrent use.
//
//	var network driftprooftest.Network
//	client := cluster.Client(network.Attach)
//	network.Cut()
type Network struct {
	mu      sync.Mutex
	cut     bool
	oneWay  bool
	doors   []string      // those that are cut off; empty for all
	changed chan struct{} // closed at the next change
}

// Attach has a client connect through the network.
func (n *Network) Attach(config *driftproof.Config) { config.Dialer = n.dial }

// Cut holds back all traffic with these doors, or with every door if none is given. As in a real
// partition, connections stay open and silent. It replaces any earlier cut.
func (n *Network) Cut(doors ...string) { n.set(true, false, doors) }

// CutReplies is Cut in one direction: the cluster still hears the client.
func (n *Network) CutReplies(doors ...string) { n.set(true, true, doors) }

// Heal ends the cut. Connections that are still open deliver what was held back.
func (n *Network) Heal() { n.set(false, false, nil) }

func (n *Network) set(cut, oneWay bool, doors []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut, n.oneWay, n.doors = cut, oneWay, slices.Clone(doors)
	if n.changed != nil {
		close(n.changed)
	}
	n.changed = make(chan struct{})
}

// pass waits until traffic may pass, and says whether that came before stop was closed.
func (n *Network) pass(door string, reply bool, stop <-chan struct{}) bool {
	for {
		n.mu.Lock()
		held := n.cut && (reply || !n.oneWay) && (len(n.doors) == 0 || slices.Contains(n.doors, door))
		changed := n.changed
		n.mu.Unlock()
		if !held {
			return true
		}
		select {
		case <-changed:
		case <-stop:
			return false
		}
	}
}

func (n *Network) dial(ctx context.Context, addr string) (net.Conn, error) {
	if !n.pass(addr, true, ctx.Done()) {
		return nil, ctx.Err()
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	open, closed := context.WithCancel(context.Background())
	return &conn{Conn: socket, network: n, door: addr, open: open, closed: closed}, nil
}

type conn struct {
	net.Conn
	network *Network
	door    string
	open    context.Context
	closed  context.CancelFunc
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.network.pass(c.door, true, c.open.Done()) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	if !c.network.pass(c.door, false, c.open.Done()) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func (c *conn) Close() error {
	c.closed()
	return c.Conn.Close()
}
