package fault

import (
	"bytes"
	"errors"
	"net"

	"github.com/driftproof/driftproof/internal/net/socket"
)

// A door reads its clients through a socket.Poller, and so it must when it has an injector, or a run with faults would time another path.

// SetRecall implements socket.Holder.
func (c *conn) SetRecall(recall func()) bool {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	if c.in.pumping {
		return false
	}
	c.recall = recall
	return true
}

// readPolled is Read, without any waiting. It needs c.in.mu.
func (c *conn) readPolled(p []byte) (int, error) {
	f := &c.in
	if c.isClosed() {
		return 0, net.ErrClosed
	}
	network, cut := c.path(f)
	if cut {
		c.recallWhen(func(recall func()) {
			go func() {
				select {
				case <-c.inj.change(network):
				case <-c.closed:
				}
				recall()
			}()
		})
		return 0, socket.ErrDrained
	}
	if network.Delay == 0 && len(f.queue) == 0 {
		return c.Conn.Read(p)
	}
	for !f.ended() && !f.full() {
		n, err := c.Conn.Read(p)
		if errors.Is(err, socket.ErrDrained) {
			break
		}
		f.put(bytes.Clone(p[:n]), err, network.Delay)
	}
	if len(f.queue) == 0 {
		return 0, socket.ErrDrained
	}
	if due := f.queue[0].due; due > trueClock.Now() {
		c.recallWhen(func(recall func()) { at(due, recall) })
		return 0, socket.ErrDrained
	}
	data, err := f.take(len(p))
	return copy(p, data), err
}

// recallWhen has arrange see to it that the reader is called again, unless that is arranged already.
func (c *conn) recallWhen(arrange func(recall func())) {
	if recall := c.recall; !c.recalling.Swap(true) {
		arrange(func() {
			c.recalling.Store(false)
			recall()
		})
	}
}
