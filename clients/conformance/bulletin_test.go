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
		onlyAnotherSoundNodeStandsInForAnAddress(w)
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
		"one of two is silent": {server(), silent}, "one of two has an unknown name": {server(), unknownName},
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

// Each client has a revoked node's address, and one that says nothing. That node lists a door which must not count.
func onlyAnotherSoundNodeStandsInForAnAddress(w *world) {
	stolen, sound := w.certificate(9, false), w.certificate(8, false)
	w.must(w.client.Admin().RevokeCertificate(w.ctx, stolen.Leaf))
	w.awaitRevocations(1)
	nothingRevoked := bulletin.Bulletin{Current: true, Welcome: new(pb.Welcome)}
	truth := bulletin.Bulletin{Current: true, Welcome: &pb.Welcome{Revocations: &pb.Revocations{Revoked: []string{security.HolderNameOf(stolen.Leaf)}}}}
	forged, unissued := stolen, w.foreignCertificate(8)
	forged.Certificate = sound.Certificate
	listed := map[string]func(bulletin.Nonce) []byte{
		"itself":                         w.signedBy(stolen, nothingRevoked),
		"a door that hears no leader":    w.signedBy(sound, bulletin.Bulletin{Welcome: new(pb.Welcome)}),
		"another's certificate":          w.signedBy(forged, nothingRevoked),
		"a certificate of another CA":    w.signedBy(unissued, nothingRevoked),
		"an old bulletin":                func(bulletin.Nonce) []byte { return w.signedBy(sound, nothingRevoked)(bulletin.Nonce{}) },
		"a bulletin with a line cut out": func(n bulletin.Nonce) []byte { return bytes.Split(w.signedBy(sound, truth)(n), []byte("revoked "))[0] },
	}
	silent := w.listen(func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	keys, asked := map[string]*atomic.Int64{}, map[string]*atomic.Int64{}
	start := func(name, other string, doors ...string) {
		thief := w.signer(stolen, keys[name], w.signedBy(stolen, bulletin.Bulletin{Current: true, Welcome: &pb.Welcome{Servers: doors}}))
		w.driver(longLease, "DRIVER_DISCOVER=1", w.noNames(), fmt.Sprintf("DRIFTPROOF_ADDR=%s,%s", thief, other)).start(command{Op: "acquire", Shard: name})
	}
	counting := func(name string, cert tls.Certificate, answer func(bulletin.Nonce) []byte) string {
		sent, count := new(atomic.Int64), new(atomic.Int64)
		keys[name], asked[name] = sent, count
		return w.signer(cert, sent, func(n bulletin.Nonce) []byte { count.Add(1); return answer(n) })
	}
	for name, answer := range listed {
		start(name, silent, counting(name, stolen, answer))
	}
	start("a bad certificate", counting("a bad certificate", unissued, w.signedBy(unissued, nothingRevoked)))
	start("an unknown name", unknownName, counting("an unknown name", stolen, listed["a door that hears no leader"]))
	for name := range keys {
		again := int64(2)
		if name == "itself" { // its answer is good, though it does not count
			again = 1
		}
		w.await("a client has asked again beside "+name, func() bool { return asked[name].Load() >= again || keys[name].Load() > 0 })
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
