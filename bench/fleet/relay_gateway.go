package main

import (
	"bufio"
	"flag"
	"net"
	"slices"
	"sync"
)

const (
	// mostFlying batches of a gateway are unanswered at a time.
	mostFlying = 2
	// One goroutine writes this many acks.
	ackShare = 32
)

type gateway struct {
	leader *relayLink

	mu     sync.Mutex
	batch  []byte
	from   []net.Conn // of each message in the batch
	flying int
}

func relayGateway(args []string) {
	flags := flag.NewFlagSet("relay-gateway", flag.ExitOnError)
	addr := flags.String("listen", "", "the address for workers")
	folder := flags.String("tls", "", "a folder with node.pem and node.key")
	leader := flags.String("leader", "", "the leading store's address")
	check(flags.Parse(args))
	l, g := listen(*addr, *folder), &gateway{leader: dialLink(*leader, mostFlying)}
	for {
		go g.serve(must(l.Accept()))
	}
}

func (g *gateway) serve(conn net.Conn) {
	defer conn.Close()
	r := bufio.NewReaderSize(conn, 1024)
	for body, err := readMessage(r, nil); err == nil; body, err = readMessage(r, body) {
		g.mu.Lock()
		g.batch, g.from = appendMessage(g.batch, body), append(g.from, conn)
		g.sendIfDue()
		g.mu.Unlock()
	}
}

func (g *gateway) sendIfDue() {
	if len(g.from) == 0 || g.flying == mostFlying {
		return
	}
	g.flying++
	from := g.from
	g.leader.send(g.batch, func() { g.answered(from) })
	g.batch, g.from = g.batch[:0], make([]net.Conn, 0, 2*len(from))
}

func (g *gateway) answered(from []net.Conn) {
	for share := range slices.Chunk(from, ackShare) {
		go func() {
			for _, conn := range share {
				_, _ = conn.Write(acks[:1]) // its reader notices a broken connection
			}
		}()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.flying--
	g.sendIfDue()
}
