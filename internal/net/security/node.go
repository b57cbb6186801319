// Package security makes and checks the certificates with which nodes prove who they are.
package security

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Files names a node's PEM files. CA may hold several certificates, so that two CAs can overlap.
type Files struct{ Cert, Key, CA string }

// Node holds a node's certificate and the CAs that it trusts. A nil *Node means no TLS.
type Node struct {
	files Files
	self  Identity
	clock clock.Clock
	wall  *steppedWall

	current atomic.Pointer[credentials]

	reloading            sync.Mutex
	onDropped, onRenewal []func()
	doorHost             string // or "" if the node has no clients
}

type credentials struct {
	pem     [3][]byte // as read, to tell whether a file has changed
	cert    tls.Certificate
	roots   *x509.CertPool
	chain   []*x509.Certificate
	expires time.Time
	due     time.Time
	tickets *tls.Config // see ticketSealer
	agreed  *agreedTime // shared by all that have the same certificate
}

const (
	reloadEvery = 2 * time.Second
	warnEvery   = time.Hour
)

// Load reads a node's files, and checks that they belong together and name self.
func Load(files Files, self Identity, c clock.Clock) (*Node, error) {
	n := &Node{files: files, self: self, clock: c, wall: newSteppedWall(c)}
	if _, err := n.Reload(); err != nil {
		return nil, err
	}
	return n, nil
}

// OnDroppedCA has f called after each reload that ends the trust in a CA.
func (n *Node) OnDroppedCA(f func()) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	n.onDropped = append(n.onDropped, f)
}

// OnRenewal has f called after each reload that changes the node's own certificate.
func (n *Node) OnRenewal(f func()) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	n.onRenewal = append(n.onRenewal, f)
}

// Reload reads the files again. After an error, such as a new certificate whose key has yet to arrive, the old ones stay in use.
func (n *Node) Reload() (changed bool, err error) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	next := &credentials{roots: x509.NewCertPool()}
	for i, path := range []string{n.files.Cert, n.files.Key, n.files.CA} {
		if next.pem[i], err = disk.ReadPEM(path); err != nil {
			return false, fmt.Errorf("reading a TLS file: %w", err)
		}
	}
	if old := n.current.Load(); old != nil && slices.EqualFunc(old.pem[:], next.pem[:], bytes.Equal) {
		return false, nil
	}
	if next.cert, err = tls.X509KeyPair(next.pem[0], next.pem[1]); err != nil {
		return false, fmt.Errorf("%s and %s are not a certificate and its key: %w", n.files.Cert, n.files.Key, err)
	}
	if !next.roots.AppendCertsFromPEM(next.pem[2]) {
		return false, fmt.Errorf("%s holds no PEM certificate", n.files.CA)
	}
	chain, err := x509.ParseCertificates(slices.Concat(next.cert.Certificate...))
	if err != nil {
		return false, fmt.Errorf("%s: %w", n.files.Cert, err)
	}
	wall := n.clock.Wall()
	// The chain's own dates need no clock. But a CA's certificate may have been renewed since it signed the node's.
	id, _, err := verifyChain(chain, next.roots, chain[0].NotBefore)
	if err != nil {
		id, _, err = verifyChain(chain, next.roots, wall)
	}
	if err != nil {
		return false, fmt.Errorf("checking %s against %s: %w", n.files.Cert, n.files.CA, err)
	}
	if id != n.self {
		return false, fmt.Errorf("%s is the certificate of %v, but this node is %v", n.files.Cert, id, n.self)
	}
	path := longestPath(chain, next.roots, chain[0].NotAfter, wall, chain[0].NotBefore)
	next.chain, next.expires, next.due = chain, End(path), Due(path)
	if next.tickets, err = ticketSealer(next.pem[0], next.pem[1]); err != nil {
		return false, err
	}
	old := n.current.Load()
	if old != nil && next.trustsAllOf(old) {
		// The clock may be behind. But the agreed time may be wrong too.
		now := slices.MaxFunc([]time.Time{wall, n.Agreed()}, time.Time.Compare)
		if old.checkAsClient(wall) != nil && next.checkAsClient(wall) == nil {
			now = wall
		}
		if err := cmp.Or(next.checkAsClient(now), keepsNames(old.chain[0], chain[0], n.doorHost)); err != nil && old.checkAsClient(now) == nil {
			return false, fmt.Errorf("clients would refuse %s: %w", n.files.Cert, err)
		}
	}
	renewed := old != nil && !old.chain[0].Equal(chain[0])
	if next.agreed = new(agreedTime); old != nil && !renewed {
		next.agreed = old.agreed
	}
	if n.current.Store(next); old != nil && !next.trustsAllOf(old) {
		for _, f := range n.onDropped {
			f()
		}
	}
	if renewed {
		for _, f := range n.onRenewal {
			f()
		}
	}
	return true, nil
}

func (c *credentials) checkAsClient(now time.Time) error {
	_, err := c.chain[0].Verify(optionsFor(c.chain, c.roots, now, x509.ExtKeyUsageServerAuth))
	return err
}

