package driftproof

import (
	"context"
	"net"

	"github.com/driftproof/driftproof/internal/net/datagram"
	"github.com/driftproof/driftproof/internal/pb"
)

// takePass lets late renewals go as datagrams from now on. The lock is held.
func (c *Client) takePass(pass *pb.Pass) {
	if pass == nil {
		return
	}
	if c.connection.datagrams == nil {
		dial := c.config.DatagramDialer
		if dial == nil && c.config.Dialer != nil {
			return // plain UDP would go around the caller's proxy or tunnel
		}
		if dial == nil {
			dial = dialUDP
		}
		c.connection.datagrams = datagram.NewSender(datagram.Config{Dial: dial, Doors: c.finder.Known, Answered: c.onDatagram, Clock: c.clock})
	}
	if c.connection.datagrams.SetPass(pass) {
		c.core.UseDatagrams(c.connection.datagrams.Send)
	}
}

func dialUDP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "udp", addr)
}

// onDatagram leaves hooks to another goroutine, so that a slow one holds up no renewal.
func (c *Client) onDatagram(about datagram.Renewal, response *pb.Response) {
	c.lock()
	defer c.unlock()
	c.core.Datagram(about.Secret, about.Number, response)
}
