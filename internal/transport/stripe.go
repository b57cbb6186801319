package transport

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
)

// Knob reads an experiment's setting from the environment.
func Knob(name string, otherwise int) int {
	if n, err := strconv.Atoi(os.Getenv("EXPERIMENT_" + name)); err == nil {
		return n
	}
	return otherwise
}

const stripeChunk = 32 << 10

// striped carries the dialler's bytes over several connections, a chunk on each in turn. Bytes the
// other way use only the first.
type striped struct {
	net.Conn
	all   []net.Conn
	turn  int
	left  int // of the chunk being read
	chunk []byte
}

type (
	stripedWriter struct{ *striped }
	stripedReader struct{ *striped }
)

func (s *striped) Close() error {
	for _, c := range s.all {
		_ = c.Close()
	}
	return nil
}

func (s stripedWriter) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, stripeChunk) {
		s.chunk = append(binary.LittleEndian.AppendUint32(s.chunk[:0], uint32(len(part))), part...)
		s.turn = (s.turn + 1) % len(s.all)
		if _, err := s.all[s.turn].Write(s.chunk); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (s stripedReader) Read(p []byte) (int, error) {
	if s.left == 0 {
		var size [4]byte
		s.turn = (s.turn + 1) % len(s.all)
		if _, err := io.ReadFull(s.all[s.turn], size[:]); err != nil {
			return 0, err
		}
		s.left = int(binary.LittleEndian.Uint32(size[:]))
	}
	n, err := s.all[s.turn].Read(p[:min(len(p), s.left)])
	s.left -= n
	return n, err
}

// DialStriped is Dial over count connections, to a handler that is wrapped in Striped.
func (n *Network) DialStriped(ctx context.Context, addr string, svc Service, count int) (net.Conn, error) {
	s, group := new(striped), rand.Uint64()
	for i := range count {
		c, err := n.Dial(ctx, addr, svc)
		if err == nil {
			s.all = append(s.all, c)
			_, err = c.Write(append(binary.LittleEndian.AppendUint64(nil, group), byte(i), byte(count)))
		}
		if err != nil {
			_ = s.Close()
			return nil, err
		}
	}
	if s.Conn = s.all[0]; count == 1 {
		return s.Conn, nil
	}
	return stripedWriter{s}, nil
}

// Striped joins the connections of each DialStriped.
func Striped(handler func(net.Conn, uint64)) func(net.Conn, uint64) {
	var mu sync.Mutex
	groups := map[uint64][]net.Conn{}
	return func(c net.Conn, from uint64) {
		var b [10]byte
		if _, err := io.ReadFull(c, b[:]); err != nil || b[8] >= b[9] {
			_ = c.Close()
			return
		}
		if b[9] == 1 {
			handler(c, from)
			return
		}
		group := binary.LittleEndian.Uint64(b[:])
		mu.Lock()
		if groups[group] == nil {
			groups[group] = make([]net.Conn, b[9])
		}
		all := groups[group]
		all[b[8]] = c
		whole := !slices.Contains(all, nil)
		if whole {
			delete(groups, group)
		}
		mu.Unlock()
		if whole {
			handler(stripedReader{&striped{Conn: all[0], all: all}}, from)
		}
	}
}
