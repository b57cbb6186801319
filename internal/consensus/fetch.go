package consensus

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/transport"
)

// On a Repair connection the dialler sends one KindWant, whose Index the snapshot must reach. The
// other side answers with its snapshot file, or closes.

// A transfer is given up when it has made no progress for this long. The sender waits longer,
// since the receiver syncs as it goes.
const (
	receiveLimit = 5 * time.Second
	sendLimit    = 30 * time.Second
)

// impatient closes a connection when one read or write takes too long.
type impatient struct {
	net.Conn
	clock clock.Clock
	limit time.Duration
}

func (c impatient) timed(f func([]byte) (int, error), p []byte) (int, error) {
	defer c.clock.AfterFunc(c.limit, func() { _ = c.Close() }).Stop()
	return f(p)
}

func (c impatient) Read(p []byte) (int, error)  { return c.timed(c.Conn.Read, p) }
func (c impatient) Write(p []byte) (int, error) { return c.timed(c.Conn.Write, p) }

func (n *Node) fetch(job *Fetch) {
	err := n.receiveSnapshot(job)
	if err == nil {
		err = n.config.App.FetchHistory(n.ctx, job.From, job.Index())
	}
	n.run(func(clock.Instant) { n.core.Fetched(job, err) })
}

func (n *Node) receiveSnapshot(job *Fetch) error {
	conn, err := n.config.Net.Dial(n.ctx, job.From, transport.Repair)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(n.ctx, func() { _ = conn.Close() })()
	timed := impatient{conn, n.config.Clock, receiveLimit}
	e := newEncoder(timed)
	e.encode(&Message{Kind: KindWant, Index: job.AtLeast})
	if err := e.Flush(); err != nil {
		return err
	}
	d := newDecoder(timed)
	if _, err := d.Peek(1); err != nil {
		return fmt.Errorf("it sent no snapshot that reaches entry %d: %w", job.AtLeast, err)
	}
	return n.disk.ReceiveSnapshot(job, d)
}

func (n *Node) serveSnapshot(conn net.Conn, from uint64) {
	defer conn.Close()
	defer context.AfterFunc(n.ctx, func() { _ = conn.Close() })()
	timed := impatient{conn, n.config.Clock, sendLimit}
	want, err := newDecoder(timed).decode()
	if err == nil {
		err = n.disk.SendSnapshot(timed, want.Index)
	}
	if err != nil {
		n.config.Logger.Debug("could not send a snapshot", "to", from, "err", err)
		n.reportDamage()
	}
}
