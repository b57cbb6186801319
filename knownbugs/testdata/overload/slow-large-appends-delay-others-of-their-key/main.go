// 60 workers send appends of 4 MB, quickly at first and then at 80 kB/s. One on a good link sends 900 kB with the same key.
// In the control the 60 are slow from the start.
package main

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/driftproof/driftproof"
)

// slowConn crawls once it has written so many bytes.
type slowConn struct {
	net.Conn
	quick int
}

func (c *slowConn) Write(p []byte) (int, error) {
	if c.quick -= len(p); c.quick < 0 {
		time.Sleep(time.Duration(len(p)) * time.Second / 80_000)
	}
	return c.Conn.Write(p)
}

func main() {
	startCluster(1)
	quick := 400_000
	if control {
		quick = 0
	}
	payload := random(1_000_000)
	each(60, 8, func(i int) {
		lease := must(dial(driftproof.Config{Addrs: []string{door(4)}, NoDiscovery: true, Lease: time.Hour, Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return &slowConn{conn, quick}, err
		}}).Acquire(bg, fmt.Sprint("slow/", i)))
		go func() { must(lease.Append(nil, payload, payload, payload, payload)) }()
	})
	time.Sleep(8 * time.Second)
	lease := must(dial(driftproof.Config{Addrs: []string{door(4)}, NoDiscovery: true}).Acquire(bg, "quick"))
	need(lease.Send(bg, nil, payload[:900_000]), "a send")
	began := time.Now()
	if _, err := lease.Flush(within(15 * time.Second)); err != nil {
		exit(1, "BUG: an append on a good link was not confirmed in %.0f s: %v", time.Since(began).Seconds(), err)
	}
	exit(0, "ok: an append on a good link took %v", time.Since(began))
}
