package client_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/net/security"
)

// strayWorker has lost its gateway, which was the only door that could exchange its pass, and goes on by datagram.
type strayWorker struct {
	ctx     context.Context
	t       *testing.T
	cluster *driftprooftest.Cluster
	lease   *driftproof.Lease
	other   string // the gateway that is left

	// It can connect to the reachable doors. The askable ones give it only bulletins.
	reachable, askable atomic.Pointer[[]string]
	dials, handshakes  atomic.Int64
}

// onlyBulletins is a connection on which no handshake can begin.
type onlyBulletins struct{ net.Conn }

func (c onlyBulletins) Write(p []byte) (int, error) {
	if !bytes.HasPrefix(p, []byte("GET ")) {
		return 0, syscall.ECONNRESET
	}
	return c.Conn.Write(p)
}

// ticketCounter counts the handshakes after which the client has sent its key and begun to read.
type ticketCounter struct{ count *atomic.Int64 }

func (ticketCounter) Get(string) (*tls.ClientSessionState, bool) { return nil, false }

func (c ticketCounter) Put(string, *tls.ClientSessionState) { c.count.Add(1) }

// newStrayWorker starts one after so many certificates have been revoked.
func newStrayWorker(t *testing.T, datagrams bool, revoked int) *strayWorker {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Gateways: 2, Secure: true})
	w := &strayWorker{ctx: ctx, t: t, cluster: cluster}
	w.revokeOthers(revoked, cluster.Gateways()...)
	ctx, cancel := context.WithTimeout(t.Context(), patience) // the worker's time begins now
	t.Cleanup(cancel)
	w.ctx = ctx
	w.reachable.Store(new(slices.Concat(cluster.Servers(), cluster.Gateways())))
	w.askable.Store(new([]string))
	worker := cluster.Client(quiet, longLease, func(c *driftproof.Config) {
		c.Addrs, c.CAFile, c.TLS = cluster.Gateways()[:1], cluster.CAFile(), &tls.Config{ClientSessionCache: ticketCounter{&w.handshakes}}
		c.Dialer = w.dial
		c.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) {
			if !datagrams {
				return nil, syscall.ECONNREFUSED
			}
			return new(net.Dialer).DialContext(ctx, "udp", addr)
		}
	})
	w.lease = must(worker.Acquire(ctx, "a"))(t)
	eventually(t, "the worker is at a gateway", func() bool { return slices.Contains(cluster.Gateways(), worker.Door()) })
	if w.handshakes.Load() == 0 {
		t.Fatal("handshakes are not counted")
	}
	own := slices.Index(cluster.Gateways(), worker.Door())
	w.other = cluster.Gateways()[1-own]
	w.reachable.Store(new([]string))
	cluster.Stop(cluster.Gateways()[own])
	return w
}

func (w *strayWorker) dial(ctx context.Context, addr string) (net.Conn, error) {
	if slices.Contains(*w.reachable.Load(), addr) {
		w.dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	} else if !slices.Contains(*w.askable.Load(), addr) {
		return nil, syscall.ECONNREFUSED
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return onlyBulletins{conn}, err
}

func (w *strayWorker) store() <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := w.lease.Append(nil, event(1))
		done <- err
	}()
	return done
}

// revokeOthers revokes so many certificates that no node has, and waits until the gateways know of that.
func (w *strayWorker) revokeOthers(others int, gateways ...string) {
	t, admin := w.t, w.cluster.Client(only(w.cluster.Servers()[0]))
	ca := must(security.LoadAuthority(filepath.Dir(w.cluster.CAFile())))(t)
	for range others {
		dir := t.TempDir()
		check(t, ca.Issue(dir, security.Identity{Cluster: admin.Cluster()}, []string{"127.0.0.1"}, time.Now(), time.Hour))
		check(t, admin.Admin().RevokeCertificate(w.ctx, must(tls.LoadX509KeyPair(security.FilesIn(dir).Cert, security.FilesIn(dir).Key))(t).Leaf))
	}
	for _, gateway := range gateways {
		eventually(t, "the gateway knows of the others", func() bool {
			conn := w.greet(gateway)
			defer conn.Close()
			must(io.WriteString(conn, "GET /revoked HTTP/1.0\r\n\r\n"))(t)
			list, _ := io.ReadAll(conn)
			return bytes.Count(list, []byte("/"+admin.Cluster())) >= others
		})
	}
}

func (w *strayWorker) greet(door string) *tls.Conn {
	return must(tls.Dial("tcp", door, &tls.Config{InsecureSkipVerify: true}))(w.t) //nolint:gosec // it sends no key
}

// revoke revokes the gateway that is left.
func (w *strayWorker) revoke() {
	conn := w.greet(w.other)
	defer conn.Close()
	check(w.t, w.cluster.Client(only(w.cluster.Servers()[0])).Admin().RevokeCertificate(w.ctx, conn.ConnectionState().PeerCertificates[0]))
}

// stall returns an append that has waited for some seconds.
func (w *strayWorker) stall() <-chan error {
	for {
		waiting := w.store()
		select {
		case err := <-waiting:
			check(w.t, err)
		case <-time.After(3 * time.Second):
			return waiting
		}
	}
}

// meetRevoked lets it connect only to the revoked gateway, and then only to the server.
func (w *strayWorker) meetRevoked(waiting <-chan error) {
	w.dials.Store(0)
	w.handshakes.Store(0)
	w.reachable.Store(&[]string{w.other})
	eventually(w.t, "it has dialled the revoked gateway", func() bool { return w.dials.Load() > 2 || w.handshakes.Load() > 0 })
	if w.handshakes.Load() > 0 {
		w.t.Fatal("the revoked gateway has got the key")
	}
	w.reachable.Store(new(w.cluster.Servers()))
	check(w.t, receive(w.ctx, w.t, waiting))
}

// Only a notice tells it of the revocation, and that may have no room for all. The others are revoked before it starts, so that only the
// server sends such a notice. After one from the gateway too, it would rightly trust neither for 30 s, since no third door can vouch.
func TestAWorkerWithNoConnectionSendsARevokedGatewayNoKey(t *testing.T) {
	for _, others := range []int{0, 160} {
		t.Run(fmt.Sprint("after ", others, " others"), func(t *testing.T) {
			w := newStrayWorker(t, true, others)
			check(t, receive(w.ctx, t, w.store()))
			w.revoke()
			w.meetRevoked(w.stall()) // its pass is outdated
		})
	}
}

func TestAWorkerThatHasHadNoNoticeAsksWhatIsRevoked(t *testing.T) {
	w := newStrayWorker(t, false, 0)
	w.revokeOthers(1, w.other) // a gateway with a list gives bulletins though it is cut off, so only the key takes a handshake
	w.revoke()
	w.askable.Store(new(w.cluster.Servers()))
	w.meetRevoked(w.stall())
}
