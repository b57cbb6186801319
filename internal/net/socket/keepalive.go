package socket

import "net"

// KeepAlive sets how TCP probes a connection that is idle. It does nothing to a connection of another kind.
func KeepAlive(conn net.Conn, config net.KeepAliveConfig) {
	if tcp, ok := conn.(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	}); ok {
		_ = tcp.SetKeepAliveConfig(config)
	}
}
