package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

// The door that could exchange its pass is dead, so only a notice tells it of the revocation.
func TestAWorkerWithNoConnectionSendsARevokedGatewayNoKey(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Gateways: 2, Secure: true})
	var reachable atomic.Pointer[[]string]
	var dials, handshakes atomic.Int64
	reachable.Store(new(slices.Concat(cluster.Servers(), cluster.Gateways())))
	worker := cluster.Client(quiet, longLease, func(c *driftproof.Config) {
		c.Addrs, c.CAFile, c.TLS = cluster.Gateways()[:1], cluster.CAFile(), &tls.Config{VerifyConnection: func(tls.ConnectionState) error {
			handshakes.Add(1) // the key follows
			return nil
		}}
		c.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
			if !slices.Contains(*reachable.Load(), addr) {
				return nil, syscall.ECONNREFUSED
			}
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
		c.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "udp", addr)
		}
	})
	lease := must(worker.Acquire(ctx, "a"))(t)
	store := func() <-chan error {
		done := make(chan error, 1)
		go func() {
			_, err := lease.Append(nil, event(1))
			done <- err
		}()
		return done
	}
	eventually(t, "the worker is at a gateway", func() bool { return slices.Contains(cluster.Gateways(), worker.Door()) })
	own := slices.Index(cluster.Gateways(), worker.Door())
	dead, revoked := cluster.Gateways()[own], cluster.Gateways()[1-own]
	reachable.Store(new([]string))
	cluster.Stop(dead)
	check(t, receive(ctx, t, store()))

	conn := must(tls.Dial("tcp", revoked, &tls.Config{InsecureSkipVerify: true}))(t) //nolint:gosec // it only fetches the certificate
	defer conn.Close()
	check(t, cluster.Client(only(cluster.Servers()[0])).Admin().RevokeCertificate(ctx, conn.ConnectionState().PeerCertificates[0]))
	var waiting <-chan error
	for stored := true; stored; { // until its pass is outdated
		waiting = store()
		select {
		case err := <-waiting:
			check(t, err)
		case <-time.After(3 * time.Second):
			stored = false
		}
	}

	dials.Store(0)
	handshakes.Store(0)
	reachable.Store(&[]string{revoked})
	eventually(t, "it has dialled the revoked gateway", func() bool { return dials.Load() > 1 || handshakes.Load() > 0 })
	if handshakes.Load() > 0 {
		t.Fatal("the revoked gateway has got the key")
	}
	reachable.Store(new(cluster.Servers()))
	check(t, receive(ctx, t, waiting))
}
