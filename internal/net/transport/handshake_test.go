package transport

import (
	"bytes"
	"testing"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/version"
)

func FuzzHello(f *testing.F) {
	f.Add(hello{Raft, 2, 7, security.Identity{Cluster: "c", Server: 1}, version.First, version.This()}.encode())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = readHello(bytes.NewReader(data))
		stream := bytes.NewReader(append(wire.AppendFrame(nil, typeHello, data), "rest"...))
		if h, err := readHello(stream); err == nil && (!bytes.Equal(h.encode(), data) || stream.Len() != len("rest")) {
			t.Fatalf("%x was read as %+v, leaving %d bytes", data, h, stream.Len())
		}
	})
}
