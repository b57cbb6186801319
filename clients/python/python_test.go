//go:build integration

// Package python_test runs the Python client's own tests. Source .ci/python.sh first.
package python_test

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/driftprooftest"
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/local"
)

func TestMain(m *testing.M) {
	cli.RunIfChild()
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPythonPackage(t *testing.T) {
	cluster := driftprooftest.New(t, driftprooftest.Options{Secure: true})
	other := driftprooftest.New(t, driftprooftest.Options{Servers: 1, Secure: true})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for _, pool := range []driftproof.Pool{{Name: "scans", Shards: 4}, {Name: "one", Shards: 1}, {Name: "exits", Shards: 1}, {Name: "tracked", Shards: 2, Partitions: 2}, {Name: "parcels", Shards: 8, Partitions: 2}} {
		must(t, cluster.Client().Admin().PutPool(ctx, pool))
	}
	must(t, cluster.Client().Admin().PutInbox(ctx, driftproof.Inbox{Name: "arrivals", Partitions: 2}))
	must(t, cluster.Client().Admin().PutInbox(ctx, driftproof.Inbox{Name: "timed-inbox", Partitions: 2}))
	must(t, cluster.Client().Admin().PutInbox(ctx, driftproof.Inbox{Name: "unheard-inbox", Partitions: 1}))
	must(t, cluster.Client().Admin().PutGroup(ctx, driftproof.Group{Name: "billing", Prefix: "parcels/", Shares: 8}))
	cmd := exec.CommandContext(ctx, "python3", "-m", "unittest", "-v", "tests/test_client.py", "tests/test_source.py", "tests/test_inbox.py", "tests/test_forks.py", "tests/test_revoked.py", "tests/test_pages.py", "tests/test_stopping.py", "tests/test_broken.py",
		"tests/test_leaving.py", "tests/test_names.py", "tests/test_slow_link.py", "tests/test_frames.py")
	cmd.Env = append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(cluster.Servers(), ","), "DRIFTPROOF_CA="+cluster.CAFile(),
		"DRIFTPROOF_KEY="+cluster.Config().Key, "ANOTHER_CA="+other.CAFile())
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
}

func TestAPythonFloodIsStoredOnceWhileNodesFail(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster, err := local.Open(local.Config{Dir: t.TempDir(), Gateways: 1})
	must(t, err)
	defer cluster.Close()
	must(t, cluster.Start(ctx))

	cmd := exec.CommandContext(ctx, "python3", "tests/flood.py")
	cmd.Env, cmd.Stderr = append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ",")), t.Output()
	in, err := cmd.StdinPipe()
	must(t, err)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	stored := make(chan struct{})
	go func() {
		defer close(stored)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			select {
			case stored <- struct{}{}:
			default:
			}
		}
	}()
	awaitProgress := func(when string) {
		defer func(began time.Time) { t.Logf("%s, progress took %v", when, time.Since(began).Round(time.Millisecond)) }(time.Now())
		for range 3 {
			if _, running := <-stored; !running {
				t.Fatalf("the worker ended %s: %v", when, cmd.Wait())
			}
		}
	}

	awaitProgress("at its start")
	for _, node := range append(cluster.Gateways[:1:1], cluster.Servers...) {
		must(t, node.Signal(syscall.SIGSTOP))
		awaitProgress("with " + node.Name + " paused")
		must(t, node.Signal(syscall.SIGCONT))
		awaitProgress("after " + node.Name + " resumed")
		node.Kill()
		awaitProgress("with " + node.Name + " killed")
		must(t, node.Start(ctx))
	}
	must(t, in.Close())
	for range stored {
	}
	must(t, cmd.Wait())
}
