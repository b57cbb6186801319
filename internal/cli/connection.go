package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// connection says how to reach the cluster. No flag takes a key's secret, which `ps` would show.
type connection struct {
	Addr    string `env:"DRIFTPROOF_ADDR" placeholder:"HOST:PORT,..." help:"Servers or gateways. The default is the cluster that 'driftproof dev' starts."`
	CA      string `name:"ca" env:"DRIFTPROOF_CA" placeholder:"FILE" help:"Use TLS, and trust the CAs in this file."`
	TLS     bool   `name:"tls" env:"DRIFTPROOF_TLS" help:"Use TLS, and without --ca trust the system's CAs."`
	KeyFile string `env:"DRIFTPROOF_KEY_FILE" placeholder:"FILE" help:"Read the API key from this file, instead of from DRIFTPROOF_KEY."`
	// AllowCleartextKey is off for the reason that driftproof.Config gives. It is not the nodes' --insecure,
	// and ExpectCluster is not their --cluster, so that a client's environment never changes a node.
	AllowCleartextKey bool          `env:"DRIFTPROOF_ALLOW_CLEARTEXT_KEY" help:"Send the key beyond loopback without TLS. Whoever sees the traffic then has it."`
	ExpectCluster     string        `env:"DRIFTPROOF_EXPECT_CLUSTER" placeholder:"ID" help:"Talk only to the cluster with this id. The default is the one that the key was made for."`
	Timeout           time.Duration `env:"DRIFTPROOF_TIMEOUT" default:"10s" help:"Give up when the cluster does not answer for this long."`
	// NoDiscovery is off for the reason that driftproof.Config gives.
	NoDiscovery bool     `help:"Use only the given addresses, as one must through a tunnel or load balancer."`
	Zone        zoneName `env:"DRIFTPROOF_ZONE" placeholder:"NAME" help:"The zone or region that this node or client is in."`

	identityDir string // set by the commands that hold a shard
}

// config leaves nothing to the client's own reading of the environment, which the flags override.
func (c connection) config() (config driftproof.Config, err error) {
	config = driftproof.Config{
		Addrs: strings.Split(cmp.Or(c.Addr, driftproof.DefaultAddr), ","), Cluster: c.ExpectCluster, NoDiscovery: c.NoDiscovery,
		Key: strings.TrimSpace(os.Getenv("DRIFTPROOF_KEY")), CAFile: c.CA, AllowCleartextKey: c.AllowCleartextKey, IgnoreEnv: true,
		Zone: string(c.Zone), Logger: slog.New(noteHandler{}),
		IdentityDir: c.identityDir,
	}
	if c.Timeout <= 0 {
		return config, misuse(fmt.Errorf("--timeout must be positive, not %v", c.Timeout))
	}
	for _, addr := range config.Addrs {
		if _, _, err := net.SplitHostPort(strings.TrimSpace(addr)); err != nil {
			return config, misuse(fmt.Errorf("the address %q is not host:port", addr))
		}
	}
	if c.TLS {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	}
	if c.KeyFile != "" {
		config.Key, err = dial.ReadKey(c.KeyFile)
	}
	config.Cluster = cmp.Or(config.Cluster, security.ClusterOfKey(config.Key)) // for the requests that go over HTTP
	return config, err
}

// transport is for the requests that go over HTTP. It connects by the same rules as the client.
func (a *app) transport(config driftproof.Config) (_ *http.Transport, err error) {
	access := dial.Access{Key: config.Key, TLS: config.TLS, AllowCleartextKey: config.AllowCleartextKey}
	if config.CAFile != "" {
		if access.CA, err = dial.LoadCA(config.CAFile); err != nil {
			return nil, err
		}
	}
	if err := a.within(func(ctx context.Context) error {
		return access.LearnRevoked(ctx, a.clock, config.Addrs)
	}); err != nil {
		return nil, err
	}
	return &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		return access.Connect(ctx, addr)
	}}, nil
}

// noteHandler shows the client's warnings on standard error, like the command's own messages.
type noteHandler struct{}

func (noteHandler) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }
func (h noteHandler) WithAttrs([]slog.Attr) slog.Handler             { return h }
func (h noteHandler) WithGroup(string) slog.Handler                  { return h }

func (noteHandler) Handle(_ context.Context, r slog.Record) error {
	parts := []string{strings.TrimPrefix(r.Message, "driftproof: ")}
	for attr := range r.Attrs {
		parts = append(parts, attr.Value.String())
	}
	notef("%s", strings.Join(parts, ": "))
	return nil
}

// dialError means that no door let the client in.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

