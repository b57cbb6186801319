package door

import (
	"context"
	"net"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/pb"
)

// spareFiles is how many of the process's open files are kept from clients.
const spareFiles = 768

func connectionLimit() int {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		limit.Cur = 1024
	}
	files := int(min(limit.Cur, 1<<20))
	return max(files-spareFiles, files/4)
}

// admit counts a new connection, with d.mu held. Past the door's limit it takes the place of the oldest that has
// shown no key, since anyone can keep such connections open, or keep opening them, or else of a standby. If there is none it joins the overflow, where it
// is told that the door is full, or has a health probe answered. Either is quick, so when the overflow
// is full too the oldest there gives way, and idle connections cannot keep a probe out.
func (d *Door) admit(c *conn) {
	d.conns[c] = struct{}{}
	d.countClients()
	if len(d.conns)-len(d.overflow) <= d.maxConns || d.evictKeyless() || d.evictStandby() {
		c.keyless, c.givesWayAt = d.keyless.PushBack(c), d.beats.Load()+newBeats
		return
	}
	c.full = pb.DoorFull(d.cfg.Addr, d.maxConns)
	if d.overflow = append(d.overflow, c); len(d.overflow) > min(spareFiles/4, d.maxConns) {
		d.evict(d.overflow[0])
	}
}

// While at most fewKeyless connections have shown no key, each has newBeats for that. Newcomers would otherwise push each
// other out of a door's last few places, and probes too.
const fewKeyless, newBeats = 32, beatsPerSecond

func (d *Door) evictKeyless() bool {
	for e := d.keyless.Front(); e != nil; e = e.Next() {
		if c := e.Value.(*conn); d.keyless.Len() > fewKeyless || d.beats.Load() >= c.givesWayAt {
			d.evict(c)
			return true
		}
	}
	return false
}

func (d *Door) evict(c *conn) {
	_ = c.raw.Close()
	d.forget(c)
}

// forget undoes admit, with d.mu held.
func (d *Door) forget(c *conn) {
	delete(d.conns, c)
	d.unlistStandby(c)
	d.unlistKeyless(c)
	d.leavePlace(c)
	d.countClients()
	if c.full != nil {
		d.overflow = slices.DeleteFunc(d.overflow, func(other *conn) bool { return other == c })
	}
}

func (d *Door) unlistKeyless(c *conn) {
	if c.keyless != nil {
		d.keyless.Remove(c.keyless)
		c.keyless = nil
	}
}

// asHTTP returns the connection for the HTTP side, given the bytes that were read from it.
func (c *conn) asHTTP(read []byte) *httpConn {
	c.door.mu.Lock()
	defer c.door.mu.Unlock()
	c.givesWayAt = 0 // a key comes with its first request, or never
	return &httpConn{Conn: c.stream, read: read, of: c}
}

// Full returns the refusal for an HTTP request whose connection came while the door was full, or nil.
// ctx comes from WithConn.
func Full(ctx context.Context) error {
	if c := httpConnOf(ctx); c != nil {
		return c.of.full
	}
	return nil
}

func httpConnOf(ctx context.Context) *httpConn {
	for c := ctx.Value(connInContext{}); ; {
		switch conn := c.(type) {
		case *httpConn:
			return conn
		case interface{ NetConn() net.Conn }:
			c = conn.NetConn()
		default:
			return nil
		}
	}
}
