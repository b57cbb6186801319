package socket

import (
	"math/bits"
	"net/netip"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// BatchSize is how many datagrams one system call moves.
const BatchSize = 64

// Batch has the memory for moving datagrams through a UDP socket that does not block. The batches of
// x/net allocate an address for each datagram, and give up the thread's processor for each call.
type Batch struct {
	headers [BatchSize]struct {
		unix.Msghdr
		moved uint32
	}
	parts [BatchSize]struct {
		vector  unix.Iovec
		name    unix.RawSockaddrInet6 // or a RawSockaddrInet4
		control packetInfo
	}
	packets [BatchSize]Packet
	data    [BatchSize][MaxPacket]byte
}

// packetInfo is the one control message that a datagram has.
type packetInfo struct {
	unix.Cmsghdr
	v6 unix.Inet6Pktinfo // or an Inet4Pktinfo
}

func (c *packetInfo) v4() *unix.Inet4Pktinfo { return (*unix.Inet4Pktinfo)(unsafe.Pointer(&c.v6)) }

func (b *Batch) prepare(i int, data []byte, control int) {
	p := &b.parts[i]
	p.vector.Base = unsafe.SliceData(data)
	p.vector.SetLen(len(data))
	b.headers[i].Msghdr = unix.Msghdr{Name: (*byte)(unsafe.Pointer(&p.name)), Namelen: unix.SizeofSockaddrInet6,
		Iov: &p.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&p.control))}
	b.headers[i].SetControllen(control)
}

func (b *Batch) call(call, fd uintptr, n int) (int, syscall.Errno) {
	for {
		moved, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&b.headers)), uintptr(n), unix.MSG_DONTWAIT, 0, 0)
		if errno != syscall.EINTR {
			return max(int(moved), 0), errno
		}
	}
}

// Receive returns up to BatchSize datagrams that have arrived. They are valid until the Batch is next used.
func (b *Batch) Receive(fd uintptr) []Packet {
	for i := range BatchSize {
		b.prepare(i, b.data[i][:], int(unsafe.Sizeof(packetInfo{})))
	}
	n, _ := b.call(unix.SYS_RECVMMSG, fd, BatchSize)
	for i := range n {
		p := &b.parts[i]
		b.packets[i] = Packet{b.data[i][:b.headers[i].moved], Peer{Addr: addrOf(&p.name)}}
		switch {
		case b.headers[i].Controllen == 0:
		case p.control.Level == unix.IPPROTO_IPV6:
			b.packets[i].Peer.Asked = netip.AddrFrom16(p.control.v6.Addr)
		default:
			b.packets[i].Peer.Asked = netip.AddrFrom4(p.control.v4().Addr)
		}
	}
	return b.packets[:n]
}

// Send returns the datagrams for which the socket's buffer had no room. It drops those that the system refuses.
func (b *Batch) Send(fd uintptr, packets []Packet) (unsent []Packet) {
	for len(packets) > 0 {
		n := min(len(packets), BatchSize)
		for i := range n {
			setAddr(&b.parts[i].name, packets[i].Peer.Addr)
			b.prepare(i, packets[i].Data, b.parts[i].control.setSource(packets[i].Peer.Asked))
		}
		sent, errno := b.call(unix.SYS_SENDMMSG, fd, n)
		if errno == syscall.EAGAIN {
			break
		}
		packets = packets[max(sent, 1):]
	}
	return packets
}

// setSource returns the size of the message, which is 0 if the system is to choose.
func (c *packetInfo) setSource(addr netip.Addr) int {
	size := unix.SizeofInet6Pktinfo
	switch {
	case !addr.IsValid():
		return 0
	case addr.Is4():
		c.Level, c.Type, *c.v4(), size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: addr.As4()}, unix.SizeofInet4Pktinfo
	default:
		c.Level, c.Type, c.v6 = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: addr.As16()}
	}
	c.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}

func addrOf(name *unix.RawSockaddrInet6) netip.AddrPort {
	addr := netip.AddrFrom16(name.Addr)
	if name.Family == unix.AF_INET {
		addr = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(name)).Addr)
	} else if name.Scope_id != 0 {
		addr = addr.WithZone(strconv.Itoa(int(name.Scope_id)))
	}
	return netip.AddrPortFrom(addr, networkOrder(name.Port))
}

func setAddr(name *unix.RawSockaddrInet6, to netip.AddrPort) {
	addr, port := to.Addr(), networkOrder(to.Port())
	if addr.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(name)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: addr.As4()}
		return
	}
	*name = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: addr.As16()}
	if zone := addr.Zone(); zone != "" {
		scope, _ := strconv.Atoi(zone) // addrOf wrote it
		name.Scope_id = uint32(scope)
	}
}

// networkOrder is its own inverse.
func networkOrder(port uint16) uint16 {
	if cpu.IsBigEndian {
		return port
	}
	return bits.ReverseBytes16(port)
}
