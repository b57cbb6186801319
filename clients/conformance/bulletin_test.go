package conformance

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/net/bulletin"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/pb"
)

func init() {
	rule := rules[0]
	rule.name, rule.options = "ANewClientGoesBySignedBulletins", driftprooftest.Options{Servers: 1, Gateways: 1, Secure: true}
	rule.check = func(w *world) {
		theFirstHandshakeIsWithTheDoorThatIsKept(w)
		onlyTheGivenAddressesSayWhatIsRevoked(w)
	}
	rules = append(rules, rule)
}

// front leads to a door, and counts the handshakes that begin there.
func (w *world) front(door string, handshakes *atomic.Int64) string {
	return w.listen(func(conn net.Conn) {
		first := make([]byte, 1)
		if _, err := conn.Read(first); err != nil {
			return
		} else if first[0] != 'G' {
			handshakes.Add(1)
		}
		if far, err := net.Dial("tcp", door); err == nil {
			go func() { _, _ = io.Copy(far, io.MultiReader(bytes.NewReader(first), conn)); _ = far.Close() }()
			_, _ = io.Copy(conn, far)
		}
	})
}

// theFirstHandshakeIsWithTheDoorThatIsKept gives a client addresses of the server, and the cluster lists a gateway.
func theFirstHandshakeIsWithTheDoorThatIsKept(w *world) {
	var handshakes atomic.Int64
	silent := w.listen(func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	server := func() string { return w.front(w.cluster.Servers()[0], &handshakes) }
	for name, addrs := range map[string][]string{
		"one address": {server()}, "three addresses": {server(), server(), server()},
		"one of three is silent": {server(), server(), silent}, "one of three has an unknown name": {server(), server(), unknownName},
	} {
		d := w.driver(longLease, "DRIVER_DISCOVER=1", w.noNames(), "DRIFTPROOF_ADDR="+strings.Join(addrs, ","))
		d.acquire(name)
		d.Kill()
		w.equal("the handshakes at the given addresses, with "+name, handshakes.Load(), 0)
	}
}

// signer is a node that answers each request for a bulletin as it likes, and counts the keys that it is sent.
func (w *world) signer(cert tls.Certificate, keys *atomic.Int64, answer func(bulletin.Nonce) []byte) string {
	config := &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"h2", "http/1.1"}}
	return w.listen(func(conn net.Conn) {
		request := make([]byte, 4096)
		size, _ := conn.Read(request)
		if nonce, ok := bulletin.ParseRequest(request[:size]); ok {
			_, _ = conn.Write(answer(nonce))
			return
		}
		secured := tls.Server(begun{conn, io.MultiReader(bytes.NewReader(request[:size]), conn)}, config)
		first := make([]byte, 4096)
		if size, _ := secured.Read(first); size > 0 && !bytes.HasPrefix(first, []byte("GET /revoked ")) {
			keys.Add(1)
		}
	})
}

// begun is a connection whose first bytes are read again.
type begun struct {
	net.Conn
	from io.Reader
}

func (c begun) Read(p []byte) (int, error) { return c.from.Read(p) }

func (w *world) signedBy(cert tls.Certificate, b bulletin.Bulletin) func(bulletin.Nonce) []byte {
	return func(n bulletin.Nonce) []byte {
		answer, err := b.Answer(n, func(message []byte) ([]byte, [][]byte, error) { return security.SignWith(&cert, message) })
		w.must(err)
		return answer
	}
}

// Each client has a revoked node's address, and one whose answer must not count. That node lists a second revoked one, which
// says all that a sound door would.
func onlyTheGivenAddressesSayWhatIsRevoked(w *world) {
	stolen, second, sound := w.certificate(9, false), w.certificate(7, false), w.certificate(8, false)
	w.must(w.client.Admin().RevokeCertificate(w.ctx, stolen.Leaf))
	w.must(w.client.Admin().RevokeCertificate(w.ctx, second.Leaf))
	w.awaitRevocations(2)
	nothingRevoked := bulletin.Bulletin{Current: true, Welcome: new(pb.Welcome)}
	truth := bulletin.Bulletin{Current: true, Welcome: &pb.Welcome{Revocations: &pb.Revocations{Revoked: []string{security.HolderNameOf(stolen.Leaf)}}}}
	forged, unissued := stolen, w.foreignCertificate(8)
	forged.Certificate = sound.Certificate
	others := map[string]func(bulletin.Nonce) []byte{
		"silence":                        func(bulletin.Nonce) []byte { <-w.Context().Done(); return nil },
		"another's certificate":          w.signedBy(forged, nothingRevoked),
		"a certificate of another CA":    w.signedBy(unissued, nothingRevoked),
		"an old bulletin":                func(bulletin.Nonce) []byte { return w.signedBy(sound, nothingRevoked)(bulletin.Nonce{}) },
		"a bulletin with a line cut out": func(n bulletin.Nonce) []byte { return bytes.Split(w.signedBy(sound, truth)(n), []byte("revoked "))[0] },
	}
	keys, asked := map[string]*atomic.Int64{}, map[string]*atomic.Int64{}
	for name, answer := range others {
		sent, count := new(atomic.Int64), new(atomic.Int64)
		keys[name], asked[name] = sent, count
		other := w.signer(unissued, sent, func(n bulletin.Nonce) []byte { count.Add(1); return answer(n) })
		listed := []string{w.signer(second, sent, w.signedBy(second, nothingRevoked))}
		thief := w.signer(stolen, sent, w.signedBy(stolen, bulletin.Bulletin{Current: true, Welcome: &pb.Welcome{Servers: listed, Doors: listed}}))
		w.driver(longLease, "DRIVER_DISCOVER=1", w.noNames(), fmt.Sprintf("DRIFTPROOF_ADDR=%s,%s,%s", thief, other, unknownName)).start(command{Op: "acquire", Shard: name})
	}
	for name, sent := range keys {
		w.await("a client has asked three times beside "+name, func() bool { return asked[name].Load() >= 3 || sent.Load() > 0 })
	}
	for name, sent := range keys {
		w.equal("the keys that went to a revoked node beside "+name, sent.Load(), 0)
	}
}

// foreignCertificate names a server of this cluster, under another CA.
func (w *world) foreignCertificate(server uint64) tls.Certificate {
	dir := w.TempDir()
	ca, err := security.NewAuthority(dir, w.client.Cluster(), time.Now())
	w.must(err)
	return w.certificateBy(ca, server, false)
}

const unknownName = "doors.test:1"

// noNames returns the setting with which a driver can look up no name.
func (w *world) noNames() string {
	hosts := filepath.Join(w.TempDir(), "hosts")
	w.must(os.WriteFile(hosts, nil, 0o600))
	return "DRIVER_HOSTS=" + hosts
}
