package fault

import (
	"bytes"
	"net"
)

// Arrive calls deliver when a datagram from the far side gets through. Across a partition that is never.
func (inj *Injector) Arrive(far Side, deliver func()) {
	inj.carry(deliver, func(n Network) bool { return n.CutIn.covers(far) })
}

// Leave is Arrive for a datagram to the far side.
func (inj *Injector) Leave(far Side, send func()) {
	inj.carry(send, func(n Network) bool { return n.CutOut.covers(far) })
}

func (inj *Injector) carry(pass func(), cut func(Network) bool) {
	if inj == nil {
		pass()
		return
	}
	switch n := inj.net(); {
	case cut(n):
	case n.Delay > 0:
		trueClock.AfterFunc(n.Delay, pass)
	default:
		pass()
	}
}

// Datagrams wraps a connected UDP socket.
func (inj *Injector) Datagrams(c net.Conn, far Side) net.Conn {
	if inj == nil {
		return c
	}
	return &datagrams{c, inj, far}
}

type datagrams struct {
	net.Conn
	inj *Injector
	far Side
}

// Write reports no error, as a network that loses a datagram does not.
func (c *datagrams) Write(p []byte) (int, error) {
	packet := bytes.Clone(p)
	// Both ways' delay is spent on the way out, where it holds up no other datagram.
	c.inj.Leave(c.far, func() { c.inj.carry(func() { _, _ = c.Conn.Write(packet) }, func(Network) bool { return false }) })
	return len(p), nil
}

func (c *datagrams) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.inj.net().CutIn.covers(c.far) {
			return n, err
		}
	}
}