var (
	errInterrupted = errors.New("interrupted")
	errTimeout     = errors.New("the cluster did not answer")
)

// advice says what to do about an error.
func advice(err error) string {
	_, dialling := errors.AsType[dialError](err)
	switch {
	case errors.Is(err, driftproof.ErrUnauthenticated):
		return "\nGive a valid key with --key-file or DRIFTPROOF_KEY."
	case errors.Is(err, driftproof.ErrDenied) && !strings.Contains(err.Error(), "`driftproof "): // or it has its own advice
		return "\nAn admin can make a key that does with `driftproof key create`."
	case dialling && strings.Contains(err.Error(), "`driftproof cert renew`"): // it has its own advice
	case dialling && unreachable(err):
		return "\nA cluster with TLS also needs --ca, and one without refuses it."
	case errors.Is(err, errTimeout), errors.Is(err, driftproof.ErrUnavailable):
		return "\n`driftproof status` says what it is waiting for. A change that was asked for may still take effect."
	}
	return ""
}

const (
	// startTimeout is the longest that a command waits for a cluster on this machine to start.
	startTimeout = 10 * time.Second
	startEvery   = 50 * time.Millisecond
	// startNoteAfter is how long it waits without saying so.
	startNoteAfter = time.Second
)

// dial connects. On loopback it waits for a cluster that is not up yet, so that a command may follow
// `driftproof dev &` at once.
func (a *app) dial(config driftproof.Config) (client *driftproof.Client, err error) {
	waits := !a.reportsOutage && !slices.ContainsFunc(config.Addrs, func(addr string) bool { return !dial.NamesLoopback(addr) })
	limit := min(a.connection.Timeout, startTimeout)
	waiting, cancel := clock.WithTimeout(a.ctx, a.clock, limit)
	defer cancel()
	for tries := 1; ; tries++ {
		err = a.within(func(ctx context.Context) (err error) {
			client, err = driftproof.Dial(ctx, config)
			return err
		})
		if _, notUp := errors.AsType[dial.NotUpError](err); !notUp || !waits {
			return client, err
		}
		if tries == int(startNoteAfter/startEvery) {
			notef("waiting up to %v for a cluster to start at %s", limit, strings.Join(config.Addrs, ","))
		}
		if clock.Sleep(waiting, a.clock, startEvery) != nil {
			return nil, a.explain(a.ctx, err)
		}
	}
}

// withClient connects for the length of f.
func (a *app) withClient(f func(*driftproof.Client) error) error {
	config, err := a.connection.config()
	if err != nil {
		return err
	}
	client, err := a.dial(config)
	if err != nil {
		return dialError{err}
	}
	if config.Cluster == "" { // another cluster may take an address before the command's next step
		a.connection.ExpectCluster = client.Cluster()
	}
	defer client.Close() // a lease that this fails to release runs out by itself
	return f(client)
}

// call connects, and gives f one timeout.
func (a *app) call(f func(context.Context, *driftproof.Client) error) error {
	return a.withClient(func(c *driftproof.Client) error {
		return a.within(func(ctx context.Context) error { return f(ctx, c) })
	})
}

// within gives f one timeout.
func (a *app) within(f func(context.Context) error) error {
	ctx, cancel := clock.WithTimeout(a.ctx, a.clock, a.connection.Timeout)
	defer cancel()
	return a.explain(ctx, f(ctx))
}

// explain says why ctx, which is derived from a.ctx, ended a call.
func (a *app) explain(ctx context.Context, err error) error {
	switch {
	case err == nil || ctx.Err() == nil:
		return err
	case a.ctx.Err() != nil:
		return errInterrupted
	}
	return fmt.Errorf("%w within %v: %w", errTimeout, a.connection.Timeout, err)
}

// each handles the items of a sequence. One that follows waits for ever, and ends well when it is
// interrupted. Otherwise the timeout applies to each item, not counting the time that handle takes.
func each[T any](a *app, follow bool, items func(context.Context) iter.Seq2[T, error], handle func(T) error) error {
	ctx, cancel := context.WithCancelCause(a.ctx)
	defer cancel(nil)
	timer := a.clock.AfterFunc(a.connection.Timeout, func() {
		if !follow {
			cancel(context.DeadlineExceeded)
		}
	})
	defer timer.Stop()
	for item, err := range items(ctx) {
		if err != nil && follow && a.ctx.Err() != nil {
			return nil
		} else if err != nil {
			return a.explain(ctx, err)
		}
		timer.Stop()
		if err := handle(item); err != nil {
			return err
		}
		timer.Reset(a.connection.Timeout)
	}
	return nil
}
