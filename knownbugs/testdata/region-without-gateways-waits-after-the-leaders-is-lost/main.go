// Three regions are 80 ms apart, and the leader's is lost. The workers' region has no gateways, and the other two have two each.
// In the control the two that survive are in the workers' region.
package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/fault"
)

func main() {
	const lost, workers = 0, 2
	regions := []int{lost, 1, workers, lost, lost, 1, 1} // of nodes 1 to 7
	if control {
		regions[5], regions[6] = workers, workers
	}
	for i, region := range regions {
		prefix[i+1] = []string{"env", "DRIFTPROOF_ZONE=" + zoneOf(region), fault.Env + "=" + place(i+1, region, regions)}
	}
	startCluster(4)
	cli("leader", "prefer", zoneOf(lost))
	if !until(30*time.Second, func() bool { return leader() == 1 }) {
		exit(2, "set-up failed: the leadership did not move")
	}
	far := must(fault.Open(place(0, workers, regions)))
	source := sourceOf(workers).AsSlice()
	config := driftproof.Config{Zone: zoneOf(workers)}
	config.Dialer = func(ctx context.Context, addr string) (net.Conn, error) {
		return far.Dial(ctx, &net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}, addr, fault.Servers)
	}
	config.DatagramDialer = func(ctx context.Context, addr string) (net.Conn, error) {
		dialer := net.Dialer{LocalAddr: &net.UDPAddr{IP: source}}
		return far.Datagrams(func() (net.Conn, error) { return dialer.DialContext(ctx, "udp", addr) }, fault.Servers)
	}
	waited := longestWait(300, func(int) driftproof.Config { return config }, func() {
		for i, region := range regions {
			if region == lost {
				signalNode(i+1, syscall.SIGSTOP)
			}
		}
	})
	if waited > 2*time.Second {
		exit(1, "BUG: an append waited over two seconds, for %v", waited)
	}
	exit(0, "ok: the longest append took %v", waited)
}

func sourceOf(region int) netip.Addr { return netip.AddrFrom4([4]byte{127, byte(1 + region), 0, 1}) }

// place returns a control file that puts a process in a region.
func place(process, region int, regions []int) string {
	zone := fault.Zone{Number: region, Source: sourceOf(region), Ports: map[uint16]int{}, RoundTrip: 80 * time.Millisecond}
	for r := range 3 {
		zone.Sources = append(zone.Sources, netip.PrefixFrom(sourceOf(r), 32))
	}
	for i, r := range regions {
		zone.Ports[uint16(7400+i)], zone.Ports[uint16(7450+i)] = r, r
	}
	file := fmt.Sprint(work, "/faults", process)
	must(fault.CreateControl(file, fault.Options{Zone: &zone}))
	return file
}
