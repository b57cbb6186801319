package client_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/net/datagram"
)

// tap sees a client's datagrams with appends, and can lose every so-manyth datagram in each direction.
type tap struct {
	mu        sync.Mutex
	requests  int
	loseEvery int
	passed    [2]int
}

type tappedConn struct {
	net.Conn
	tap *tap
}

func (p *tap) attach(c *driftproof.Config) {
	c.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "udp", addr)
		return tappedConn{conn, p}, err
	}
}

func (p *tap) loses(direction int, packet []byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, onPath := datagram.HandleOf(packet); onPath {
		p.requests++
	}
	p.passed[direction]++
	return p.loseEvery > 0 && p.passed[direction]%p.loseEvery == 0
}

func (c tappedConn) Write(packet []byte) (int, error) {
	if c.tap.loses(0, packet) {
		return len(packet), nil
	}
	return c.Conn.Write(packet)
}

func (c tappedConn) Read(packet []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(packet); err != nil || !c.tap.loses(1, packet[:n]) {
			return n, err
		}
	}
}

// appendUntilUsed returns the number of the next event, once one has gone as a datagram. It then begins to lose some.
func (p *tap) appendUntilUsed(t *testing.T, l *driftproof.Lease, loseEvery int) int {
	eventually(t, "an append goes as a datagram", func() bool {
		must(l.Append(nil, event(int(l.Next()))))(t)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.requests > 0 {
			p.loseEvery = loseEvery
		}
		return p.requests > 0
	})
	return int(l.Next())
}

func TestAppendsAreStoredOnceWhenDatagramsAreLostOrBlocked(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Secure: true})
	for shard, loseEvery := range map[string]int{"some": 29, "many": 3, "all": 1} {
		var tap tap
		client := cluster.Client(tap.attach, longLease)
		lease := must(client.Acquire(ctx, shard))(t)
		next := tap.appendUntilUsed(t, lease, loseEvery)
		for n := next; n < next+120; n++ {
			if check(t, lease.Send(ctx, nil, event(n))); n%3 == 0 {
				must(lease.Flush(ctx))(t)
			}
		}
		must(lease.Flush(ctx))(t)
		wantStream(ctx, t, client, shard, driftproof.ReadOptions{}, events(1, next+119))
	}
}

func TestARevokedKeyStoresNothingOnItsPath(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Secure: true})
	admin := cluster.Client()
	key, secret, err := admin.Admin().CreateKey(ctx, driftproof.Key{Name: "writer", Role: driftproof.RoleWrite})
	check(t, err)
	var tap tap
	lease := must(cluster.Client(tap.attach, longLease, quiet, func(c *driftproof.Config) { c.Key = secret }).Acquire(ctx, "a"))(t)
	next := tap.appendUntilUsed(t, lease, 0)
	check(t, admin.Admin().RevokeKey(ctx, key.ID))
	if _, err := lease.Append(nil, event(next)); err == nil {
		t.Error("the append was confirmed")
	}
	wantStream(ctx, t, admin, "a", driftproof.ReadOptions{}, events(1, next-1))
}
