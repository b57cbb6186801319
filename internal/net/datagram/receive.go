package datagram

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"github.com/driftproof/driftproof/internal/net/socket"
)

// A Notifier is a socket that hands over what arrives, and so needs no goroutine to read it.
type Notifier interface {
	// Notify has take called with each datagram, one at a time.
	Notify(take func([]byte))
}

// receive has take called with what arrives on a client's socket, and closes that when ctx ends.
func receive(ctx context.Context, conn net.Conn, take func([]byte), failed func()) {
	if notifier, ok := conn.(Notifier); ok {
		notifier.Notify(take)
	} else {
		go readUntilClosed(conn, take, failed)
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
}

func readUntilClosed(conn net.Conn, take func([]byte), failed func()) {
	answered := sync.OnceFunc(func() { socket.Answered(conn) })
	for packet := make([]byte, MaxSize); ; {
		n, err := conn.Read(packet)
		if err == nil {
			answered()
			take(packet[:n])
		} else if failed(); !isAboutOneDatagram(err) {
			return
		}
	}
}

// isAboutOneDatagram reports whether an error is the network's word that a datagram did not arrive. The socket still works.
func isAboutOneDatagram(err error) bool {
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case syscall.ECONNREFUSED, syscall.EHOSTUNREACH, syscall.ENETUNREACH, syscall.EHOSTDOWN, syscall.EMSGSIZE, syscall.EACCES, syscall.ENOPROTOOPT, syscall.EPROTO:
		return true
	default:
		return false
	}
}
