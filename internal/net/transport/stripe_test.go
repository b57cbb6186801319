package transport

import (
	"net"
	"testing"
)

// smallSocket has room for so many bytes, and nobody reads them.
type smallSocket struct {
	net.Conn
	room int
}

func (s *smallSocket) WriteNow(b []byte) int {
	taken := min(len(b), s.room)
	s.room -= taken
	return taken
}

func TestSmallSocketsAreFilledSideBySide(t *testing.T) {
	const buffer = 64 << 10
	s := new(stripedWriter)
	for i := range stripes {
		s.all[i] = &smallSocket{room: buffer}
	}
	if taken := s.WriteNow(make([]byte, stripes*buffer)); taken < (stripes-1)*buffer {
		t.Errorf("%d sockets of %d bytes took only %d", stripes, buffer, taken)
	}
}
