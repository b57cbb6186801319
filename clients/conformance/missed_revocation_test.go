package conformance

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// A client's two addresses fail for longer than it may go without news. Then a revoked node has one, and the other gives only bulletins.
func aClientThatWasAwayAsksWhatIsRevoked(w *world) { missARevocation(w, false) }

func aClientThatWasPausedAsksWhatIsRevoked(w *world) { missARevocation(w, true) }

func missARevocation(w *world, paused bool) {
	sound, away := w.cluster.Servers()[0], make(chan struct{})
	var partly, back atomic.Bool
	var refused, visits, requests atomic.Int64
	address := func(meanwhile func(net.Conn)) string {
		return w.listen(func(conn net.Conn) {
			select {
			case <-away:
			default:
				go func() { <-away; _ = conn.Close() }()
				relayTo(conn, sound)
				return
			}
			if back.Load() {
				relayTo(conn, sound)
			} else if partly.Load() {
				meanwhile(conn)
			}
		})
	}
	cert := w.certificate(0, false)
	stolen := address(func(conn net.Conn) {
		if getsRequest(tls.Server(conn, &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"driftproof/1", "h2", "http/1.1"}})) {
			requests.Add(1)
		}
		visits.Add(1)
	})
	other := address(func(conn net.Conn) {
		first := make([]byte, 1)
		if _, _ = conn.Read(first); first[0] != 'G' {
			refused.Add(1)
			return
		}
		relayTo(begun{conn, io.MultiReader(bytes.NewReader(first), conn)}, sound)
	})
	d := w.driver(longLease, "DRIFTPROOF_ADDR="+stolen+","+other, "DRIVER_NO_UDP=1")
	d.acquire("dock")
	if paused {
		w.must(d.Signal(syscall.SIGSTOP))
		time.Sleep(time.Second)
	}
	close(away)
	w.must(w.client.Admin().RevokeCertificate(w.ctx, cert.Leaf))
	w.awaitRevocations(1)
	acquiring := d.start(command{Op: "acquire", Shard: "yard"})
	time.Sleep(31 * time.Second)

	partly.Store(true)
	w.must(d.Signal(syscall.SIGCONT))
	w.await("the client has tried both addresses", func() bool { return requests.Load() > 0 || refused.Load() >= 2 && visits.Load() >= 2 })
	w.equal("the requests that went to the revoked node", requests.Load(), 0)
	back.Store(true)
	acquiring.succeeds()
}

// getsRequest reports whether a client asks for more than what is revoked. Node sends the preface of HTTP/2 before any request.
func getsRequest(conn *tls.Conn) bool {
	const preface, headSize, headers = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 9, 1
	first := make([]byte, 4096)
	size, _ := conn.Read(first)
	rest, isHTTP2 := bytes.CutPrefix(first[:size], []byte(preface))
	if !isHTTP2 {
		return size > 0 && !bytes.HasPrefix(first, []byte("GET /revoked "))
	}
	_, _ = conn.Write([]byte{0, 0, 0, 4, 0, 0, 0, 0, 0}) // no settings
	for frames, head := io.MultiReader(bytes.NewReader(rest), conn), make([]byte, headSize); ; {
		if _, err := io.ReadFull(frames, head); err != nil || head[3] == headers {
			return err == nil
		}
		_, _ = io.CopyN(io.Discard, frames, int64(head[0])<<16|int64(head[1])<<8|int64(head[2]))
	}
}

// After an absence both addresses take connections, and neither gives a bulletin. Without a bound, a question stays open for half
// of this lease or more. The client goes on trying, so a busy machine only adds samples.
func theWaitForABulletinFitsTheLease(w *world) {
	const lease = time.Second
	sound, away, cert := w.cluster.Servers()[0], make(chan struct{}), w.certificate(0, false)
	var back atomic.Bool
	var brief, long, requests atomic.Int64
	door := func(conn net.Conn) {
		select {
		case <-away:
		default:
			go func() { <-away; _ = conn.Close() }()
			relayTo(conn, sound)
			return
		}
		first := make([]byte, 1)
		if !back.Load() {
			return
		}
		if _, _ = conn.Read(first); first[0] != 'G' {
			config := &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{"driftproof/1", "h2"}}
			if getsRequest(tls.Server(begun{conn, io.MultiReader(bytes.NewReader(first), conn)}, config)) {
				requests.Add(1)
			}
			return
		}
		began := time.Now()
		if _, _ = io.Copy(io.Discard, conn); time.Since(began) < lease/3 {
			brief.Add(1)
		} else {
			long.Add(1)
		}
	}
	d := w.driver(lease, "DRIFTPROOF_ADDR="+w.listen(door)+","+w.listen(door), "DRIVER_NO_UDP=1")
	d.start(command{Op: "acquire", Shard: "dock"})
	w.await("the client has a lease", func() bool {
		info, err := w.client.Describe(w.ctx, "dock")
		return err == nil && info.Token > 0
	})
	close(away)
	d.start(command{Op: "acquire", Shard: "yard"})
	time.Sleep(31 * time.Second)
	back.Store(true)
	w.await("the client gives up most questions within a third of its lease, and goes on", func() bool {
		return requests.Load() >= 3 && brief.Load() >= 3 && brief.Load() > long.Load()
	})
}
