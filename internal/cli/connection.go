package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/clock"
)

// connection says how to reach the cluster. No flag takes a key's secret, which `ps` would show.
type connection struct {
	Addr        string        `env:"DRIFTPROOF_ADDR" placeholder:"HOST:PORT,..." help:"Servers or gateways. The default is the cluster that 'driftproof dev' starts."`
	CA          string        `name:"ca" env:"DRIFTPROOF_CA" placeholder:"FILE" help:"Use TLS, and trust the CAs in this file."`
	TLS         bool          `name:"tls" env:"DRIFTPROOF_TLS" help:"Use TLS, and without --ca trust the system's CAs."`
	KeyFile     string        `env:"DRIFTPROOF_KEY_FILE" placeholder:"FILE" help:"Read the API key from this file, instead of from DRIFTPROOF_KEY."`
	Timeout     time.Duration `env:"DRIFTPROOF_TIMEOUT" default:"10s" help:"Give up when the cluster does not answer for this long."`
	NoDiscovery bool          `help:"Use only the given addresses, as one must through a tunnel or load balancer."`
}

func (c connection) config() (driftproof.Config, error) {
	config := driftproof.Config{NoDiscovery: c.NoDiscovery, Logger: slog.New(slog.DiscardHandler)}
	config.Addrs = strings.Split(cmp.Or(c.Addr, driftproof.DefaultAddr), ",")
	if c.Timeout <= 0 {
		return config, fmt.Errorf("--timeout must be positive, not %v", c.Timeout)
	}
	if c.KeyFile != "" {
		key, err := readText(c.KeyFile)
		if err != nil {
			return config, fmt.Errorf("reading the key: %w", err)
		}
		if config.Key = string(bytes.TrimSpace(key)); config.Key == "" {
			return config, fmt.Errorf("the key file %s is empty", c.KeyFile)
		}
	}
	if c.TLS || c.CA != "" {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	}
	if c.CA != "" {
		pem, err := readText(c.CA)
		if err != nil {
			return config, fmt.Errorf("reading the CA: %w", err)
		}
		if config.TLS.RootCAs = x509.NewCertPool(); !config.TLS.RootCAs.AppendCertsFromPEM(pem) {
			return config, fmt.Errorf("%s holds no PEM certificate; --ca takes the ca.pem that `driftproof init` made", c.CA)
		}
	}
	return config, nil
}

// readText reads a file without the byte order mark that some editors put first.
func readText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.TrimPrefix(text, []byte("\uFEFF")), err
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
	case errors.Is(err, driftproof.ErrDenied):
		return "\nAn admin can make a key that does with `driftproof key create`."
	case dialling && unreachable(err):
		return "\nA cluster with TLS also needs --ca, and one without refuses it."
	case errors.Is(err, errTimeout), errors.Is(err, driftproof.ErrUnavailable):
		return "\n`driftproof status` says what it is waiting for. A change that was asked for may still take effect."
	}
	return ""
}

// withClient connects for the length of f.
func (a *app) withClient(f func(*driftproof.Client) error) error {
	config, err := a.connection.config()
	if err != nil {
		return err
	}
	var client *driftproof.Client
	if err := a.within(func(ctx context.Context) (err error) {
		client, err = driftproof.Dial(ctx, config)
		return err
	}); err != nil {
		return dialError{err}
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
