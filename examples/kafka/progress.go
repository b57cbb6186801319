package main

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// An answer to a fetch that is longer than this has records.
const emptyAnswerBytes = 1 << 10

// watchedConn counts a fetch as progress while its records arrive, which can take any time on a slow link.
type watchedConn struct {
	net.Conn
	partition *partition
	fetching  atomic.Bool
	answered  atomic.Int64 // bytes since the latest request
}

func (p *partition) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &watchedConn{Conn: conn, partition: p}, nil
}

// Write takes a whole request, which begins with its length and its kind.
func (c *watchedConn) Write(request []byte) (int, error) {
	c.fetching.Store(len(request) >= 6 && kmsg.Key(binary.BigEndian.Uint16(request[4:])) == kmsg.Fetch)
	c.answered.Store(0)
	return c.Conn.Write(request)
}

func (c *watchedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.answered.Add(int64(n)) > emptyAnswerBytes && n > 0 && c.fetching.Load() {
		c.partition.emptyPolls.Store(0)
	}
	return n, err
}
