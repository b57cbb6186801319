package wire

import (
	"bytes"
	"net"
	"testing"
)

// burst queues pages as fast as a reader that is behind gets them, and checks what arrives.
func burst(t testing.TB, out *Outbox, frames *Reader, pages [][]byte) {
	for _, page := range pages {
		out.Send(TypeReply, func(b []byte) []byte { return append(b, page...) })
	}
	for i, page := range pages {
		if _, body, err := frames.Next(); err != nil || !bytes.Equal(body, page) {
			t.Fatalf("page %d differs: %v", i, err)
		}
	}
}

func newBurst(t testing.TB) func() {
	here, there := net.Pipe()
	out, frames := NewOutbox(here, 256<<20), NewReader(there)
	t.Cleanup(out.Close)
	pages := make([][]byte, 20)
	for i := range pages {
		pages[i] = bytes.Repeat([]byte{byte(i)}, 700<<10)
	}
	return func() { burst(t, out, frames, pages) }
}

func TestABacklogArrivesWholeThroughBorrowedBuffers(t *testing.T) {
	a, b := newBurst(t), newBurst(t)
	a()
	b()
	a()
}

func BenchmarkBacklog(b *testing.B) {
	b.ReportAllocs()
	for once := newBurst(b); b.Loop(); {
		once()
	}
}
