package conformance

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/security"
)

// A revokedNode has a certificate that the cluster has revoked, and does not say so.
type revokedNode struct {
	addr string
	// ended counts its connections, and trusted those on which anything else was asked of it.
	ended, trusted atomic.Int64
}

func (w *world) certificate(server uint64, renewed bool) tls.Certificate {
	ca, err := security.LoadAuthority(filepath.Dir(w.cluster.CAFile()))
	w.must(err)
	return w.certificateBy(ca, server, renewed)
}

func (w *world) certificateBy(ca *security.Authority, server uint64, renewed bool) tls.Certificate {
	dir := w.TempDir()
	w.must(ca.Issue(dir, security.Identity{Cluster: w.client.Cluster(), Server: server}, []string{"127.0.0.1", w.hostName()}, time.Now(), time.Hour))
	if renewed {
		w.must(ca.Renew(dir, time.Now(), time.Hour))
	}
	cert, err := tls.LoadX509KeyPair(security.FilesIn(dir).Cert, security.FilesIn(dir).Key)
	w.must(err)
	return cert
}

func (w *world) revokedNode(server uint64, renewed bool, accuses ...string) *revokedNode {
	cert := w.certificate(server, renewed)
	w.must(w.client.Admin().RevokeCertificate(w.ctx, cert.Leaf))
	l, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"h2", "http/1.1"}})
	w.must(err)
	n := &revokedNode{addr: l.Addr().String()}
	w.serve(l, func(conn net.Conn) {
		defer n.ended.Add(1)
		request := make([]byte, 4096)
		if size, _ := conn.Read(request); strings.HasPrefix(string(request), "GET /revoked ") && !strings.Contains(string(request), "dp_") {
			_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\n"+strings.Join(accuses, "\n"))
		} else if size > 0 {
			n.trusted.Add(1)
		}
	})
	return n
}

func (w *world) serve(l net.Listener, handle func(net.Conn)) {
	w.Cleanup(func() { _ = l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
}

func relayTo(conn net.Conn, addr string) {
	if far, err := net.Dial("tcp", addr); err == nil {
		go func() { _, _ = io.Copy(far, conn); _ = far.Close() }()
		_, _ = io.Copy(conn, far)
	}
}

// frontConfig has a gateway's certificate of its own, and takes whichever protocol a client offers.
func (w *world) frontConfig() *tls.Config {
	cert := w.certificate(0, false)
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: hello.SupportedProtos}, nil
	}}
}

// earlierDoors stand before a door, and answer as those of 0.5.0 do, which have no list of revoked nodes.
func (w *world) earlierDoors(count int, door string, asked *atomic.Int64) (addrs []string) {
	config := w.frontConfig()
	for range count {
		l, err := tls.Listen("tcp", "127.0.0.1:0", config)
		w.must(err)
		addrs = append(addrs, l.Addr().String())
		w.earlierDoor(l, door, asked)
	}
	return addrs
}

func (w *world) earlierDoor(l net.Listener, door string, asked *atomic.Int64) {
	w.serve(l, func(conn net.Conn) {
		request := make([]byte, 4096)
		size, err := conn.Read(request)
		if strings.HasPrefix(string(request), "GET /revoked ") {
			asked.Add(1)
			_, _ = io.WriteString(conn, "HTTP/1.0 404 Not Found\r\nContent-Length: 0\r\n\r\n")
		} else if err == nil {
			w.relayTLS(conn.(*tls.Conn), request[:size], door)
		}
	})
}

func (w *world) relayTLS(conn *tls.Conn, read []byte, addr string) {
	config := w.cluster.Config().TLS.Clone()
	config.NextProtos = strings.Fields(conn.ConnectionState().NegotiatedProtocol)
	if far, err := tls.Dial("tcp", addr, config); err == nil {
		go func() { _, _ = io.Copy(far, io.MultiReader(bytes.NewReader(read), conn)); _ = far.Close() }()
		_, _ = io.Copy(conn, far)
	}
}

