package client_test

import (
	"context"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
)

func dialAndClose(t *testing.T, config driftproof.Config) error {
	c, err := driftproof.Dial(t.Context(), config)
	if err == nil {
		check(t, c.Close())
	}
	return err
}

func TestTheZeroConfigTakesTheCommandsEnvironment(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Secure: true})
	secure := cluster.Config()
	keyFile := filepath.Join(t.TempDir(), "key")
	check(t, os.WriteFile(keyFile, []byte(secure.Key+"\n"), 0o600))
	t.Setenv("DRIFTPROOF_ADDR", secure.Addrs[0])
	t.Setenv("DRIFTPROOF_CA", cluster.CAFile())
	t.Setenv("DRIFTPROOF_KEY_FILE", keyFile)
	t.Setenv("DRIFTPROOF_KEY", "the file comes first")
	t.Setenv("DRIFTPROOF_EXPECT_CLUSTER", secure.Cluster)
	check(t, dialAndClose(t, driftproof.Config{}))
	wantError(t, dialAndClose(t, driftproof.Config{Key: "wrong"}), driftproof.ErrUnauthenticated)
	driftprooftest.New(t, oneServer).Client() // which the environment does not concern

	t.Setenv("DRIFTPROOF_EXPECT_CLUSTER", "another")
	wantError(t, dialAndClose(t, driftproof.Config{}), driftproof.ErrWrongCluster)
	for _, name := range []string{"DRIFTPROOF_CA", "DRIFTPROOF_KEY_FILE", "DRIFTPROOF_TLS", "DRIFTPROOF_ALLOW_CLEARTEXT_KEY"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, "nonsense")
			err := dialAndClose(t, driftproof.Config{})
			if !errors.Is(err, driftproof.ErrInvalid) || !strings.Contains(err.Error(), "nonsense") {
				t.Fatalf("got %v", err)
			}
		})
	}
}

func TestAKeyIsNotSentInClearBeyondLoopback(t *testing.T) {
	ctx, cluster := start(t, oneServer)
	_, secret, err := cluster.Client().Admin().CreateKey(ctx, driftproof.Key{Name: "root", Role: driftproof.RoleAdmin})
	check(t, err)
	dials := 0
	config := driftproof.Config{Addrs: []string{"door.invalid:7400"}, Key: secret, NoDiscovery: true, IgnoreEnv: true,
		Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
			dials++
			return new(net.Dialer).DialContext(ctx, "tcp", cluster.Servers()[0])
		}}
	err = dialAndClose(t, config)
	if !errors.Is(err, driftproof.ErrInvalid) || !strings.Contains(err.Error(), "DRIFTPROOF_CA") || dials > 0 {
		t.Fatalf("got %v after %d connections", err, dials)
	}
	config.AllowCleartextKey = true
	check(t, dialAndClose(t, config))
}

func TestAWaitSaysThatTheCertificateFailsItsCheck(t *testing.T) {
	ctx, cluster := start(t, driftprooftest.Options{Servers: 1, Secure: true})
	caFile, door := filepath.Join(t.TempDir(), "ca.pem"), cluster.Servers()[0]
	right := must(os.ReadFile(cluster.CAFile()))(t)
	wrong := must(os.ReadFile(driftprooftest.New(t, driftprooftest.Options{Servers: 1, Secure: true}).CAFile()))(t)
	reconnectWith := func(ca []byte) {
		cluster.Stop(door)
		check(t, os.WriteFile(caFile, ca, 0o600))
		cluster.Start(door)
	}
	check(t, os.WriteFile(caFile, right, 0o600))
	l := must(cluster.Client(quiet, longLease, func(c *driftproof.Config) { c.CAFile = caFile }).Acquire(ctx, "s"))(t)

	reconnectWith(pem.EncodeToMemory(&pem.Block{Type: "HALF WRITTEN"}))
	must(l.Append(nil, event(1)))(t)

	reconnectWith(wrong)
	check(t, l.Send(ctx, nil, make([]byte, 1<<20))) // no path carries it
	ended, cancel := context.WithCancel(ctx)
	cancel()
	eventually(t, "Flush names the cause", func() bool {
		_, err := l.Flush(ended)
		wantError(t, err, driftproof.ErrOutcomeUnknown, context.Canceled)
		return strings.Contains(err.Error(), "unknown authority")
	})
	check(t, os.WriteFile(caFile, right, 0o600))
	if next := must(l.Flush(ctx))(t); next != 3 {
		t.Fatalf("the next number is %d", next)
	}
}
