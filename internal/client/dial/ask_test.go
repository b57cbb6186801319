package dial

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/net/bulletin"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/knownbug"
)

// letters is a cluster whose addresses, such as "a:1", say what they do. The port is the node's id.
//
//	a  answers             p  is a proxy that ends TLS     l  hears no leader    o  is of another cluster
//	s  is silent           h  hangs up                     r  refuses            n  has an unknown name
//	b  has a bad certificate     t  is revoked, and does not say so       w  makes its handshakes wait, and d drops its first
type letters struct {
	t       *testing.T
	servers []string // as the doors list them
	doors   []string
	roots   *x509.CertPool

	mu         sync.Mutex
	handshakes []string
}

func (l *letters) certificate(addr string) *tls.Certificate {
	cluster, id := "ours", addr[2:]
	if addr[0] == 'o' {
		cluster = "theirs"
	}
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"door"}, NotAfter: time.Now().Add(time.Hour),
		URIs: []*url.URL{{Scheme: "driftproof", Host: "server", Path: "/" + id + "/" + cluster}}}
	template.Subject.CommonName = addr
	der, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		l.t.Fatal(err)
	}
	if addr[0] != 'b' {
		l.roots.AddCert(leaf)
	}
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}
}

// replayed is a door's end after it has read the first bytes, and perhaps sent one.
type replayed struct {
	net.Conn
	io.Reader
	skip int
}

func (r *replayed) Read(p []byte) (int, error) { return r.Reader.Read(p) }

func (r *replayed) Write(p []byte) (int, error) {
	_, err := r.Conn.Write(p[r.skip:])
	r.skip = 0
	return len(p), err
}

func (l *letters) serve(conn net.Conn, addr string, cert *tls.Certificate, all []string) {
	defer conn.Close()
	w := &pb.Welcome{Cluster: "ours", Self: addr, Servers: l.servers, Doors: l.doors, Revocations: new(pb.Revocations)}
	for _, other := range all {
		if other[0] == 't' && addr[0] != 't' && addr[0] != 'l' && addr[0] != 'o' {
			w.Revocations.Revoked = append(w.Revocations.Revoked, other[2:]+"/ours")
		}
	}
	first := make([]byte, 4096)
	n, _ := conn.Read(first)
	nonce, asks := bulletin.ParseRequest(first[:n])
	switch {
	case addr[0] == 's':
		_, _ = io.Copy(io.Discard, conn)
	case addr[0] == 'h' || asks && addr[0] == 'p':
	case asks:
		answer, _ := bulletin.Bulletin{Welcome: w, Current: addr[0] != 'l'}.Answer(nonce, func(m []byte) ([]byte, [][]byte, error) { return security.SignWith(cert, m) })
		_, _ = conn.Write(answer)
	default:
		l.shakeHands(&replayed{Conn: conn, Reader: io.MultiReader(bytes.NewReader(first[:n]), conn)}, w, cert)
	}
}

func (l *letters) shakeHands(conn *replayed, w *pb.Welcome, cert *tls.Certificate) {
	l.mu.Lock()
	l.handshakes = append(l.handshakes, w.Self)
	isFirst := len(l.handshakes) == 1
	l.mu.Unlock()
	if kind := w.Self[0]; kind == 'w' || kind == 'd' && isFirst {
		_, _ = conn.Write([]byte{22})
		conn.skip = 1
		if time.Sleep(wire.LongestHandshakeWait); kind == 'd' {
			return
		}
	}
	door := tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{*cert}, SessionTicketsDisabled: true})
	if w.Self[0] == 'b' {
		go func() { _, _ = io.Copy(io.Discard, conn.Conn) }() // takes the client's alert
	}
	request := make([]byte, 4096)
	if n, _ := door.Read(request); bytes.HasPrefix(request, []byte("GET ")) {
		_, _ = io.WriteString(door, "HTTP/1.0 200 OK\r\n\r\n"+strings.Join(w.Revocations.Revoked, "\n"))
	} else if n > 0 && w.Self[0] == 't' {
		l.t.Error("a revoked node has got the key")
	} else if n > 0 {
		_, _ = door.Write(wire.AppendFrame(nil, wire.TypeWelcome, wire.AppendMessage(nil, w)))
		_, _ = io.Copy(io.Discard, door)
	}
}

