package socket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// MaxPacket is the most that a Port reads of a datagram. With its headers that fits the 1,280 bytes that every IPv6 link carries.
	MaxPacket = 1200
	// portBuffer holds some thousands of datagrams while the process is short of CPU. The system may grant less.
	portBuffer = 4 << 20
)

// Port is a door's UDP port.
type Port interface {
	// Serve reads the port until it is closed. It may use several readers at once, and the poller's rounds.
	Serve(poller *Poller, newReader func(inRounds bool) PacketReader)
	// Send is safe for concurrent use. A datagram that cannot be sent at once is lost, as any may be.
	Send([]Packet)
	Close()
}

// A PacketReader takes datagrams, which are valid during the call.
type PacketReader func([]Packet)

// Packet is a datagram, with its sender or its receiver.
type Packet struct {
	Data []byte
	Peer Peer
}

// Peer is the far end of a datagram.
type Peer struct {
	Addr netip.AddrPort
	// Asked is the address that the peer sends to, if the port has several. An answer must come from there. The system
	// would pick by its routes, and the peer or its firewall would drop the answer.
	Asked netip.Addr
}

func udpBeside(tcp *net.TCPAddr) *net.UDPAddr {
	return &net.UDPAddr{IP: tcp.IP, Port: tcp.Port, Zone: tcp.Zone}
}

// tune asks for large buffers, and for the address that each datagram was sent to. A socket that lacks them still works.
func tune(conn *net.UDPConn, manyAddresses bool) {
	_, _ = conn.SetReadBuffer(portBuffer), conn.SetWriteBuffer(portBuffer)
	if manyAddresses && ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true) != nil { // which covers both families
		_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	}
}

// readEach reads a socket with a system call for each datagram, until it is closed.
func readEach(conn *net.UDPConn, read PacketReader) {
	data, control, one := make([]byte, MaxPacket), make([]byte, 128), make([]Packet, 1)
	for {
		n, controls, _, addr, err := conn.ReadMsgUDPAddrPort(data, control)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			_ = clock.Sleep(context.Background(), clock.System{}, 100*time.Millisecond)
			continue
		}
		one[0] = Packet{data[:n], Peer{Addr: addr}}
		var v4 ipv4.ControlMessage
		var v6 ipv6.ControlMessage
		if v6.Parse(control[:controls]) == nil && v6.Dst != nil {
			one[0].Peer.Asked, _ = netip.AddrFromSlice(v6.Dst)
		} else if v4.Parse(control[:controls]) == nil {
			one[0].Peer.Asked, _ = netip.AddrFromSlice(v4.Dst.To4())
		}
		read(one)
	}
}
