package blob

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"testing"

	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// start returns an exchange that can fetch from itself.
func start(t *testing.T) (*Exchange, *pb.Member) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	from := &pb.Member{Id: 1, PeerAddr: l.Addr().String()}
	network := transport.New(transport.Config{Cluster: "test", Self: 1, SelfAddr: from.GetPeerAddr()})
	t.Cleanup(network.Close)
	e := New(network, clock.System{})
	t.Cleanup(e.Close)
	network.Serve(l)
	return e, from
}

func TestAFetchEndsIfTheOtherNodeIsAliveAndStuck(t *testing.T) {
	e, from := start(t)
	ctx, cancel := clock.WithTimeout(t.Context(), clock.System{}, 10*stuckAfter)
	defer cancel()
	e.Offer("stuck", func(context.Context, string) (*io.SectionReader, func(), error) {
		<-ctx.Done()
		return nil, nil, ctx.Err()
	})
	if err := e.Fetch(ctx, from, "stuck/1", 1, io.Discard); err == nil || ctx.Err() != nil {
		t.Errorf("the fetch gave %v", err)
	}
}

func TestFetch(t *testing.T) {
	e, from := start(t)
	data := make([]byte, (lanes+2)*rangeBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	// A blob is named by its size. One that is larger than the data fails partway.
	e.Offer("test", func(_ context.Context, name string) (*io.SectionReader, func(), error) {
		size, err := strconv.ParseInt(name, 10, 64)
		return io.NewSectionReader(bytes.NewReader(data), 0, size), func() {}, err
	})
	for _, size := range []int{0, 1, pieceBytes + 1, rangeBytes, rangeBytes + 1, len(data)} {
		var got bytes.Buffer
		if err := e.Fetch(t.Context(), from, fmt.Sprint("test/", size), int64(size), &got); err != nil || !bytes.Equal(got.Bytes(), data[:size]) {
			t.Errorf("got %d of %d bytes, or other ones: %v", got.Len(), size, err)
		}
	}
	for _, name := range []string{"other/1", "test/none", fmt.Sprint("test/", len(data)+1), "test/99999999"} {
		if e.Fetch(t.Context(), from, name, 2*int64(len(data)), io.Discard) == nil {
			t.Errorf("fetched %s", name)
		}
	}
}
