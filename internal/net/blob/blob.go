// Package blob copies immutable, named things from one node to another: bundles, runs and snapshots.
//
// A blob is fetched in ranges over several connections, so that one connection's window does not limit a long
// link. Frames have checksums, and whoever asks checks the whole against what its name promises.
package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/rpc"
	"github.com/driftproof/driftproof/internal/net/transport"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

const (
	// typeRange asks for offset u64, name. Pieces of the range follow, and the result is the blob's size u64.
	typeRange = rpc.TypeUser + iota
	typePiece
	// typeSmall, from version 5, asks for names with a newline between. For each of them, a piece with its place u64 and all of the blob may follow.
	typeSmall

	rangeBytes = 1 << 20
	// A piece is small enough to cross a slow link before the caller times out.
	pieceBytes = 128 << 10
	// lanes is how many ranges of one blob are on their way at once, for each step of the other node's Remoteness.
	lanes = 4
	// smallBytes bounds the answer to typeSmall.
	smallBytes = 16 << 20
	// A node that takes this long to open a blob, or to read a piece, leaves the caller to ask another.
	stuckAfter = 3 * time.Second
)

var buffers = sync.Pool{New: func() any { return new([rangeBytes]byte) }}

// Opener opens the blob of a name, which lacks its kind. It is called for each range, and done after it.
type Opener func(ctx context.Context, name string) (_ *io.SectionReader, done func(), _ error)

// Exchange offers this node's blobs and fetches those of others. It is safe for concurrent use.
type Exchange struct {
	client rpc.Client
	stop   context.CancelFunc
	kinds  sync.Map // of Opener
}

// New returns an Exchange, and registers it for the Blob service.
func New(network *transport.Network, clk clock.Clock) *Exchange {
	ctx, stop := context.WithCancel(context.Background())
	e := &Exchange{client: rpc.Client{Net: network, Clock: clk, Service: transport.Blob}, stop: stop}
	network.Handle(transport.Blob, func(conn net.Conn, _ uint64) { rpc.Serve(ctx, clk, conn, e.serve) })
	return e
}

// Close ends the service.
func (e *Exchange) Close() {
	e.stop()
	e.client.Close()
}

// Offer serves the blobs whose names start with a kind and a slash.
func (e *Exchange) Offer(kind string, open Opener) { e.kinds.Store(kind, open) }

func (e *Exchange) serve(ctx context.Context, c *rpc.Conn, t wire.Type, request []byte) ([]byte, error) {
	var progressed atomic.Int64
	clk := e.client.Clock
	progressed.Store(int64(clk.Now()))
	c.FallSilentWhile(func() bool { return clk.Now().Sub(clock.Instant(progressed.Load())) >= stuckAfter })
	send := func(parts ...[]byte) error {
		err := c.Send(typePiece, parts...)
		progressed.Store(int64(clk.Now()))
		return err
	}
	buf := buffers.Get().(*[rangeBytes]byte)
	defer buffers.Put(buf)
	if t == typeSmall {
		return nil, e.sendSmall(ctx, strings.Split(string(request), "\n"), buf[:], send)
	}
	offset, path, err := wire.SplitID(request)
	if err != nil {
		return nil, err
	}
	src, done, err := e.open(ctx, string(path))
	if err != nil {
		return nil, err
	}
	defer done()
	size := uint64(src.Size())
	for at, end := offset, min(size, offset+rangeBytes); at < end; at += pieceBytes {
		piece := buf[:min(end-at, pieceBytes)]
		if n, err := src.ReadAt(piece, int64(at)); n < len(piece) {
			return nil, err
		}
		if err := send(piece); err != nil {
			return nil, err
		}
	}
	return wire.AppendID(nil, size), nil
}

func (e *Exchange) open(ctx context.Context, path string) (*io.SectionReader, func(), error) {
	kind, name, _ := strings.Cut(path, "/")
	offered, _ := e.kinds.Load(kind)
	open, ok := offered.(Opener)
	if !ok {
		return nil, nil, fmt.Errorf("it offers nothing of the kind %q", kind)
	}
	return open(ctx, name)
}

