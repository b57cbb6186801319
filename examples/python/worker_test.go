//go:build integration

// Package python_test runs the Python example. Source .ci/python.sh first.
package python_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

// A program may also do without the package, and call a stub that protoc has generated.
func TestGeneratedStub(t *testing.T) {
	cluster, stubs := driftprooftest.New(t, driftprooftest.Options{Servers: 1}), t.TempDir()
	must(t, os.Mkdir(filepath.Join(stubs, "driftproof"), 0o700))
	must(t, os.WriteFile(filepath.Join(stubs, "driftproof", "__init__.py"), nil, 0o600)) // hides the installed package
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, args := range [][]string{
		{"-m", "grpc_tools.protoc", "-I../../proto", "--python_out=" + stubs, "--grpc_python_out=" + stubs, "driftproof/v1/driftproof.proto"},
		{"testdata/calls.py"},
	} {
		cmd := exec.CommandContext(ctx, "python3", args...)
		cmd.Env = append(os.Environ(), "PYTHONPATH="+stubs, "DRIFTPROOF_ADDR="+cluster.Leader())
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}

const shards = 4

type worker struct {
	*local.Process
	logFile string
}

func (w worker) log() string {
	text, _ := os.ReadFile(w.logFile)
	return string(text)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPauseAndTakeover(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster, err := local.Open(local.Config{Dir: t.TempDir(), Secure: true})
	must(t, err)
	defer cluster.Close()
	must(t, cluster.Start(ctx))
	client, err := driftproof.Dial(ctx, driftproof.Config{Addrs: cluster.Addrs(), Key: cluster.Key, TLS: trust(t, cluster.CAFile)})
	must(t, err)
	defer client.Close()
	must(t, client.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: shards}))

	start := func() worker {
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		must(t, err)
		defer log.Close()
		cmd := exec.Command("python3", "worker.py", "scans", "--lease-ms", "3000")
		cmd.Env = append(os.Environ(), "DRIFTPROOF_ADDR="+strings.Join(cluster.Addrs(), ","), "DRIFTPROOF_CA="+cluster.CAFile, "DRIFTPROOF_KEY="+cluster.Key)
		cmd.Stderr = log
		process, err := local.Spawn(cmd)
		must(t, err)
		w := worker{process, log.Name()}
		t.Cleanup(func() {
			if w.Kill(); t.Failed() {
				t.Log(w.log()[max(len(w.log())-4000, 0):])
			}
		})
		return w
	}
	// await returns once the worker holds that many shards, and has added to each.
	await := func(w worker, want int) {
		t.Helper()
		seen := map[string]driftproof.Seq{}
		for growing := -1; growing != want; time.Sleep(50 * time.Millisecond) {
			growing = 0
			for s, err := range client.Shards(ctx, "scans/") {
				must(t, err)
				if grant := fmt.Sprint(s.Shard, " ", s.Token); s.Held && strings.HasSuffix(s.Worker, fmt.Sprint(":", w.PID())) {
					if seen[grant] = cmp.Or(seen[grant], s.Next); s.Next > seen[grant]+3 {
						growing++
					}
				}
			}
		}
	}

	ada := start()
	await(ada, shards)
	bo := start()
	await(bo, shards/2) // by recall

	must(t, ada.Signal(syscall.SIGSTOP))
	await(bo, shards)
	status, err := client.Admin().Status(ctx)
	must(t, err)
	leader := cluster.Servers[status.Leader-1]
	leader.Kill()
	await(bo, shards)
	must(t, leader.Start(ctx))

	must(t, ada.Signal(syscall.SIGCONT))
	await(ada, shards/2)
	if !strings.Contains(ada.log(), "has ended, and its leases are lost") {
		t.Error("the paused worker never learned that its session had ended")
	}
	must(t, bo.Stop())
	await(ada, shards)
	must(t, ada.Stop())

	// Each stream counts up with no gap or repeat, and holds exactly what the workers were told.
	told := map[string]bool{}
	for _, line := range regexp.MustCompile(`(?m)^stored .*$`).FindAllString(ada.log()+bo.log(), -1) {
		told[line] = true
	}
	for i := range shards {
		var token driftproof.Token
		for e, err := range client.Read(ctx, fmt.Sprint("scans/", i), driftproof.ReadOptions{}) {
			must(t, err)
			line := fmt.Sprintf("stored %s token %d number %d", e.Shard, e.Token, e.Seq)
			if string(e.Data) != fmt.Sprint("scan ", e.Seq) || e.Token < token || !told[line] {
				t.Fatalf("%s: holds %q after token %d; a worker was told: %v", line, e.Data, token, told[line])
			}
			delete(told, line)
			token = e.Token
		}
	}
	if len(told) > 0 {
		t.Fatalf("confirmed but not stored: %v", told)
	}
}

func trust(t *testing.T, caFile string) *tls.Config {
	ca, err := os.ReadFile(caFile)
	must(t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(ca)
	return config
}
