// All that one gateway sends a client comes 1.5 s late. The other gateway is fine, and so are both towards the servers.
// The client has no datagrams. With UDP=1 it has, and leaves.
package main

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof"
)

// lateConn holds back what it reads, by as long as delay says when it arrives.
type lateConn struct {
	net.Conn
	late net.Conn
}

func (c lateConn) Read(p []byte) (int, error) { return c.late.Read(p) }

func delayed(conn net.Conn, delay func() time.Duration) net.Conn {
	type piece struct {
		due  time.Time
		data []byte
	}
	near, far := net.Pipe()
	pieces := make(chan piece, 1<<12)
	go func() {
		defer close(pieces)
		for {
			data := make([]byte, 4096)
			n, err := conn.Read(data)
			if err != nil {
				return
			}
			pieces <- piece{time.Now().Add(delay()), data[:n]}
		}
	}()
	go func() {
		defer far.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			far.Write(p.data)
		}
	}()
	return lateConn{conn, near}
}

func main() {
	startCluster(2)
	var first, latest atomic.Value
	var delay atomic.Int64
	var datagrams func(context.Context, string) (net.Conn, error)
	if setting("UDP", 0) == 1 {
		datagrams = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "udp", addr)
		}
	}
	lease := must(dial(driftproof.Config{Addrs: []string{door(4), door(5)}, DatagramDialer: datagrams, Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		latest.Store(addr)
		return delayed(conn, func() time.Duration {
			if first.Load() != addr {
				return 0
			}
			return time.Duration(delay.Load())
		}), nil
	}}).Acquire(within(20*time.Second), "a"))
	first.Store(latest.Load())

	// The delay grows little by little, since a client takes a sudden one for silence, and leaves.
	var took time.Duration
	for end := time.Now().Add(45 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if !control {
			delay.Store(min(delay.Load()*5/4+int64(10*time.Millisecond), int64(1500*time.Millisecond)))
		}
		began := time.Now()
		must(lease.Append(nil, random(10)))
		took = time.Since(began)
	}
	if took > time.Second {
		exit(1, "BUG: after 45 s an append still takes %.1f s", took.Seconds())
	}
	exit(0, "ok: an append takes %v", took)
}
