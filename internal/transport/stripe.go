package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
)

// Many networks limit each connection to a fraction of what a machine can send. A striped connection
// carries the dialler's bytes over several, in chunks that each start with their size u32. A full
// chunk is followed by one on the next stripe, so light traffic stays on one. Bytes the other way
// use only the first. Each stripe begins with its group's random number u64 and its own index u8.
const (
	stripes     = 4
	stripeChunk = 64 << 10
)

type striped struct {
	net.Conn // the first
	all      [stripes]net.Conn
	turn     int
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
	chunk []byte
}

func (s *stripedWriter) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, stripeChunk) {
		s.chunk = append(binary.LittleEndian.AppendUint32(s.chunk[:0], uint32(len(part))), part...)
		if _, err := s.all[s.turn].Write(s.chunk); err != nil {
			return n, err
		}
		if n += len(part); len(part) == stripeChunk {
			s.turn = (s.turn + 1) % stripes
		}
	}
	return n, nil
}

type stripedReader struct {
	striped
	buffers    [stripes]*bufio.Reader
	size, left int // of the chunk being read
}

func (s *stripedReader) Read(p []byte) (int, error) {
	for s.left == 0 {
		if s.size == stripeChunk {
			s.turn = (s.turn + 1) % stripes
		}
		var size [4]byte
		if _, err := io.ReadFull(s.buffers[s.turn], size[:]); err != nil {
			return 0, err
		}
		s.size = int(binary.LittleEndian.Uint32(size[:]))
		s.left = s.size
	}
	n, err := s.buffers[s.turn].Read(p[:min(len(p), s.left)])
	s.left -= n
	return n, err
}

// DialStriped is Dial to a service whose handler is wrapped in Striped.
func (n *Network) DialStriped(ctx context.Context, addr string, svc Service) (net.Conn, error) {
	s, group := new(stripedWriter), binary.LittleEndian.AppendUint64(nil, rand.Uint64())
	for i := range s.all {
		c, err := n.Dial(ctx, addr, svc)
		if err == nil {
			s.all[i] = c
			_, err = c.Write(append(group, byte(i)))
		}
		if err != nil {
			_ = s.Close()
			return nil, err
		}
	}
	s.Conn = s.all[0]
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