// A client that took a 404 for no answer would ask every address, and wait for any that is silent.
func doorsWithNoListEndTheAsking(w *world) {
	const doors = 20
	var asked atomic.Int64
	addrs := w.earlierDoors(doors, w.cluster.Servers()[0], &asked)
	w.await("a new client leaves some of its addresses unasked", func() bool {
		asked.Store(0)
		d := w.driver(longLease, "DRIFTPROOF_ADDR="+strings.Join(addrs, ","), "DRIVER_NO_UDP=1")
		defer d.Kill()
		d.acquire(rand.Text())
		return asked.Load() < doors
	})
}

func (w *world) awaitRevocations(count int) {
	w.await("the door knows of the revocations", func() bool {
		conn, err := tls.Dial("tcp", w.cluster.Servers()[0], w.cluster.Config().TLS)
		w.must(err)
		defer conn.Close()
		_, _ = io.WriteString(conn, "GET /revoked HTTP/1.0\r\n\r\n")
		answer, _ := io.ReadAll(conn)
		return strings.Count(string(answer), "/"+w.client.Cluster()) >= count
	})
}

func aRevokedNodeGetsNoKey(w *world) {
	doorsWithNoListEndTheAsking(w)
	sound := w.cluster.Servers()[0]
	nodes := []*revokedNode{w.revokedNode(9, false), w.revokedNode(0, false), w.revokedNode(0, true)}
	w.awaitRevocations(len(nodes))
	// A new client hears of it from its other address.
	for _, n := range nodes {
		d := w.driver(longLease, "DRIFTPROOF_ADDR="+n.addr+","+sound)
		d.acquire(n.addr)
		d.Kill()
		w.equal("the requests that a new client sent to a revoked node", n.trusted.Load(), 0)
	}

	// Two revoked nodes that answer first do not end the asking.
	addrs := []string{nodes[0].addr, nodes[1].addr}
	for range 2 {
		late, err := net.Listen("tcp", "127.0.0.1:0")
		w.must(err)
		w.serve(late, func(conn net.Conn) {
			time.Sleep(200 * time.Millisecond)
			relayTo(conn, sound)
		})
		addrs = append(addrs, late.Addr().String())
	}
	crowded := w.driver(longLease, "DRIFTPROOF_ADDR="+strings.Join(addrs, ","))
	crowded.acquire("yard")
	crowded.Kill()
	w.equal("the requests that went to two revoked nodes", nodes[0].trusted.Load()+nodes[1].trusted.Load(), 0)

	// A running client remembers it when its only address passes to that node.
	var target atomic.Value
	target.Store(sound)
	var split atomic.Bool // leads only the handshakes that offer HTTP/2 to the target, as gRPC's do
	name := w.listen(func(conn net.Conn) {
		hello, to := make([]byte, 4096), target.Load().(string)
		size, _ := conn.Read(hello)
		if split.Load() && !bytes.Contains(hello[:size], []byte("\x02h2")) {
			to = sound
		}
		if far, err := net.Dial("tcp", to); err == nil {
			go func() { _, _ = io.Copy(far, io.MultiReader(bytes.NewReader(hello[:size]), conn)); _ = far.Close() }()
			_, _ = io.Copy(conn, far)
		}
	})
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+name, "DRIVER_NO_UDP=1")
	d.acquire("dock")
	n := nodes[1]
	before := n.ended.Load()
	target.Store(n.addr)
	w.cluster.Stop(sound)
	appending := d.append("dock", "", "a")
	w.await("the client has tried the revoked node", func() bool { return n.ended.Load() >= before+2 })
	w.equal("the requests that a running client sent to a revoked node", n.trusted.Load(), 0)

	// A look at the certificate says nothing of where the next connection goes.
	split.Store(true)
	w.cluster.Start(sound)
	before = n.ended.Load()
	w.await("the client has tried it twice more, or got past it", func() bool { return n.ended.Load() >= before+2 || len(appending.replied) > 0 })
	w.equal("the requests that went to a revoked node after a look at a sound one", n.trusted.Load(), 0)
	target.Store(sound)
	appending.succeeds()
}

func (w *world) listen(handle func(net.Conn)) (addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	w.must(err)
	w.serve(l, handle)
	return l.Addr().String()
}

