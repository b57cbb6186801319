package conformance

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/net/wire"
)

// bothWays checks a rule with the world's cluster, which has TLS, and with one that has none.
func (w *world) bothWays(check func(_ *world, secure bool)) {
	w.part("TLS", func(w *world) { check(w, true) })
	w.part("Plain", func(w *world) {
		w.cluster = driftprooftest.New(w.T, single)
		w.client = w.cluster.Client()
		check(w, false)
	})
}

// A tap hears the first bytes of each connection, and those that follow.
type tap struct {
	net.Conn
	first []byte
	heard func(first, read []byte)
}

func (t *tap) Read(p []byte) (int, error) {
	n, err := t.Conn.Read(p)
	if t.first == nil && n > 0 {
		t.first = bytes.Clone(p[:n])
	}
	if n > 0 {
		t.heard(t.first, p[:n])
	}
	return n, err
}

type tappedListener struct {
	net.Listener
	heard func(first, read []byte)
}

func (l tappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &tap{Conn: conn, heard: l.heard}, err
}

func isFrame(first []byte) bool { return first[0] == wire.Version }

// Frames cost a door a fraction of what gRPC does. After a broken connection, a client must come back to them.
func appendsGoAsFrames(w *world) {
	w.bothWays(func(w *world, secure bool) {
		door := w.cluster.Servers()[0]
		l, _ := listenToBoth(w.T)
		dial := func(protocols []string) (net.Conn, error) {
			if !secure {
				return net.Dial("tcp", door)
			}
			config := w.cluster.Config().TLS.Clone()
			config.NextProtos = protocols
			return tls.Dial("tcp", door, config)
		}
		if secure { // it takes the protocol that the door does
			cert := w.certificate(0, false)
			l = tls.NewListener(l, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				far, err := dial(hello.SupportedProtos)
				if err != nil {
					return nil, err
				}
				defer far.Close()
				return &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: strings.Fields(far.(*tls.Conn).ConnectionState().NegotiatedProtocol)}, nil
			}})
		}
		var framed atomic.Int64
		w.serve(tappedListener{l, func(first, read []byte) {
			if isFrame(first) {
				framed.Add(int64(len(read)))
			}
		}}, func(conn net.Conn) {
			if far, err := dial(nil); err == nil {
				go func() { _, _ = io.Copy(far, conn); _ = far.Close() }()
				_, _ = io.Copy(conn, far)
			}
		})
		path := newNetwork(w.T, []string{l.Addr().String()})
		d := w.driver(longLease, "DRIFTPROOF_ADDR="+path.addrs[0], "DRIVER_NO_UDP=1")
		d.acquire("dock")
		const size = 8 << 10
		appends := 0
		for range 3 {
			w.await("an append goes as a frame", func() bool {
				before := framed.Load()
				appends++
				d.append("dock", "", noise(size)).succeeds()
				return framed.Load()-before > size
			})
			path.reset()
		}
		w.equal("the events", len(w.events("dock")), appends)
	})
}

func smallAppendsGoAsDatagramsWhileThosePass(w *world) {
	if !w.drivesGo() && filepath.Base(w.program[0]) != "java" {
		w.Skip("this client sends no datagrams")
	}
	d := w.driver(longLease / 3)
	d.relayDatagrams(w.cluster.Servers())
	d.acquire("dock")
	var want []string
	send := func(size int) {
		want = append(want, fmt.Sprint(len(want), noise(size)))
		d.do(command{Op: "send", Shard: "dock", Cursor: fmt.Sprint(len(want)), Events: want[len(want)-1:]})
	}
	flush := func() { w.equal("the next number", d.do(command{Op: "flush", Shard: "dock"}).Next, len(want)+1) }
	for _, trouble := range []struct{ lossPercent, size int }{{0, 20_000}, {30, 500}, {100, 500}} {
		d.lossPercent.Store(0)
		w.await("appends go as datagrams", func() bool {
			const size = 800
			before := d.sent.Load()
			send(size)
			flush()
			return d.sent.Load()-before < size
		})
		d.lossPercent.Store(int64(trouble.lossPercent))
		for range 10 {
			send(10)
			send(trouble.size)
		}
		flush()
	}
	w.equal("the stream is whole", slices.Equal(w.text("dock"), want), true)
}

// A proxy would log the bytes of a request that it cannot parse, so with TLS it must get no frame, which begins with the key.
func aProxyForHTTP2IsEnough(w *world) {
	if w.drivesGo() {
		w.Skip("this client sends only frames")
	}
	w.bothWays(func(w *world, secure bool) {
		var toDoor, toClient http.Protocols
		toClient.SetHTTP1(true)
		toClient.SetUnencryptedHTTP2(true)
		target, transport := &url.URL{Scheme: "http", Host: w.cluster.Servers()[0]}, &http.Transport{Protocols: &toDoor}
		l, _ := listenToBoth(w.T)
		if toDoor.SetUnencryptedHTTP2(!secure); secure {
			toDoor.SetHTTP2(true)
			target.Scheme, transport.TLSClientConfig = "https", w.cluster.Config().TLS.Clone()
			l = tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{w.certificate(0, false)}, NextProtos: []string{"h2", "http/1.1"}})
		}
		quiet := log.New(io.Discard, "", 0)
		proxy := &http.Server{Protocols: &toClient, ErrorLog: quiet, Handler: &httputil.ReverseProxy{
			Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, Transport: transport, FlushInterval: -1, ErrorLog: quiet}}
		var gotFrame atomic.Bool
		go func() {
			_ = proxy.Serve(tappedListener{l, func(first, _ []byte) { gotFrame.CompareAndSwap(false, isFrame(first)) }})
		}()
		w.Cleanup(func() { _ = proxy.Close() })

		d := w.driver(longLease, "DRIFTPROOF_ADDR="+l.Addr().String())
		d.acquire("dock")
		d.append("dock", "c1", "a").succeeds()
		d.append("dock", "c2").succeeds()
		d.append("dock", "c3", "b", "c").succeeds()
		w.equal("the stream", d.do(command{Op: "read", Shard: "dock"}).Events, "[a b c]")
		w.equal("a frame came over TLS", secure && gotFrame.Load(), false)
	})
}
