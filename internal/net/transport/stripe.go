package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Many networks limit each connection to a fraction of what a machine can send, and make some
// connections share that limit. A striped connection carries the dialler's bytes over several, in
// chunks that each start with their size u32 and the stripe u8 of the next chunk. After a full chunk
// that is the one with least on its way, so each carries what it can, and light traffic stays on
// one. Bytes the other way use only the first. Each stripe begins with its group's random number u64
// and its own index u8.
const (
	stripes = 8
	// The writer waits until a stripe has taken the whole chunk, and the others are idle meanwhile. So a chunk, with its
	// header and those of TLS, must fit in a socket's buffer of 64 KiB.
	stripeChunk = 63 << 10
	chunkHeader = 5
)

type striped struct {
	net.Conn // the first
	all      [stripes]net.Conn
	turn     byte
}

func (s *striped) Close() error {
	for _, c := range s.all {
		if c != nil {
			_ = c.Close() // the bytes that this may lose were never promised
		}
	}
	return nil
}

type stripedWriter struct {
	striped
	// chunk goes to one stripe, which has taken so many of its bytes.
	chunk []byte
	to    net.Conn
	taken int
}

func (s *stripedWriter) Write(p []byte) (int, error) { return s.write(p, net.Conn.Write) }

// WriteNow implements socket.NowWriter. It reports only whole chunks as taken, and the next write finishes one that it began.
func (s *stripedWriter) WriteNow(p []byte) int {
	n, _ := s.write(p, func(c net.Conn, b []byte) (int, error) { return socket.WriteNow(c, b), nil })
	return n
}

func (s *stripedWriter) write(p []byte, put func(net.Conn, []byte) (int, error)) (written int, _ error) {
	for written < len(p) {
		if s.taken == len(s.chunk) {
			part := p[written:min(len(p), written+stripeChunk)]
			if s.to, s.taken = s.all[s.turn], 0; len(part) == stripeChunk {
				s.turn = s.emptiest()
			}
			s.chunk = append(append(binary.LittleEndian.AppendUint32(s.chunk[:0], uint32(len(part))), s.turn), part...)
		}
		n, err := put(s.to, s.chunk[s.taken:])
		if s.taken += n; err != nil || s.taken < len(s.chunk) {
			return written, err
		}
		written += len(s.chunk) - chunkHeader
	}
	return written, nil
}

// emptiest returns the other stripe that has least on its way. Among equals it takes them in turn.
func (s *stripedWriter) emptiest() (best byte) {
	least := math.MaxInt
	for i := (s.turn + 1) % stripes; i != s.turn && least > 0; i = (i + 1) % stripes {
		if n := socket.Unacknowledged(s.all[i]); n < least {
			best, least = i, n
		}
	}
	return best
}

type stripedReader struct {
	striped
	buffers [stripes]*bufio.Reader
	left    int // of the chunk being read
	next    byte
}

func (s *stripedReader) Read(p []byte) (int, error) {
	for s.left == 0 {
		var head [chunkHeader]byte
		if _, err := io.ReadFull(s.buffers[s.next], head[:]); err != nil {
			return 0, err
		}
		if head[4] >= stripes {
			return 0, fmt.Errorf("%w: a chunk names stripe %d", wire.ErrGarbled, head[4])
		}
		s.left, s.turn, s.next = int(binary.LittleEndian.Uint32(head[:])), s.next, head[4]
	}
	n, err := s.buffers[s.turn].Read(p[:min(len(p), s.left)])
	s.left -= n
	return n, err
}

// DialStriped is Dial to a service whose handler is wrapped in Striped.
func (n *Network) DialStriped(ctx context.Context, to *pb.Member, svc Service) (net.Conn, error) {
	s, group := new(stripedWriter), rand.Uint64()
	var dials errgroup.Group
	for i := range byte(stripes) {
		dials.Go(func() (err error) {
			if s.all[i], err = n.Dial(ctx, to, svc); err == nil {
				_, err = s.all[i].Write(append(binary.LittleEndian.AppendUint64(nil, group), i))
			}
			return err
		})
	}
	if err := dials.Wait(); err != nil {
		_ = s.Close()
		return nil, err
	}
	s.Conn = s.all[0]
	// A latecomer from an earlier dial can make the other end drop some stripes, and wait for them for
	// ever. Light traffic would never meet the closed ones.
	for _, c := range s.all[1:] {
		go func() {
			_, _ = c.Read(make([]byte, 1))
			_ = s.Close()
		}()
	}
	return s, nil
}

// Striped joins the connections of each DialStriped. It keeps one unfinished group for each server.
func Striped(handler func(conn net.Conn, from uint64)) func(net.Conn, uint64) {
	var mu sync.Mutex
	type unfinished struct {
		group [8]byte
		*stripedReader
	}
	waiting := map[uint64]unfinished{}
	return func(c net.Conn, from uint64) {
		var hello [9]byte
		if _, err := io.ReadFull(c, hello[:]); err != nil || hello[8] >= stripes {
			_ = c.Close()
			return
		}
		group, i := [8]byte(hello[:]), hello[8]
		mu.Lock()
		u, ok := waiting[from]
		if !ok || u.group != group || u.all[i] != nil {
			if ok {
				go u.Close() // closing TLS may block
			}
			u = unfinished{group, new(stripedReader)}
			waiting[from] = u
		}
		u.all[i], u.buffers[i] = c, bufio.NewReader(c)
		whole := !slices.Contains(u.all[:], nil)
		if whole {
			delete(waiting, from)
		}
		mu.Unlock()
		if whole {
			u.Conn = u.all[0]
			handler(u.stripedReader, from)
		}
	}
}
