package socket

import "net"

// SetKeepAliveConfig lets KeepAlive reach the connection beneath.
func (s *socket) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	KeepAlive(s.Conn, config)
	return nil
}
