package transport

import (
	"io"
	"net"
	"testing"

	"github.com/driftproof/driftproof/internal/net/socket"
)

func TestAStripeThatIsBackedUpIsPassedOver(t *testing.T) {
	server, addr := serve(t, Config{Cluster: "c", Self: 1})
	server.Handle(RaftBulk, Striped(func(conn net.Conn, _ uint64) { _, _ = io.Copy(io.Discard, conn) }))
	dialler, _ := serve(t, Config{Cluster: "c", Self: 2})
	s := must(dialler.DialStriped(t.Context(), at(1, addr), RaftBulk)).(*stripedWriter)
	defer s.Close()
	// The reader waits for the first stripe, so nothing takes these bytes from the second.
	filler := make([]byte, 1<<20)
	for full := false; !full; {
		full = s.all[1].(socket.NowWriter).WriteNow(filler) == 0
	}
	if next := s.emptiest(); next < 2 {
		t.Errorf("stripe %d comes next, with %d bytes on their way", next, socket.Unacknowledged(s.all[next]))
	}
}
