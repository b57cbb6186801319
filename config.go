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

	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/client/setting"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/net/socket"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/zone"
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

// Config says how to reach a cluster. The zero value takes the same environment variables as the
// driftproof command, and with none of them reaches the cluster that `driftproof dev` starts.
type Config struct {
	// Addrs are doors (servers or gateways), as host:port. With TLS, give three or more. The client
	// learns of the rest. The default is the comma-separated $DRIFTPROOF_ADDR, or else DefaultAddr.
	Addrs []string
	// Key is the API key's secret. The default is what the file $DRIFTPROOF_KEY_FILE holds, or else $DRIFTPROOF_KEY.
	Key string
	// CAFile turns on TLS, and names a file of the CAs to trust. It is read again for each new
	// connection. Unless TLS is set, the default is $DRIFTPROOF_CA.
	CAFile string
	// TLS turns on TLS. If it has no ServerName, each door's host is used. CAFile replaces its RootCAs.
	// By default, $DRIFTPROOF_TLS=true turns on TLS with the system's CAs.
	TLS *tls.Config
	// AllowCleartextKey lets the key be sent beyond loopback without TLS, as does
	// $DRIFTPROOF_ALLOW_CLEARTEXT_KEY=true. It is off because whoever sees the traffic then has the key.
	// Turn it on for a cluster that runs with --insecure on a network that is encrypted in some other
	// way. See journal/client-trust.md.
	AllowCleartextKey bool
	// Cluster is the id that the cluster must have. The default is $DRIFTPROOF_EXPECT_CLUSTER, or else the one
	// that Key was made for, or else that of the cluster to which most of Addrs belong.
	// Beyond loopback, a client needs a key, TLS or this id.
	Cluster string
	// IgnoreEnv takes no default from the environment. It is off so that one environment serves workers
	// and commands alike. Turn it on in a program that starts a cluster of its own, or talks to several.
	// See journal/client-trust.md.
	IgnoreEnv bool

	// Lease is how long a session lasts without a renewal, from 1 s to 1 h. A dead worker's shards
	// wait about this long for a new owner. The default is DefaultLease.
	Lease time.Duration
	// Worker labels this worker, for people and so that its pools are balanced together. The default is the host name and process id.
	Worker string
	// Zone is where this client is. It uses the doors of that zone while any of them is well. The default
	// is $DRIFTPROOF_ZONE. With none, it uses the nearest doors.
	Zone string
	// IdentityDir is a local folder in which the client keeps a locked file. If the process crashes, the next client that is given
	// the folder ends its sessions at once, so that its shards do not wait for the lease to run out. The default is $DRIFTPROOF_IDENTITY_DIR.
	// It is off because only you know a folder that outlasts the process, and whether work that it has handed to another may go on after
	// its death. Turn it on if that work checks the token, or if there is none. See journal/takeover.md.
	IdentityDir string

	// NoDiscovery keeps the client on Addrs, as it must behind a load balancer or a tunnel. It is off because the
	// client can then neither spread over the other doors nor fail over to them. See journal/standby-connections.md.
	NoDiscovery bool
	// LocalReads has reads answered only by the server at the other end of the connection. With
	// NoDiscovery and one address, it shows what that one server holds. It is off because a read then cannot avoid a
	// slow or busy server. Turn it on only to compare servers. See journal/slow-readers.md.
	LocalReads bool
	// Dialer opens connections, beneath TLS. The default is plain TCP.
	Dialer func(ctx context.Context, addr string) (net.Conn, error)
	// DatagramDialer opens a socket on which each write is one datagram to a door. Small appends go that way,
	// and a renewal does when the connection is late or lost. The default is UDP, unless Dialer is set: then
	// all use only the connection, so that nothing goes around a proxy or a tunnel. Set it beside Dialer if UDP can reach
	// the doors, since datagrams cost them less CPU and make a change of door quicker. See journal/append-datagrams.md.
	DatagramDialer func(ctx context.Context, addr string) (net.Conn, error)
	// Logger hears of handlers that fail, sessions that end, doors that cannot be used (as when a
	// certificate fails its check) and, at debug level, changes of door. The default is slog.Default().
	Logger *slog.Logger
	// OnWait is told how long each append, and each group of published events, took to be stored. It must be quick, as Hooks must.
	OnWait func(Wait)
}

