package dial

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Access says how a client connects to a door and proves itself there. Every connection that is to
// carry the key is opened through it.
type Access struct {
	Key string
	TLS *tls.Config
	// CA turns on TLS, and replaces its RootCAs.
	CA *CA
	// AllowCleartextKey lets the key go beyond loopback without TLS.
	AllowCleartextKey bool
	// Dialer is plain TCP if it is nil.
	Dialer func(ctx context.Context, addr string) (net.Conn, error)

	sessions tls.ClientSessionCache // or nil; the cache of TLS takes its place
	revoked  *revocations           // or nil
}

// ErrCleartextKey means that a connection was given up before the key was sent on it.
var ErrCleartextKey = errors.New("the key was not sent, since it would leave this machine without TLS: " +
	"set DRIFTPROOF_CA to the cluster's ca.pem, or for a cluster that runs with --insecure set DRIFTPROOF_ALLOW_CLEARTEXT_KEY=true")

func (a Access) usesTLS() bool { return a.TLS != nil || a.CA != nil }

// Connect returns a connection on which the key may be sent. Any TLS handshake happens at its first use.
func (a Access) Connect(ctx context.Context, addr string) (net.Conn, error) {
	_, stream, err := a.connect(ctx, addr, nil)
	return stream, err
}

// connect also returns the connection beneath TLS. note, unless it is nil, hears how far the handshake has come.
func (a Access) connect(ctx context.Context, addr string, note func(Progress)) (raw, stream net.Conn, err error) {
	if raw, err = a.dial(ctx, addr); err != nil || !a.usesTLS() {
		return raw, raw, err
	}
	return raw, a.secure(raw, addr, note), nil
}

func (a Access) secure(raw net.Conn, addr string, note func(Progress)) socket.TLS {
	config, beneath := a.tlsFor(addr), raw
	if config.ClientSessionCache == nil && a.sessions != nil {
		config.ClientSessionCache = sessionsAt{a.sessions, addr}
	}
	if a.revoked.enforce(config); note != nil {
		beneath = &watchedConn{Conn: raw, note: note}
	}
	return socket.Secure(beneath, tls.Client, config)
}

func (a Access) dial(ctx context.Context, addr string) (raw net.Conn, err error) {
	loopbackOnly := a.Key != "" && !a.usesTLS() && !a.AllowCleartextKey
	if loopbackOnly && !a.mayBeLoopback(addr) {
		return nil, ErrCleartextKey
	}
	if a.Dialer != nil {
		raw, err = a.Dialer(ctx, addr)
	} else {
		raw, err = socket.TCP{}.DialContext(ctx, "tcp", addr)
	}
	if err != nil {
		return nil, err
	}
	if peer, ok := raw.RemoteAddr().(*net.TCPAddr); ok && loopbackOnly && !peer.IP.IsLoopback() {
		_ = raw.Close()
		return nil, ErrCleartextKey
	}
	return socket.Wrap(raw), nil
}

func (a Access) tlsFor(addr string) *tls.Config {
	config := cmp.Or(a.TLS.Clone(), &tls.Config{MinVersion: tls.VersionTLS13})
	host, _, _ := net.SplitHostPort(addr) // it was dialled, so it splits
	config.ServerName = cmp.Or(config.ServerName, host)
	if a.CA != nil {
		config.RootCAs = a.CA.pool()
	}
	return config
}

// mayBeLoopback judges an address before it is dialled. A name is judged afterward, by the address that
// answered. That says nothing if the caller's own dialer chose it, as it may be a proxy's.
func (a Access) mayBeLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	_, notNumeric := netip.ParseAddr(host)
	return NamesLoopback(addr) || notNumeric != nil && a.Dialer == nil
}

// NamesLoopback reports whether host:port plainly means this machine.
func NamesLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(strings.TrimSpace(addr))
	ip := net.ParseIP(host)
	return ip.IsLoopback() || ip.IsUnspecified() || strings.EqualFold(host, "localhost")
}

// CA is a file of CA certificates. It is read again for each new connection, so that a running
// client follows a change of CA.
type CA struct {
	path string

	mu    sync.Mutex
	pem   []byte
	roots *x509.CertPool
}

// LoadCA reads the file for the first time.
func LoadCA(path string) (*CA, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("reading the CA: %w", err)
	}
	ca := &CA{path: path}
	return ca, ca.read()
}

func (ca *CA) read() error {
	pem, err := disk.ReadPEM(ca.path)
	if err != nil {
		return fmt.Errorf("reading the CA: %w", err)
	}
	if ca.roots != nil && bytes.Equal(pem, ca.pem) {
		return nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return fmt.Errorf("%s holds no PEM certificate; give the ca.pem that `driftproof init` made", ca.path)
	}
	ca.pem, ca.roots = pem, roots
	return nil
}

// pool returns the file's latest usable content. A pipe can be read only once.
func (ca *CA) pool() *x509.CertPool {
	ca.mu.Lock()
	defer ca.mu.Unlock()
	if info, err := os.Stat(ca.path); err == nil && info.Mode().IsRegular() {
		_ = ca.read() // it may be in the middle of being replaced
	}
	return ca.roots
}

// ReadKey returns the key that a file holds.
func ReadKey(path string) (string, error) {
	text, err := disk.ReadText(path)
	if err != nil {
		return "", fmt.Errorf("reading the key: %w", err)
	}
	key := string(bytes.TrimSpace(text))
	if key == "" {
		return "", fmt.Errorf("the key file %s is empty", path)
	}
	return key, nil
}
