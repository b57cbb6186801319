package transport

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// Losing packets takes root, so this asks the kernel what it would do.
func TestAConnectionForRaftDoesNotRetransmitForMinutes(t *testing.T) {
	_, addr := serve(t, Config{Cluster: "c", Self: 1})
	dialler := New(Config{Cluster: "c", Self: 2})
	defer dialler.Close()
	conn := must(dialler.Dial(t.Context(), at(1, addr), Raft))
	for {
		wrapper, ok := conn.(interface{ NetConn() net.Conn })
		if !ok {
			break
		}
		conn = wrapper.NetConn()
	}
	var ms int
	must(0, must(conn.(syscall.Conn).SyscallConn()).Control(func(fd uintptr) {
		ms = must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
	}))
	if ms == 0 || ms > 5000 {
		t.Errorf("the limit is %d ms", ms)
	}
}
