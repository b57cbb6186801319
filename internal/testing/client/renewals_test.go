package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func plainUDP(c *driftproof.Config) {
	c.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "udp", addr)
	}
}

// awaitRenewals waits until the lease's deadline has moved on so many times.
func awaitRenewals(t *testing.T, l *driftproof.Lease, n int) {
	t.Helper()
	last := l.Remaining()
	eventually(t, "the lease is renewed", func() bool {
		left := l.Remaining()
		if left > last {
			n--
		}
		if last = left; l.Err() != nil {
			t.Fatal(l.Err())
		}
		return n == 0
	})
}

func TestALeaseOutlivesEveryConnectionAndALeader(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Gateways: 1, Secure: true})
	var network driftprooftest.Network
	client := cluster.Client(network.Attach, plainUDP, quiet, func(c *driftproof.Config) { c.Lease = 3 * time.Second })
	lease := must(client.Acquire(ctx, "a"))(t)

	network.Cut()
	cluster.Stop(cluster.Gateways()[0])
	cluster.Stop(cluster.Leader())
	awaitRenewals(t, lease, 6) // which take longer than the lease
	_, err := cluster.Client().TryAcquire(ctx, "a")
	wantError(t, err, driftproof.ErrBusy)

	network.Heal()
	if seq := must(lease.Append(nil, event(1)))(t); seq != 1 {
		t.Fatalf("the append got the number %d", seq)
	}
}

func TestAPassOutlivesARestartOfEveryNodeAndTheLossOfItsServer(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Gateways: 1, Secure: true})
	var network driftprooftest.Network
	client := cluster.Client(network.Attach, plainUDP, quiet, func(c *driftproof.Config) { c.Lease = 3 * time.Second })
	lease := must(client.Acquire(ctx, "a"))(t)
	network.Cut()
	defer network.Heal()
	awaitRenewals(t, lease, 1)

	leader := cluster.Leader()
	followers := slices.DeleteFunc(cluster.Servers(), func(addr string) bool { return addr == leader })
	// The leader stops last, so that no other can give the client a pass.
	for _, addr := range slices.Concat(cluster.Gateways(), followers, []string{leader}) {
		cluster.Stop(addr)
	}
	for _, addr := range slices.Concat(followers, cluster.Gateways()) {
		cluster.Start(addr)
	}
	awaitRenewals(t, lease, 4)
}

func TestAWorkerWithNoConnectionHearsOfARevoke(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var network driftprooftest.Network
	lease := must(cluster.Client(network.Attach, plainUDP, quiet, shortLease).Acquire(ctx, "a"))(t)
	network.Cut()
	defer network.Heal()

	other := cluster.Client(longLease)
	check(t, other.Admin().Revoke(ctx, "a", lease.Token()))
	must(other.Acquire(ctx, "a"))(t)
	if lease.Held() {
		t.Fatal("two workers hold the shard")
	}
	awaitState(ctx, t, lease, driftproof.Lost)
}

// deafConn sends datagrams and gets none.
type deafConn struct {
	net.Conn
	dropped *atomic.Int64
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if _, err := c.Conn.Read(p); err != nil {
			return 0, err
		}
		c.dropped.Add(1)
	}
}

func TestDatagramsDoNotSaveAWorkerThatHearsNoAnswers(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	var network driftprooftest.Network
	var dropped atomic.Int64
	lease := must(cluster.Client(network.Attach, quiet, shortLease, func(c *driftproof.Config) {
		c.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "udp", addr)
			return deafConn{conn, &dropped}, err
		}
	}).Acquire(ctx, "a"))(t)
	network.Cut()
	defer network.Heal()

	must(cluster.Client(longLease).Acquire(ctx, "a"))(t)
	if lease.Held() {
		t.Fatal("two workers hold the shard")
	}
	eventually(t, "a door has answered a datagram", func() bool { return dropped.Load() > 0 })
}
