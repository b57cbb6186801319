package local

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// A cluster has a block of 100 ports. Its nth node has its door on the block's nth port, and a
// server its peer port half a block higher.
const (
	blockSize = 100
	maxNodes  = blockSize / 2
	// Free blocks lie below the ports that the kernel gives to outgoing connections, which could
	// otherwise take a node's port while it is down.
	firstBlock, blocks = 10_000, 220

	loopback = "127.0.0.1"
)

func addr(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }

// reserve keeps other clusters from choosing a block, even while its nodes are down, by holding
// the UDP port of the same number.
func reserve(port int) (io.Closer, error) { return net.ListenPacket("udp", addr(port)) }

// ReservePorts finds a block with room for so many nodes, and returns its first port.
func ReservePorts(nodes int) (int, io.Closer, error) {
	for _, block := range rand.Perm(blocks) {
		port := firstBlock + block*blockSize
		reservation, err := reserve(port)
		if err != nil {
			continue
		}
		if checkBlock(port, nodes) == nil {
			return port, reservation, nil
		}
		_ = reservation.Close()
	}
	return 0, nil, errors.New("no block of ports is free on " + loopback)
}

func checkBlock(port, nodes int) error {
	for i := range nodes {
		if err := checkFree(addr(port+i), addr(port+maxNodes+i)); err != nil {
			return err
		}
	}
	return nil
}

// checkFree dials instead of listening. A listener might be held for a moment by a child that
// another goroutine is starting, and so be in the way itself.
func checkFree(addrs ...string) error {
	for _, a := range addrs {
		if a == "" {
			continue
		}
		if conn, err := net.Dial("tcp", a); err == nil {
			_ = conn.Close()
			return fmt.Errorf("another program listens on %s; stop it, or use another port", a)
		}
	}
	return nil
}