// readEnv fills in what the caller left out.
func (c *Config) readEnv() (err error) {
	env := map[string]string{}
	for suffix := range strings.FieldsSeq("ADDR CA TLS KEY KEY_FILE ALLOW_CLEARTEXT_KEY EXPECT_CLUSTER ZONE IDENTITY_DIR") {
		name := "DRIFTPROOF_" + suffix
		env[name] = setting.Trim(os.Getenv(name))
		if err := setting.RefuseKey(name, env[name]); err != nil && suffix != "KEY" {
			return err
		}
	}
	if addrs := env["DRIFTPROOF_ADDR"]; len(c.Addrs) == 0 && addrs != "" {
		c.Addrs = strings.Split(addrs, ",")
	}
	c.IdentityDir = cmp.Or(c.IdentityDir, env["DRIFTPROOF_IDENTITY_DIR"])
	c.Cluster = cmp.Or(c.Cluster, env["DRIFTPROOF_EXPECT_CLUSTER"])
	c.Zone = cmp.Or(c.Zone, env[zone.Env])
	if file := env["DRIFTPROOF_KEY_FILE"]; c.Key == "" && file != "" {
		if c.Key, err = dial.ReadKey(file); err != nil {
			return fmt.Errorf("DRIFTPROOF_KEY_FILE: %w", err)
		}
	}
	c.Key = cmp.Or(c.Key, env["DRIFTPROOF_KEY"])
	if c.TLS == nil {
		c.CAFile = cmp.Or(c.CAFile, env["DRIFTPROOF_CA"])
		if on, err := envSwitch(env, "DRIFTPROOF_TLS"); err != nil {
			return err
		} else if on {
			c.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
		}
	}
	if !c.AllowCleartextKey {
		c.AllowCleartextKey, err = envSwitch(env, "DRIFTPROOF_ALLOW_CLEARTEXT_KEY")
	}
	return err
}

// envSwitch takes the same words as the driftproof command does.
func envSwitch(env map[string]string, name string) (bool, error) {
	switch value := env[name]; strings.ToLower(value) {
	case "true", "1", "yes":
		return true, nil
	case "false", "0", "no", "":
		return false, nil
	default:
		return false, fmt.Errorf("%s must be true or false, not %q", name, value)
	}
}

func (c Config) access() (a dial.Access, err error) {
	a = dial.Access{Key: c.Key, TLS: c.TLS, AllowCleartextKey: c.AllowCleartextKey, Dialer: c.Dialer}
	if c.CAFile != "" {
		if a.CA, err = dial.LoadCA(c.CAFile); err != nil {
			return a, invalid(err)
		}
	}
	return a, nil
}

// datagramDialer returns nil if only Dialer is set, since plain UDP would go around the caller's proxy or tunnel.
func (c Config) datagramDialer() func(context.Context, string) (net.Conn, error) {
	if c.DatagramDialer != nil || c.Dialer != nil {
		return c.DatagramDialer
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		return socket.TCP{}.DialContext(ctx, "udp", addr)
	}
}

func (c Config) withDefaults() (Config, error) {
	if err := cmp.Or(setting.RefuseKey("Addrs", fmt.Sprint(c.Addrs)), setting.RefuseKey("CAFile", c.CAFile), setting.RefuseKey("Cluster", c.Cluster),
		setting.RefuseKey("Worker", c.Worker), setting.RefuseKey("Zone", c.Zone), setting.RefuseKey("IdentityDir", c.IdentityDir)); err != nil {
		return c, invalid(err)
	}
	if !c.IgnoreEnv {
		if err := c.readEnv(); err != nil {
			return c, invalid(err)
		}
	}
	given := c.Addrs
	if len(given) == 0 {
		given = []string{DefaultAddr}
	}
	c.Addrs = nil
	for _, addr := range given {
		addr = strings.TrimSpace(addr)
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return c, invalid(fmt.Errorf("the address %q is not host:port", addr))
		}
		c.Addrs = append(c.Addrs, addr)
	}
	c.Key, c.Cluster = setting.Trim(c.Key), setting.Trim(c.Cluster)
	if err := setting.CheckKey(c.Key); err != nil {
		return c, invalid(err)
	}
	if !utf8.ValidString(c.Cluster) {
		return c, invalid(fmt.Errorf("the cluster id is not valid UTF-8"))
	}
	var err error
	if c.Zone, err = zone.Parse(c.Zone); err != nil {
		return c, invalid(err)
	}
	c.Cluster = cmp.Or(c.Cluster, security.ClusterOfKey(c.Key))
	for _, addr := range c.Addrs {
		if c.Key == "" && c.TLS == nil && c.CAFile == "" && c.Cluster == "" && !dial.NamesLoopback(addr) && !strings.HasPrefix(addr, ":") {
			return c, invalid(fmt.Errorf("nothing says which cluster is meant at %s, which is beyond loopback: "+
				"set DRIFTPROOF_CA and a key, or for a cluster that runs with --insecure set DRIFTPROOF_EXPECT_CLUSTER to its id", addr))
		}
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
