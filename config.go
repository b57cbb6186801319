package driftproof

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/driftproof/driftproof/internal/wire"
)

// The defaults of Config.
const (
	// DefaultAddr is where `driftproof dev` listens.
	DefaultAddr  = "127.0.0.1:7400"
	DefaultLease = 10 * time.Second
)

// Limits. What is past one is refused with ErrInvalid before anything is sent.
const (
	MaxEventBytes   = wire.MaxEventBytes
	MaxAppendBytes  = wire.MaxAppendBytes
	MaxAppendEvents = wire.MaxAppendEvents
	MaxCursorBytes  = wire.MaxCursorBytes
	MaxNameBytes    = wire.MaxNameBytes
)

// Config says how to reach a cluster. The zero value reaches the one that `driftproof dev` starts.
type Config struct {
	// Addrs are doors (servers or gateways), as host:port. One that answers is enough: the client
	// learns of the rest. The default is the comma-separated $DRIFTPROOF_ADDR, or else DefaultAddr.
	Addrs []string
	// Key is the API key's secret. The default is $DRIFTPROOF_KEY.
	Key string
	// TLS turns on TLS. If it has no ServerName, each door's host is used.
	TLS *tls.Config
	// Cluster is the id that the cluster must have. By default, it is that of the first door to answer.
	Cluster string

	// Lease is how long a session lasts without a renewal, from 1 s to 1 h. A dead worker's shards
	// wait about this long for a new owner. The default is DefaultLease.
	Lease time.Duration
	// Worker labels this worker for people. The default is the host name and process id.
	Worker string

	// NoDiscovery keeps the client on Addrs, as it must behind a load balancer or a tunnel.
	NoDiscovery bool
	// LocalReads has reads answered only by the server at the other end of the connection. With
	// NoDiscovery and one address, it shows what that one server holds.
	LocalReads bool
	// Dialer opens connections, beneath TLS. The default is plain TCP.
	Dialer func(ctx context.Context, addr string) (net.Conn, error)
	// Logger hears of handlers that fail, sessions that end and, at debug level, changes of door.
	// The default is slog.Default().
	Logger *slog.Logger
}

func (c Config) withDefaults() (Config, error) {
	given := c.Addrs
	if len(given) == 0 {
		given = strings.Split(cmp.Or(os.Getenv("DRIFTPROOF_ADDR"), DefaultAddr), ",")
	}
	c.Addrs = nil
	for _, addr := range given {
		addr = strings.TrimSpace(addr)
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return c, invalid(fmt.Errorf("the address %q is not host:port", addr))
		}
		c.Addrs = append(c.Addrs, addr)
	}
	c.Key = cmp.Or(c.Key, os.Getenv("DRIFTPROOF_KEY"))
	if !utf8.ValidString(c.Key) || !utf8.ValidString(c.Cluster) {
		return c, invalid(fmt.Errorf("the key or the cluster id is not valid UTF-8"))
	}
	c.Lease = cmp.Or(c.Lease, DefaultLease)
	if c.Worker == "" {
		host, _ := os.Hostname() // the process id alone still makes a label
		c.Worker = fmt.Sprintf("%s:%d", host, os.Getpid())
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	return c, checkSession(c.Lease, c.Worker)
}

func checkSession(lease time.Duration, worker string) error {
	if lease < wire.MinLease || lease > wire.MaxLease {
		return invalid(fmt.Errorf("a lease lasts from %v to %v, not %v", wire.MinLease, wire.MaxLease, lease))
	}
	return checkNames(worker)
}

func checkNames(names ...string) error {
	for _, name := range names {
		if err := wire.CheckName(name); err != nil {
			return invalid(err)
		}
	}
	return nil
}

// checkPrefix allows the empty prefix, which matches every name.
func checkPrefix(prefix string) error {
	if prefix == "" {
		return nil
	}
	return checkNames(prefix)
}
