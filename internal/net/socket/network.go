package socket

import (
	"context"
	"log/slog"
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
	ListenDatagrams(beside *net.TCPAddr) (Port, error)
}

// TCP is the machine's own network.
type TCP struct {
	// Logger hears of slow name servers. It may be nil.
	Logger *slog.Logger
}

// DialContext implements Network. It waits for a slow name server only if the name has never been looked up.
func (t TCP) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	return machineNames.dial(ctx, network, addr, t.Logger)
}

// Listen implements Network.
func (TCP) Listen(addr *net.TCPAddr) (net.Listener, error) { return net.ListenTCP("tcp", addr) }

// ListenDatagrams implements Network.
func (TCP) ListenDatagrams(beside *net.TCPAddr) (Port, error) { return ListenDatagrams(beside) }
