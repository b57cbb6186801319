package socket

import (
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

type port struct{ conn *net.UDPConn }

// ListenDatagrams opens the UDP port that has the number of a TCP port.
func ListenDatagrams(beside *net.TCPAddr) (Port, error) {
	conn, err := net.ListenUDP("udp", udpBeside(beside))
	if err != nil {
		return nil, err
	}
	tune(conn, beside.IP.IsUnspecified())
	return port{conn}, nil
}

func (p port) Serve(_ *Poller, newReader func(bool) PacketReader) { readEach(p.conn, newReader(false)) }

func (p port) Close() { _ = p.conn.Close() }

func (p port) Send(packets []Packet) {
	for _, packet := range packets {
		var control []byte
		if asked := packet.Peer.Asked.Unmap(); asked.Is4() {
			control = (&ipv4.ControlMessage{Src: asked.AsSlice()}).Marshal()
		} else if asked.IsValid() {
			control = (&ipv6.ControlMessage{Src: asked.AsSlice()}).Marshal()
		}
		if _, _, err := p.conn.WriteMsgUDPAddrPort(packet.Data, control, packet.Peer.Addr); err != nil && control != nil {
			_, _ = p.conn.WriteToUDPAddrPort(packet.Data, packet.Peer.Addr) // not every system lets the source be chosen
		}
	}
}
