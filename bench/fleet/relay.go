package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// The bare relay has Driftproof's processes, TLS, packets and syncs, and nothing else: no leases, numbers,
// checksums, compression, history or failover. A message is a length and bytes, and an ack is one byte.
// Every connection answers in order.

func appendMessage(b, body []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(b, uint32(len(body))), body...)
}

func readMessage(r *bufio.Reader, buf []byte) ([]byte, error) {
	head, err := r.Peek(4)
	if err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(head))
	_, _ = r.Discard(4) // they were peeked
	buf = slices.Grow(buf[:0], size)[:size]
	_, err = io.ReadFull(r, buf)
	return buf, err
}

var acks = make([]byte, 1<<16)

// listen uses the certificate in a folder that `driftproof init` made, or no TLS for "".
func listen(addr, folder string) net.Listener {
	l := must(net.Listen("tcp", addr))
	if folder == "" {
		return l
	}
	return tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(folder+"/node.pem", folder+"/node.key"))}})
}

// relayLink is the calling end of a connection.
type relayLink struct {
	conn net.Conn

	mu      sync.Mutex
	buf     []byte
	waiting chan func() // what to do on each ack
}

func dialLink(addr string, mostWaiting int) *relayLink {
	conn, err := net.Dial("tcp", addr)
	for tries := 0; err != nil && tries < 100; tries++ {
		time.Sleep(100 * time.Millisecond)
		conn, err = net.Dial("tcp", addr)
	}
	check(err)
	if config := clientTLS(); config != nil {
		config.ServerName, _, _ = net.SplitHostPort(addr)
		conn = tls.Client(conn, config)
	}
	l := &relayLink{conn: conn, waiting: make(chan func(), mostWaiting)}
	go func() {
		for buf := make([]byte, 64); ; {
			for range must(conn.Read(buf)) {
				(<-l.waiting)()
			}
		}
	}()
	return l
}

func (l *relayLink) send(body []byte, acked func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting <- acked
	l.buf = appendMessage(l.buf[:0], body)
	must(l.conn.Write(l.buf))
}

// dialRelay connects a worker to one of the gateways in DRIFTPROOF_ADDR.
func dialRelay(worker int) *relayLink {
	addrs := strings.Split(os.Getenv("DRIFTPROOF_ADDR"), ",")
	return dialLink(addrs[worker%len(addrs)], 256)
}

// headBytes is about what precedes the cursor in one of Driftproof's appends.
const headBytes = 32

func (l *relayLink) append(cursor []byte, events [][]byte, _ bool) (uint64, error) {
	done := make(chan struct{})
	l.send(slices.Concat(append([][]byte{acks[:headBytes], cursor}, events...)...), func() { close(done) })
	<-done
	return firstNumber(cursor, events), nil
}
