package socket

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

const (
	// sealAtOnce is how much is encrypted for one system call.
	sealAtOnce = 256 << 10
	// maxSealed can be reached only by the answers to a peer that asks for new keys and never reads.
	maxSealed = 4 * sealAtOnce
)

// Secure returns a TLS connection over conn. side is tls.Client or tls.Server.
// If conn is a NowWriter, so is the result, and once it has been written to, a Read never waits for a write.
func Secure(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) TLS {
	now, ok := conn.(NowWriter)
	if !ok {
		return side(conn, config)
	}
	under := &records{Conn: conn, now: now}
	return &secured{side(under, config), under}
}

// TLS is what callers need of a *tls.Conn.
type TLS interface {
	net.Conn
	Handshake() error
	ConnectionState() tls.ConnectionState
	NetConn() net.Conn
}

// secured encrypts into a buffer, and sends that afterward. crypto/tls itself cannot go on after a
// write that was cut short, and makes a system call for each record.
type secured struct {
	*tls.Conn
	under *records
}

// records lies beneath TLS.
type records struct {
	net.Conn
	now NowWriter
	// holding is set after the handshake. From then on Write only adds to held.
	holding atomic.Bool

	// writing is held for the whole of a write, and guards the next three.
	writing sync.Mutex
	sending *[]byte // taken from held, or nil
	sent    int     // of sending
	// ahead is how many of the next write's first bytes a WriteNow has encrypted and not reported as taken.
	ahead int

	mu   sync.Mutex
	held *[]byte // or nil
}

// Idle connections keep no buffer, and so the few in use stay in the cache.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

var errRecordsUnread = errors.New("the other end does not read the answers to its TLS messages")

func (s *secured) NetConn() net.Conn { return s.under.Conn }

func (s *secured) Write(p []byte) (written int, err error) {
	if err := s.Handshake(); err != nil {
		return 0, err
	}
	r := s.under
	r.holding.Store(true)
	r.writing.Lock()
	defer r.writing.Unlock()
	for written < len(p) {
		n, err := s.seal(p[written:])
		if err == nil {
			_, err = r.send(true)
		}
		if err != nil {
			return written, err
		}
		written, r.ahead = written+n, 0
	}
	return written, nil
}

// WriteNow implements NowWriter.
func (s *secured) WriteNow(p []byte) int {
	r := s.under
	if !r.holding.Load() {
		return 0 // the handshake may still have to wait
	}
	r.writing.Lock()
	defer r.writing.Unlock()
	n, err := s.seal(p)
	if err != nil {
		return 0
	}
	if all, _ := r.send(false); !all {
		return 0
	}
	r.ahead = 0
	return n
}

// seal encrypts the start of p, unless that was done before, and returns its length.
func (s *secured) seal(p []byte) (n int, err error) {
	if s.under.ahead == 0 {
		s.under.ahead, err = s.Conn.Write(p[:min(len(p), sealAtOnce)])
	}
	return s.under.ahead, err
}

func (r *records) NetConn() net.Conn { return r.Conn }

func (r *records) Write(p []byte) (int, error) {
	if !r.holding.Load() {
		return r.Conn.Write(p)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held == nil {
		r.held = recordBuffers.Get().(*[]byte)
	}
	if len(*r.held) > maxSealed {
		return 0, errRecordsUnread
	}
	*r.held = append(*r.held, p...)
	return len(p), nil
}

// send needs r.writing. It reports whether nothing is left.
func (r *records) send(wait bool) (all bool, err error) {
	for {
		if r.sending == nil {
			r.mu.Lock()
			r.sending, r.held, r.sent = r.held, nil, 0
			r.mu.Unlock()
		}
		if r.sending == nil {
			return true, nil
		}
		var n int
		if rest := (*r.sending)[r.sent:]; wait {
			n, err = r.Conn.Write(rest)
		} else {
			n = r.now.WriteNow(rest)
		}
		if r.sent += n; r.sent < len(*r.sending) {
			return false, err
		}
		*r.sending = (*r.sending)[:0]
		recordBuffers.Put(r.sending)
		r.sending = nil
	}
}

// Close sends TLS's last word, unless a write is unfinished.
func (s *secured) Close() error {
	if r := s.under; r.writing.TryLock() {
		if all, _ := r.send(false); all {
			r.holding.Store(false)
		}
		r.writing.Unlock()
	}
	return s.Conn.Close()
}
