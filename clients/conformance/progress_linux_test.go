package conformance

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// The first packets of one connection are lost for good, as when a load balancer has given it to a machine that is off.
func aConnectThatHangsIsOutrun(w *world) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // which takes no filter
	l, err := config.Listen(w.ctx, "tcp", "127.0.0.1:0")
	w.must(err)
	w.serve(l, func(conn net.Conn) { relayTo(conn, w.cluster.Servers()[0]) })
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+l.Addr().String())
	d.acquire("dock")
	w.dropFrom(l, 0, 1<<16-1)
	began, appending := time.Now(), d.append("dock", "", "a")
	connecting := regexp.MustCompile(fmt.Sprintf(`:([0-9A-F]{4}) [0-9A-F]+:%04X 02 `, l.Addr().(*net.TCPAddr).Port))
	w.await("it dials, or needs no second connection", func() bool {
		v4, _ := os.ReadFile("/proc/net/tcp")
		v6, _ := os.ReadFile("/proc/net/tcp6")
		if match := connecting.FindSubmatch(append(v4, v6...)); match != nil {
			port, _ := strconv.ParseUint(string(match[1]), 16, 16)
			w.dropFrom(l, uint32(port), uint32(port))
			return true
		}
		return len(appending.replied) > 0
	})
	appending.succeeds()
	w.equal("it was quicker than the limit on a handshake", time.Since(began) < 19*time.Second, true)
}

// dropFrom has a listener ignore new connections from a range of ports.
func (w *world) dropFrom(l net.Listener, first, last uint32) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS}, // the source port
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: first, Jf: 2},
		{Code: unix.BPF_JMP | unix.BPF_JGT, K: last, Jt: 1},
		{Code: unix.BPF_RET},
		{Code: unix.BPF_RET, K: 1<<32 - 1},
	}
	raw, err := l.(*net.TCPListener).SyscallConn()
	w.must(err)
	w.must(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	}))
	w.must(err)
}