func (c *credentials) trustsAllOf(old *credentials) bool {
	both := c.roots.Clone()
	both.AppendCertsFromPEM(old.pem[2])
	return both.Equal(c.roots)
}

// Watch reloads the files when they change, and warns of expiry, until the context ends.
func (n *Node) Watch(ctx context.Context, log *slog.Logger) {
	n.warnOfExpiry(log)
	go clock.Every(ctx, n.clock, warnEvery, func() { n.warnOfExpiry(log) })
	var logged string
	clock.Every(ctx, n.clock, reloadEvery, func() {
		n.wall.read() // to notice a step
		changed, err := n.Reload()
		switch {
		case err == nil:
			logged = ""
		case err.Error() != logged:
			logged = err.Error()
			log.Warn("keeping the old certificates", "err", err)
		}
		if changed {
			log.Info("reloaded the certificates", "expires", n.Expires())
		}
	})
}

// Expires returns the end of the node's certificate, or of a CA's that it needs if that is sooner.
func (n *Node) Expires() time.Time { return n.current.Load().expires }

// Due returns when the node's certificate or its CA should have been renewed.
func (n *Node) Due() time.Time { return n.current.Load().due }

func (n *Node) warnOfExpiry(log *slog.Logger) {
	if now := n.clock.Wall(); now.After(n.Due()) {
		log.Warn("by this machine's clock, the node's certificate has expired or soon will; renew it with `driftproof cert renew`",
			"file", n.files.Cert, "expires", n.Expires(), "now", now)
	}
}

// DoorTLS is the configuration of a door. Its clients prove themselves by key, not by certificate.
func (n *Node) DoorTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		Time:           n.clock.Wall,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &n.current.Load().cert, nil },
		WrapSession: func(conn tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
			return n.current.Load().tickets.EncryptTicket(conn, session)
		},
		UnwrapSession: func(ticket []byte, conn tls.ConnectionState) (*tls.SessionState, error) {
			return n.current.Load().tickets.DecryptTicket(ticket, conn)
		},
	}
}

// PeerTLS is the configuration of both ends of a connection between nodes. Once the handshake has
// passed, IdentityOf the other end's first certificate is who it is.
func (n *Node) PeerTLS() *tls.Config {
	c := n.DoorTLS()
	c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &n.current.Load().cert, nil }
	c.SessionTicketsDisabled = true
	c.DynamicRecordSizingDisabled = true
	// Nodes are known by identity and not by host name, so VerifyPeer replaces the standard check.
	c.ClientAuth, c.InsecureSkipVerify = tls.RequireAnyClientCert, true
	c.VerifyConnection = func(state tls.ConnectionState) error { return n.VerifyPeer(state.PeerCertificates) }
	return c
}

// VerifyPeer checks that a chain of certificates is that of a node of this cluster, by the CAs that are trusted now.
func (n *Node) VerifyPeer(chain []*x509.Certificate) (err error) {
	if len(chain) == 0 {
		return errors.New("the other node sent no certificate")
	}
	creds := n.current.Load()
	for _, at := range n.checkTimes(creds, chain[0].NotBefore) {
		var id Identity
		if id, _, err = verifyChain(chain, creds.roots, at); err != nil {
			continue
		}
		if id.Cluster != n.self.Cluster {
			return fmt.Errorf("the certificate is that of %v, but this node is %v", id, n.self)
		}
		return nil
	}
	if agreed := n.Agreed(); agreed.After(chain[0].NotAfter) || agreed.After(creds.expires) {
		return fmt.Errorf("%w; %s", err, adviceAt(agreed))
	}
	return err
}

// longestPath returns the chain's longest-lived path to a root, among those that are valid at one of the times, or else its first certificate.
func longestPath(chain []*x509.Certificate, roots *x509.CertPool, times ...time.Time) []*x509.Certificate {
	var all [][]*x509.Certificate
	for _, at := range times {
		_, paths, _ := verifyChain(chain, roots, at)
		all = append(all, paths...)
	}
	if len(all) == 0 {
		return chain[:1]
	}
	return slices.MaxFunc(all, func(a, b []*x509.Certificate) int { return End(a).Compare(End(b)) })
}

func optionsFor(chain []*x509.Certificate, roots *x509.CertPool, at time.Time, usage x509.ExtKeyUsage) x509.VerifyOptions {
	options := x509.VerifyOptions{
		Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: at,
		KeyUsages: []x509.ExtKeyUsage{usage},
	}
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
	}
	return options
}

func verifyChain(chain []*x509.Certificate, roots *x509.CertPool, at time.Time) (_ Identity, paths [][]*x509.Certificate, err error) {
	if paths, err = chain[0].Verify(optionsFor(chain, roots, at, x509.ExtKeyUsageClientAuth)); err != nil {
		return Identity{}, nil, err
	}
	id, err := IdentityOf(chain[0])
	return id, paths, err
}
