package datagram

import (
	"net"
	"syscall"
	"testing"
)

// scriptedSocket gives the results of its reads, in which nil stands for a datagram.
type scriptedSocket struct {
	net.Conn
	results []error
}

func (s *scriptedSocket) Read([]byte) (_ int, err error) {
	err, s.results = s.results[0], s.results[1:]
	return 0, err
}

func TestASocketIsStillReadAfterAnErrorThatICMPBrings(t *testing.T) {
	socket, taken := &scriptedSocket{results: []error{syscall.EMSGSIZE, nil, syscall.EACCES, nil, net.ErrClosed}}, 0
	if readUntilClosed(socket, func([]byte) { taken++ }, func() {}); taken != 2 {
		t.Errorf("%d of 2 datagrams were read", taken)
	}
}
