package main

import (
	"bufio"
	"flag"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// logBytes is the size of the file that a store overwrites again and again, so that a sync has no metadata to write.
const logBytes = 64 << 20

// store syncs what it is sent, in groups. The leader also passes each group on, and acks once a majority has it.
type store struct {
	log       *os.File
	followers []*relayLink

	mu      sync.Mutex
	arrived sync.Cond
	group   []byte
	from    []net.Conn // of each message in the group
}

func relayStore(args []string) {
	flags := flag.NewFlagSet("relay-store", flag.ExitOnError)
	addr := flags.String("listen", "", "the address for gateways, or for the leader")
	folder := flags.String("tls", "", "a folder with node.pem and node.key")
	path := flags.String("log", "", "the file to write")
	followers := flags.String("followers", "", "for the leader: the other stores' addresses, with commas between")
	check(flags.Parse(args))
	s := &store{log: must(os.OpenFile(*path, os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600))}
	s.arrived.L = &s.mu
	must(s.log.Write(make([]byte, logBytes)))
	l := listen(*addr, *folder)
	for follower := range strings.FieldsFuncSeq(*followers, func(r rune) bool { return r == ',' }) {
		s.followers = append(s.followers, dialLink(follower, 1<<16))
	}
	go s.syncGroups()
	for {
		go s.serve(must(l.Accept()))
	}
}

func (s *store) serve(conn net.Conn) {
	r := bufio.NewReaderSize(conn, 256<<10)
	for body, err := readMessage(r, nil); err == nil; body, err = readMessage(r, body) {
		s.mu.Lock()
		s.group, s.from = append(s.group, body...), append(s.from, conn)
		s.mu.Unlock()
		s.arrived.Signal()
	}
}

func (s *store) syncGroups() {
	var group []byte
	for at := 0; ; at = (at + len(group) + 4095) &^ 4095 % logBytes {
		s.mu.Lock()
		for len(s.from) == 0 {
			s.arrived.Wait()
		}
		from := s.from
		group, s.group, s.from = s.group, group[:0], nil
		s.mu.Unlock()

		var copies atomic.Int32
		synced := func() {
			if int(copies.Add(1)) == (len(s.followers)+1)/2+1 {
				for _, conn := range from {
					must(conn.Write(acks[:1]))
				}
			}
		}
		for _, f := range s.followers {
			f.send(group, synced)
		}
		must(s.log.WriteAt(group, int64(at)))
		synced()
	}
}