// fetched is one range.
type fetched struct {
	buf  *[rangeBytes]byte
	data []byte
	size uint64 // of the blob
	err  error
}

func (e *Exchange) fetchRange(ctx context.Context, from *pb.Member, name string, offset uint64) (f fetched) {
	f.buf = buffers.Get().(*[rangeBytes]byte)
	f.data = f.buf[:0]
	f.err = e.client.Do(ctx, from, rpc.Call{Type: typeRange, Request: append(wire.AppendID(nil, offset), name...),
		Frame: func(_ *rpc.Conn, _ wire.Type, piece []byte) error {
			if len(f.data)+len(piece) > rangeBytes {
				return fmt.Errorf("%w: it sent more than a range", wire.ErrGarbled)
			}
			f.data = append(f.data, piece...)
			return nil
		},
		Result: func(body []byte) (err error) {
			if f.size, _, err = wire.SplitID(body); err == nil && (offset > f.size || uint64(len(f.data)) != min(f.size-offset, rangeBytes)) {
				err = fmt.Errorf("%w: it sent %d bytes from offset %d of %d", wire.ErrGarbled, len(f.data), offset, f.size)
			}
			return err
		}})
	return f
}

// Fetch writes a node's blob to dst, in order. It fails if the blob is larger than limit. No error of the other
// node keeps its code.
func (e *Exchange) Fetch(ctx context.Context, from *pb.Member, name string, limit int64, dst io.Writer) error {
	f := e.fetchRange(ctx, from, name, 0)
	size := f.size
	if size > uint64(limit) {
		return fmt.Errorf("node %d offers %d bytes for %s, which has at most %d", from.GetId(), size, name, limit)
	}
	ctx, cancel := context.WithCancel(ctx)
	var fetching sync.WaitGroup
	defer fetching.Wait()
	defer cancel()
	var coming []chan fetched
	for asked := uint64(rangeBytes); ; f, coming = <-coming[0], coming[1:] {
		if f.err == nil && f.size != size {
			f.err = errors.New("its size changed")
		}
		if f.err != nil {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return fmt.Errorf("node %d: %v", from.GetId(), f.err) //nolint:errorlint // as documented
		}
		for ; asked < size && len(coming) < lanes*max(e.client.Net.Remoteness(from.GetId(), ""), 1); asked += rangeBytes {
			lane, offset := make(chan fetched, 1), asked
			coming = append(coming, lane)
			fetching.Go(func() { lane <- e.fetchRange(ctx, from, name, offset) })
		}
		_, err := dst.Write(f.data)
		if buffers.Put(f.buf); err != nil || len(coming) == 0 {
			return err
		}
	}
}

// FromAny returns what get makes of the first node for which it succeeds.
func FromAny[T any](ctx context.Context, nodes []*pb.Member, get func(*pb.Member) (T, error)) (none T, _ error) {
	reasons := make([]string, 0, len(nodes))
	for _, node := range nodes {
		got, err := get(node)
		if err == nil {
			return got, nil
		}
		if ctx.Err() != nil {
			return none, ctx.Err()
		}
		reasons = append(reasons, err.Error())
	}
	if len(nodes) == 0 {
		reasons = append(reasons, "it has no peers")
	}
	return none, fmt.Errorf("no peer gave a copy (%s)", strings.Join(reasons, "; "))
}

// ReaderAt reads parts of another node's blob, each by a call of its own.
func (e *Exchange) ReaderAt(ctx context.Context, from *pb.Member, name string) io.ReaderAt {
	return rangeReader(func(offset uint64) fetched { return e.fetchRange(ctx, from, name, offset) })
}

type rangeReader func(offset uint64) fetched

func (fetch rangeReader) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && err == nil {
		f := fetch(uint64(offset) + uint64(n))
		if err = f.err; err != nil {
			break
		} else if len(f.data) == 0 {
			err = io.EOF
		}
		n += copy(p[n:], f.data)
		buffers.Put(f.buf)
	}
	return n, err
}
