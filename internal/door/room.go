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

// admit counts a new connection, with d.mu held. Past the door's limit it joins the overflow, where it
// is told that the door is full, or has a health probe answered. Either is quick, so when the overflow
// is full too the oldest there gives way, and idle connections cannot keep a probe out.
func (d *Door) admit(c *conn) {
	d.conns[c] = struct{}{}
	d.bundler.SetConnections(len(d.conns))
	if len(d.conns)-len(d.overflow) <= d.maxConns {
		return
	}
	c.full = pb.DoorFull(d.cfg.Addr, d.maxConns)
	if d.overflow = append(d.overflow, c); len(d.overflow) > min(spareFiles/4, d.maxConns) {
		oldest := d.overflow[0]
		_ = oldest.raw.Close()
		d.forget(oldest)
	}
}

// forget undoes admit, with d.mu held.
func (d *Door) forget(c *conn) {
	delete(d.conns, c)
	d.bundler.SetConnections(len(d.conns))
	if c.full != nil {
		d.overflow = slices.DeleteFunc(d.overflow, func(other *conn) bool { return other == c })
	}
}

// Full returns the refusal for an HTTP request whose connection came while the door was full, or nil.
// ctx comes from WithConn.
func Full(ctx context.Context) error {
	for c := ctx.Value(connInContext{}); ; {
		switch conn := c.(type) {
		case *httpConn:
			return conn.full
		case interface{ NetConn() net.Conn }:
			c = conn.NetConn()
		default:
			return nil
		}
	}
}
