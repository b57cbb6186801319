package main

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// A site is a network namespace with one address. This process is site 0, the operator's, and the router between all sites.
// It delays, counts and drops IP packets, so TCP and UDP see the distance as they would on a real link. The MTU is 1500.
const maxSites = 16

var (
	tunnels [maxSites]int
	links   [maxSites][maxSites]link
)

// link is one direction between two sites.
type link struct {
	delay   atomic.Int64
	largest atomic.Int64 // packet that passes, or 0 for any
	cut     atomic.Bool
	noDials atomic.Bool // connections that exist go on
	queue   chan packet
}

type packet struct {
	due  time.Time
	data []byte
}

const offloadHeader = 10 // before each packet, so that a burst of TCP segments crosses as one

func siteIP(site int) string { return fmt.Sprintf("10.88.%d.1", site) }

// makeSites makes sites 1 to n.
func makeSites(n int) {
	runtime.GOMAXPROCS(2*(n+1) + 4) // the router's threads mostly sleep in system calls
	for s := 0; s <= n; s++ {
		tunnels[s] = openTunnel(fmt.Sprint("tun", s))
		ip := "ip"
		if s > 0 {
			do("ip netns add s%d; ip link set tun%[1]d netns s%[1]d; ip -n s%[1]d link set lo up", s)
			ip = fmt.Sprint("ip -n s", s)
		}
		do("%s addr add %s/16 dev tun%d; %[1]s link set tun%[3]d txqueuelen 10000 up", ip, siteIP(s), s)
	}
	for a := 0; a <= n; a++ {
		for b := 0; b <= n; b++ {
			if a == b {
				continue
			}
			links[a][b].queue = make(chan packet, 1<<13)
			go deliver(&links[a][b], tunnels[b])
		}
	}
	for s := 0; s <= n; s++ {
		go route(s, n)
	}
}

func bothWays(a, b int, change func(*link)) { change(&links[a][b]); change(&links[b][a]) }

func openTunnel(name string) int {
	const checksums, segments = 1, 2
	fd := must(syscall.Open("/dev/net/tun", os.O_RDWR|syscall.O_CLOEXEC, 0))
	var request struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}
	copy(request.name[:], name)
	request.flags = syscall.IFF_TUN | syscall.IFF_NO_PI | syscall.IFF_VNET_HDR
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		giveUp("no tunnel: %v", errno)
	}
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETOFFLOAD, checksums|segments); errno != 0 {
		giveUp("no offload: %v", errno)
	}
	return fd
}

func route(from, sites int) {
	buffer := make([]byte, 1<<17)
	for {
		n, err := syscall.Read(tunnels[from], buffer)
		ip := buffer[offloadHeader:]
		if err != nil || n < offloadHeader+20 || ip[0]>>4 != 4 || int(ip[18]) > sites || int(ip[18]) == from {
			continue
		}
		l, now := &links[from][ip[18]], time.Now()
		if l.cut.Load() || l.largest.Load() > 0 && int64(n-offloadHeader) > l.largest.Load() {
			continue
		}
		if ip[9] == syscall.IPPROTO_TCP && !passes(from, int(ip[18]), ip[4*(ip[0]&15):], n-offloadHeader) {
			continue
		}
		if l.delay.Load() == 0 && len(l.queue) == 0 {
			syscall.Write(tunnels[ip[18]], buffer[:n])
			continue
		}
		select {
		case l.queue <- packet{now.Add(time.Duration(l.delay.Load())), append([]byte(nil), buffer[:n]...)}:
		default:
		}
	}
}

func deliver(l *link, tunnel int) {
	for p := range l.queue {
		time.Sleep(time.Until(p.due))
		syscall.Write(tunnel, p.data)
	}
}

// flow is one TCP connection, as a router sees it.
type flow struct {
	ends
	bytes        atomic.Int64
	dead, closed atomic.Bool // the packets of a dead one are dropped, both ways
}

type ends struct{ from, fromPort, to, toPort int }

var (
	flowsMu   sync.Mutex
	flowTable = map[ends]*flow{}
	flowList  []*flow
)

func passes(from, to int, tcp []byte, size int) bool {
	const fin, syn, rst, ack = 1, 2, 4, 16
	e := ends{from, int(tcp[0])<<8 | int(tcp[1]), to, int(tcp[2])<<8 | int(tcp[3])}
	if tcp[13]&(syn|ack) == syn && links[from][to].noDials.Load() {
		return false
	}
	flowsMu.Lock()
	defer flowsMu.Unlock()
	f := flowTable[e]
	if tcp[13]&(syn|ack) == syn && (f == nil || f.closed.Load()) {
		f = &flow{ends: e}
		flowTable[e], flowTable[ends{e.to, e.toPort, e.from, e.fromPort}], flowList = f, f, append(flowList, f)
	}
	if f == nil {
		return true
	}
	if f.bytes.Add(int64(size)); tcp[13]&(fin|rst) != 0 {
		f.closed.Store(true)
	}
	return !f.dead.Load()
}

// flows returns the open connections that one site has made to another, oldest first.
func flows(from, to int) (open []*flow) {
	flowsMu.Lock()
	defer flowsMu.Unlock()
	for _, f := range flowList {
		if f.from == from && f.to == to && !f.closed.Load() && f.bytes.Load() > 1000 {
			open = append(open, f)
		}
	}
	return open
}

// busiest returns the connection from one site to another that carries most in the next two seconds.
func busiest(from, to int) (found *flow) {
	open, before, most := flows(from, to), map[*flow]int64{}, int64(0)
	for _, f := range open {
		before[f] = f.bytes.Load()
	}
	sleep(2)
	for _, f := range open {
		if grown := f.bytes.Load() - before[f]; grown > most {
			found, most = f, grown
		}
	}
	if found == nil {
		giveUp("site %d has no connection to site %d", from, to)
	}
	return found
}

func cut(l *link) { l.cut.Store(true) }
