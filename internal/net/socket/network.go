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
	ListenDatagrams(beside *net.TCPAddr) (Receiver, error)
}

// Receiver takes datagrams, as Datagrams does.
type Receiver interface {
	Receive(p []byte) (int, Peer, error)
	Close() error
}

// Peer is the sender of a datagram.
type Peer interface{ Send(reply []byte) }

// TCP is the machine's own network.
type TCP struct{}

// DialContext implements Network.
func (TCP) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, addr)
}

// Listen implements Network.
func (TCP) Listen(addr *net.TCPAddr) (net.Listener, error) { return net.ListenTCP("tcp", addr) }

// ListenDatagrams implements Network.
func (TCP) ListenDatagrams(beside *net.TCPAddr) (Receiver, error) { return ListenDatagrams(beside) }
