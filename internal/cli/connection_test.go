package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/client/dial"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestABackupIsNotTakenFromAnotherCluster(t *testing.T) {
	stranger := driftprooftest.New(t, driftprooftest.Options{Servers: 1})
	a := &app{ctx: t.Context(), clock: clock.System{}, connection: connection{ExpectCluster: "ours", Timeout: time.Minute}}
	began := false
	err := a.download(stranger.Leader(), nil, func(io.Reader) error { began = true; return nil })
	if began || err == nil || !strings.Contains(err.Error(), "expects") {
		t.Fatalf("got %v, %v", began, err)
	}
}

func TestABackupSendsNoCleartextKey(t *testing.T) {
	t.Setenv("DRIFTPROOF_KEY", "secret")
	a := &app{ctx: t.Context(), clock: clock.System{}, connection: connection{Timeout: time.Minute}}
	// The port is out of range, so nothing is dialled even if the check fails.
	if err := a.download("192.0.2.1:99999", nil, nil); !errors.Is(err, dial.ErrCleartextKey) {
		t.Fatalf("got %v", err)
	}
}

func TestACommandsLaterConnectionsAreToTheClusterOfItsFirst(t *testing.T) {
	one := driftprooftest.Options{Servers: 1}
	own, stranger := driftprooftest.New(t, one), driftprooftest.New(t, one)
	a := &app{ctx: t.Context(), clock: clock.System{}, connection: connection{Addr: own.Leader(), Timeout: time.Minute}}
	step := func(*driftproof.Client) error { return nil }
	if err := a.withClient(step); err != nil {
		t.Fatal(err)
	}
	a.connection.Addr = stranger.Leader() // as if it had taken the address
	if err := a.withClient(step); !errors.Is(err, driftproof.ErrWrongCluster) {
		t.Fatalf("got %v", err)
	}
}

// A backup puts the key in a header by itself, where a line feed is refused.
func TestTheCommandsKeyHasNoLineFeed(t *testing.T) {
	t.Setenv("DRIFTPROOF_KEY", "secret\n")
	if config, err := (connection{Timeout: time.Minute}).config(); err != nil || config.Key != "secret" {
		t.Errorf("got the key %q, %v", config.Key, err)
	}
}
