package local

import (
	"io"
	"net/netip"
	"os"
	"syscall"
)

// memoryDir holds the servers' witness folders.
const memoryDir = "/dev/shm"

func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// hold binds a TCP port without listening. Linux then gives it to no outgoing connection, and still
// lets a node listen on it, since both sockets allow reuse.
func hold(port int) (io.Closer, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), addr(port))
	if err = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: netip.MustParseAddr(loopback).As4()})
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}
