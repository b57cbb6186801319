package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/net/socket"
)

// pipeBuffer is how far a writer may run ahead of the reader.
const pipeBuffer = 1 << 20

// A stream is one direction of an in-memory connection. Unlike net.Pipe it has a buffer, as a
// socket does: a write returns without waiting for the reader to be scheduled, and two ends that
// both write before they read do not deadlock.
type stream struct {
	writing sync.Mutex // keeps each write in one piece

	mu                 sync.Mutex
	readable, writable sync.Cond
	buf                []byte // buf[start:] is unread
	start              int
	// Why reads fail once the buffer is empty, and why writes fail. Both are nil while it is open.
	readErr, writeErr error
}

func newStream() *stream {
	s := new(stream)
	s.readable.L, s.writable.L = &s.mu, &s.mu
	return s
}

func (s *stream) read(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.start == len(s.buf) {
		if s.readErr != nil {
			return 0, s.readErr
		}
		s.readable.Wait()
	}
	n := copy(p, s.buf[s.start:])
	if s.start += n; s.start == len(s.buf) {
		s.buf, s.start = s.buf[:0], 0
		s.writable.Signal()
	}
	return n, nil
}

func (s *stream) write(p []byte) (written int, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.writeErr == nil && written < len(p) {
		n := min(len(p)-written, pipeBuffer-len(s.buf))
		if n == 0 {
			s.writable.Wait()
			continue
		}
		s.buf = append(s.buf, p[written:written+n]...)
		written += n
		s.readable.Broadcast()
	}
	return written, s.writeErr
}

// writeNow takes what there is room for.
func (s *stream) writeNow(p []byte) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writeErr != nil {
		return 0
	}
	n := min(len(p), pipeBuffer-len(s.buf))
	s.buf = append(s.buf, p[:n]...)
	s.readable.Broadcast()
	return n
}

// end makes writes fail, and reads too: after what is buffered, or with discard at once.
func (s *stream) end(readErr, writeErr error, discard bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if discard {
		s.buf, s.start = nil, 0
	}
	s.readErr, s.writeErr = readErr, writeErr
	s.readable.Broadcast()
	s.writable.Broadcast()
}

// pipeEnd is one end of the connection from a server to itself.
type pipeEnd struct{ in, out *stream }

func newPipe() (a, b net.Conn) {
	there, back := newStream(), newStream()
	return &pipeEnd{in: back, out: there}, &pipeEnd{in: there, out: back}
}

func (e *pipeEnd) Read(p []byte) (int, error)  { return e.in.read(p) }
func (e *pipeEnd) Write(p []byte) (int, error) { return e.out.write(p) }

// WriteNow implements socket.NowWriter.
func (e *pipeEnd) WriteNow(p []byte) int { return e.out.writeNow(p) }

func (e *pipeEnd) Close() error {
	e.in.end(net.ErrClosed, io.ErrClosedPipe, true)
	e.out.end(io.EOF, net.ErrClosed, false)
	return nil
}

func (*pipeEnd) LocalAddr() net.Addr              { return pipeAddr{} }
func (*pipeEnd) RemoteAddr() net.Addr             { return pipeAddr{} }
func (*pipeEnd) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*pipeEnd) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*pipeEnd) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

type pipeAddr struct{}

func (pipeAddr) Network() string { return socket.InMemory }
func (pipeAddr) String() string  { return "self" }
