package transport

import (
	"bytes"
	"io"
	"net"
	"testing"
)

// playback is a connection that delivers some bytes and ends.
type playback struct {
	net.Conn
	bytes *bytes.Reader
}

func (p playback) Read(b []byte) (int, error) { return p.bytes.Read(b) }
func (playback) Close() error                 { return nil }

// The input is what each of a server's connections carries.
func FuzzStripes(f *testing.F) {
	between := []byte("\xff|")
	group := [][]byte{[]byte("group-01\x00\x02\x00\x00\x00\x01hi"), []byte("group-01\x01\x01\x00\x00\x00\x7f!")}
	for i := byte(2); i < stripes; i++ {
		group = append(group, append([]byte("group-01"), i))
	}
	f.Add(bytes.Join(group, between))
	f.Fuzz(func(t *testing.T, data []byte) {
		var joined, read int64
		accept := Striped(func(c net.Conn, _ uint64) {
			n, _ := io.Copy(io.Discard, c)
			joined, read = joined+1, read+n
		})
		conns := bytes.Split(data, between)
		for _, carried := range conns {
			accept(playback{bytes: bytes.NewReader(carried)}, 1)
		}
		if joined*stripes > int64(len(conns)) || read > int64(len(data)) {
			t.Fatalf("%d connections with %d bytes became %d striped ones with %d", len(conns), len(data), joined, read)
		}
	})
}