// lateDoor leads to the sound door, except that it hands the connections of its first while to meanwhile.
func (w *world) lateDoor(while time.Duration, meanwhile func(conn net.Conn, left time.Duration)) string {
	first := sync.OnceValue(time.Now)
	return w.listen(func(conn net.Conn) {
		if left := while - time.Since(first()); left > 0 {
			meanwhile(conn, left)
		}
		relayTo(conn, w.cluster.Servers()[0])
	})
}

func silent(_ net.Conn, left time.Duration) { time.Sleep(left) }

func hangsUp(conn net.Conn, _ time.Duration) { _ = conn.Close() }

// absentDoor refuses connections. Its port is that of an outgoing connection, so that no other test is given it.
func (w *world) absentDoor() string {
	conn, err := net.Dial("tcp", w.listen(func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }))
	w.must(err)
	w.Cleanup(func() { _ = conn.Close() })
	return conn.LocalAddr().String()
}

// crowded drops a handshake as a door does when too many wait.
func crowded(conn net.Conn, _ time.Duration) {
	full := func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, net.ErrClosed }
	_ = tls.Server(conn, &tls.Config{GetConfigForClient: full}).Handshake()
	_ = conn.Close()
}

func noKeyIsSentBeforeTheRevocationsAreKnown(w *world) {
	sound, paused := w.cluster.Servers()[0], w.listen(func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
	absent := w.absentDoor()
	cases := map[string][]string{
		"a slow door":                      {w.lateDoor(3*time.Second, silent)},
		"a crowded door":                   {w.lateDoor(8*time.Second, crowded)},
		"a silent door":                    {w.lateDoor(8*time.Second, silent)},
		"a door that hangs up":             {w.lateDoor(8*time.Second, hangsUp)},
		"a silent door and an absent door": {w.lateDoor(8*time.Second, silent), absent},
		"two silent doors":                 {w.lateDoor(7*time.Second, silent), w.lateDoor(7*time.Second, silent)},
	}
	nodes := map[string]*revokedNode{}
	for name := range cases {
		nodes[name] = w.revokedNode(0, false)
	}
	slanderer := w.revokedNode(0, false, "1/"+w.client.Cluster())
	w.awaitRevocations(len(cases) + 1)
	acquire := func(shard string, addrs ...string) call {
		return w.driver(longLease, "DRIFTPROOF_ADDR="+strings.Join(addrs, ",")).start(command{Op: "acquire", Shard: shard})
	}
	calls := []call{
		acquire("one of two is absent", sound, absent),
		acquire("one of three is paused", sound, paused, w.lateDoor(0, nil)),
		acquire("one of four is paused", sound, paused, w.lateDoor(0, nil), w.lateDoor(0, nil)),
	}
	for name, doors := range cases {
		calls = append(calls, acquire(name, append(doors, nodes[name].addr)...))
	}
	// A revoked node that calls the sound one revoked may keep a client out, but gets no key.
	nodes["a door that it calls revoked"] = slanderer
	acquire("slandered", slanderer.addr, w.lateDoor(time.Second, silent))
	w.await("the client has come back to the revoked node", func() bool { return slanderer.ended.Load() >= 2 })
	var failure string
	for _, c := range calls {
		failure = cmp.Or(failure, c.outcome().Message)
	}
	for name, n := range nodes {
		if sent := n.trusted.Load(); sent > 0 {
			w.Errorf("%d requests went to a revoked node beside %s", sent, name)
		}
	}
	w.equal("what kept a client out", failure, "")
}

// A client that trusts only certificates which it has seen must come to see them all.
func aBalancerWithManyDoorsServesAfterARevocation(w *world) {
	w.revokeAStranger()
	var doors []string
	var turn, asked atomic.Int64
	for range 6 { // each has a certificate of its own
		doors = append(doors, w.earlierDoors(1, w.cluster.Servers()[0], &asked)...)
	}
	balancer := w.listen(func(conn net.Conn) { relayTo(conn, doors[int(turn.Add(1))%len(doors)]) })
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+balancer, "DRIVER_NO_UDP=1")
	d.acquire("dock")
	d.append("dock", "", "a").succeeds()
}
