package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/net/datagram"
)

// pathlessConn loses the requests for a path until they may pass.
type pathlessConn struct {
	net.Conn
	pass *atomic.Bool
}

func (c pathlessConn) Write(p []byte) (int, error) {
	if datagram.IsOpening(p) && !c.pass.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAClientWithOneAddressOpensAPathOnceTCPIsCut(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var network driftprooftest.Network
	var pass atomic.Bool
	lease := must(cluster.Client(network.Attach, quiet, func(c *driftproof.Config) {
		c.Lease = 3 * time.Second
		c.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "udp", addr)
			return pathlessConn{conn, &pass}, err
		}
	}).Acquire(ctx, "a"))(t)
	network.Cut()
	defer network.Heal()
	awaitRenewals(t, lease, 2)
	pass.Store(true)
	var stored atomic.Bool
	go func() {
		_, err := lease.Append(nil, event(1))
		stored.Store(err == nil)
	}()
	awaitRenewals(t, lease, 4)
	if !stored.Load() {
		t.Error("a small append waits for TCP, though datagrams pass")
	}
}