// startAt gives a client the addresses before the first slash. The doors list the servers after it, and the gateways after a second.
func startAt(t *testing.T, spec string) (l *letters, took time.Duration, err error) {
	l = &letters{t: t, roots: x509.NewCertPool()}
	var groups [3][]string
	var all []string
	certs := map[string]*tls.Certificate{}
	for i, group := range strings.Split(spec, "/") {
		for _, letter := range group {
			addr := string(letter) + ":" + string('1'+rune(len(all)))
			groups[i], all, certs[addr] = append(groups[i], addr), append(all, addr), l.certificate(addr)
		}
	}
	if l.servers, l.doors = append(groups[1], groups[0]...), groups[2]; len(l.doors) == 0 {
		l.doors = l.servers
	}
	access := Access{TLS: &tls.Config{RootCAs: l.roots, ServerName: "door"}, Dialer: func(_ context.Context, addr string) (net.Conn, error) {
		switch addr[0] {
		case 'r':
			return nil, syscall.ECONNREFUSED
		case 'n':
			return nil, &net.DNSError{Err: "no such host"}
		}
		near, far := net.Pipe()
		go l.serve(far, addr, certs[addr], all)
		return near, nil
	}}
	began := time.Now()
	conn, err := NewFinder(Config{Addrs: groups[0], Cluster: "ours", Access: access, Clock: clock.System{}}).First(t.Context())
	if err == nil {
		conn.Close()
	}
	return l, time.Since(began), err
}

// inEachOrder repeats a test, since a client takes its addresses in a random order.
func inEachOrder(t *testing.T, spec string, test func(*testing.T)) {
	t.Run(strings.ReplaceAll(spec, "/", "-"), func(t *testing.T) {
		for range 8 {
			synctest.Test(t, test)
		}
	})
}

func TestTheKeyWaitsForEnoughAnswers(t *testing.T) {
	for starts, specs := range map[bool][]string{
		true: {"ar", "arr", "aas", "aah", "aar", "aan", "aaas", "aaass", "pp", "ta", "tp", "ttaa", "aab", "tas"},
		false: {"as", "ah", "asr", "ass", "aass", "an", "ab", "ts", "tn", "tb", "ps/a", "as/l", "ts/l", "ts/o", "ts/a", "asss/a", "asss/at", "tsr", "ttsr", "ttsrr", "tsrr/t",
			// In each pair the client has the same inputs.
			"as/a", "ts/t", "ah/a", "th/t", "an/a", "tn/t", "ab/a", "tb/t", "ass/a", "tss/t", "aass/a", "ttss/t", "as//a", "ts//t"},
	} {
		for _, spec := range specs {
			inEachOrder(t, spec, func(t *testing.T) {
				_, took, err := startAt(t, spec)
				if starts && (err != nil || took >= 5*time.Second) {
					t.Fatalf("got %v after %v, want a start that waits out no door", err, took)
				}
				if !starts && (err == nil || !strings.Contains(err.Error(), "the key was not sent, since too few addresses") || took < longestInquiry) {
					t.Fatalf("got %v after %v, want the refusal after %v", err, took, longestInquiry)
				}
			})
		}
	}
}

// Two revoked nodes can say all that these two doors do, so the key must wait for a third.
func TestKnownBugANewClientDoesNotStartBesideADeadAndASilentAddress(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) { _, _, err = startAt(t, "aasr") })
	knownbug.Expect(t, err != nil, "two of four addresses answer, and the client sends no key")
}

// The silent addresses are of servers that were replaced, and the door lists their successors. Revoked nodes could say the same.
func TestKnownBugANewClientDoesNotStartAfterItsServersAreReplaced(t *testing.T) {
	refused := 0
	for _, spec := range []string{"asr/a", "ass/aa"} {
		synctest.Test(t, func(t *testing.T) {
			if _, _, err := startAt(t, spec); err != nil && strings.Contains(err.Error(), "too few addresses") {
				refused++
			}
		})
	}
	knownbug.Expect(t, refused == 2, "most servers answer, but only one of them is given, and the client sends no key")
}

func TestANewClientMakesOneHandshake(t *testing.T) {
	for _, spec := range []string{"aaa", "aaa//aaaa", "a//aaaa", "aas//aa", "aaa//wwww"} {
		inEachOrder(t, spec, func(t *testing.T) {
			if l, _, err := startAt(t, spec); err != nil || len(l.handshakes) != 1 {
				t.Fatalf("got %v after handshakes with %v", err, l.handshakes)
			}
		})
	}
}

func TestANewClientWaitsForACrowdedDoorAndPassesAPausedOne(t *testing.T) {
	for spec, within := range map[string]time.Duration{"d": 4 * wire.LongestHandshakeWait, "aaa//sa": time.Second} {
		inEachOrder(t, spec, func(t *testing.T) {
			if _, took, err := startAt(t, spec); err != nil || took > within {
				t.Fatalf("got %v after %v", err, took)
			}
		})
	}
}
