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
	// Free blocks lie below the ports that most kernels give to outgoing connections.
	firstBlock, blocks = 10_000, 220

	loopback = "127.0.0.1"
)

func addr(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }

// reserve keeps other clusters from choosing a block, even while its nodes are down, by holding
// the UDP port with the number of its first peer port. Doors use their own UDP ports.
func reserve(port int) (io.Closer, error) { return net.ListenPacket("udp", addr(port+maxNodes)) }

// claims are given up together.
type claims []io.Closer

func (c *claims) Close() (err error) {
	for _, claim := range *c {
		err = errors.Join(err, claim.Close())
	}
	*c = nil
	return err
}

// holdNodes claims the ports of a block's nodes from one slot up to another. That nobody listens on
// a port does not make it free: an outgoing connection may have it, or get it before the node starts.
func (c *claims) holdNodes(block, from, to int) error {
	for slot := from; slot < to; slot++ {
		for _, port := range []int{block + slot, block + maxNodes + slot} {
			if err := checkFree(addr(port)); err != nil {
				return err
			}
			held, err := hold(port)
			if err != nil {
				return fmt.Errorf("cannot have %s: %w; use another port", addr(port), err)
			}
			*c = append(*c, held)
		}
	}
	return nil
}

// ReservePorts finds a block with room for so many nodes, and returns its first port.
func ReservePorts(nodes int) (int, io.Closer, error) {
	for _, block := range rand.Perm(blocks) {
		port := firstBlock + block*blockSize
		reservation, err := reserve(port)
		if err != nil {
			continue
		}
		held := &claims{reservation}
		if held.holdNodes(port, 0, nodes) == nil {
			return port, held, nil
		}
		_ = held.Close()
	}
	return 0, nil, errors.New("no block of ports is free on " + loopback)
}

// CheckPort fails if Open would find a cluster's first port taken, as it is by another cluster.
func CheckPort(port int) error { return checkFree(addr(port)) }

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
