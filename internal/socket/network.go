package socket

import (
	"context"
	"net"
)

// Dialer opens connections, as a net.Dialer does.
type Dialer interface {
	DialContext(ctx context.Context, network, addr string) (net.Conn, error)
}

// Network is where a node gets its connections, so that a test can pass in one that lies in memory.
// Its listeners' addresses are of type *net.TCPAddr.
type Network interface {
	Dialer
	Listen(addr *net.TCPAddr) (net.Listener, error)
}

// TCP is the machine's own network.
type TCP struct{}

// DialContext implements Network.
func (TCP) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, addr)
}

// Listen implements Network.
func (TCP) Listen(addr *net.TCPAddr) (net.Listener, error) { return net.ListenTCP("tcp", addr) }
