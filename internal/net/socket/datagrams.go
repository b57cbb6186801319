package socket

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// receiveBuffer holds some thousands of datagrams while the process is short of CPU. The system may grant less.
const receiveBuffer = 4 << 20

// Datagrams is a UDP socket that answers from the address that was asked. On a host with several, the
// system would pick by its routes, and the client or its firewall would drop the answer.
type Datagrams struct {
	conn    *net.UDPConn
	control []byte // nil if the socket has only one address
}

// ListenDatagrams opens the UDP port that has the number of a TCP port.
func ListenDatagrams(beside *net.TCPAddr) (*Datagrams, error) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: beside.IP, Port: beside.Port, Zone: beside.Zone})
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(receiveBuffer) // a smaller one only drops more
	d := &Datagrams{conn: conn}
	if beside.IP.IsUnspecified() {
		d.control = make([]byte, 128)
		if ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true) != nil { // which covers both families
			_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true) // without it, the system picks
		}
	}
	return d, nil
}

type udpPeer struct {
	conn  *net.UDPConn
	addr  netip.AddrPort
	asked net.IP
}

// Receive waits for a datagram. Only one goroutine may call it.
func (d *Datagrams) Receive(p []byte) (int, Peer, error) {
	n, controls, _, addr, err := d.conn.ReadMsgUDPAddrPort(p, d.control)
	from := udpPeer{conn: d.conn, addr: addr}
	if err == nil && controls > 0 {
		var v4 ipv4.ControlMessage
		var v6 ipv6.ControlMessage
		if v6.Parse(d.control[:controls]) == nil && v6.Dst != nil {
			from.asked = v6.Dst
		} else if v4.Parse(d.control[:controls]) == nil {
			from.asked = v4.Dst
		}
	}
	return n, from, err
}

// Close closes the socket.
func (d *Datagrams) Close() error { return d.conn.Close() }

// Send answers the peer. A datagram that cannot be sent is lost, as any may be.
func (p udpPeer) Send(packet []byte) {
	var control []byte
	if p.asked.To4() != nil {
		control = (&ipv4.ControlMessage{Src: p.asked}).Marshal()
	} else if p.asked != nil {
		control = (&ipv6.ControlMessage{Src: p.asked}).Marshal()
	}
	if _, _, err := p.conn.WriteMsgUDPAddrPort(packet, control, p.addr); err != nil && control != nil {
		_, _ = p.conn.WriteToUDPAddrPort(packet, p.addr) // not every system lets the source be chosen
	}
}
