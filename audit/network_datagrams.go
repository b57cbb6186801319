//go:build linux

package main

import (
	"bytes"
	"net"
	"time"
)

// proxyDatagrams passes datagrams between a door and its clients. A cut holds them back like any bytes, and one in
// ten arrives again some seconds later, since a late or repeated renewal must extend nothing.
func (n *network) proxyDatagrams(name, public, private string) error {
	front, err := net.ListenPacket("udp", public)
	if err != nil {
		return err
	}
	n.listeners = append(n.listeners, front)
	go func() {
		senders := map[string]func([]byte){}
		for buffer, count := make([]byte, 2048), 0; ; count++ {
			size, from, err := front.ReadFrom(buffer)
			if err != nil {
				return
			}
			if senders[from.String()] == nil {
				senders[from.String()] = n.relay(front, from, name, private)
			}
			send, datagram := senders[from.String()], bytes.Clone(buffer[:size])
			go send(datagram)
			if count%10 == 0 {
				time.AfterFunc(3*time.Second, func() { send(datagram) })
			}
		}
	}()
	return nil
}

// relay returns what sends one client's datagrams on to the door, and passes the door's answers back.
func (n *network) relay(front net.PacketConn, client net.Addr, name, private string) (send func([]byte)) {
	r := route{n.caller(client, front.LocalAddr()), name}
	back, err := net.Dial("udp", private)
	must(err)
	go func() {
		for buffer := make([]byte, 2048); ; {
			// An error says that the door is down.
			if size, err := back.Read(buffer); err == nil {
				n.awaitDatagrams(route{r.to, r.from})
				_, _ = front.WriteTo(buffer[:size], client)
			}
		}
	}()
	return func(datagram []byte) {
		n.awaitDatagrams(r)
		_, _ = back.Write(datagram)
	}
}

func (n *network) awaitDatagrams(r route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cuts[r] > 0 && r.from != n.tcpOnly && r.to != n.tcpOnly {
		n.changed.Wait()
	}
}

// cutConnections stops all that a process sends and hears but its datagrams, until heal is called.
func (n *network) cutConnections(name string, others []string) (heal func()) {
	n.mu.Lock()
	n.tcpOnly = name
	n.mu.Unlock()
	out, in := n.cut([]string{name}, others), n.cut(others, []string{name})
	return func() {
		out()
		in()
	}
}
