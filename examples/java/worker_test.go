//go:build integration

// Package java_test runs the Java example, which .ci/java.sh has built outside the checkout against the installed client.
package java_test

import (
	"cmp"
	"context"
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
	"github.com/driftproof/driftproof/internal/cli"
	"github.com/driftproof/driftproof/internal/client/identity"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/testing/jvm"
)

func TestMain(m *testing.M) {
	cli.RunIfChild()
	m.Run()
}

const shards = 4

// story is a cluster of processes with TLS and keys, and the workers that have run against it.
type story struct {
	*testing.T
	ctx     context.Context
	cluster *local.Cluster
	client  *driftproof.Client
	log     *os.File // of all workers
}

func (s *story) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func newStory(t *testing.T) *story {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	s := &story{T: t, ctx: ctx}
	var err error
	s.cluster, err = local.Open(local.Config{Dir: t.TempDir(), Secure: true})
	s.must(err)
	t.Cleanup(func() { _ = s.cluster.Close() })
	s.must(s.cluster.Start(ctx))
	t.Setenv("DRIFTPROOF_ADDR", strings.Join(s.cluster.Addrs(), ","))
	t.Setenv("DRIFTPROOF_CA", s.cluster.CAFile)
	t.Setenv("DRIFTPROOF_KEY", s.cluster.Key)
	s.client, err = driftproof.Dial(ctx, driftproof.Config{})
	s.must(err)
	s.log, err = os.OpenFile(filepath.Join(t.TempDir(), "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	s.must(err)
	t.Cleanup(func() {
		if _, _ = s.client.Close(), s.log.Close(); t.Failed() {
			t.Log(storedLine.ReplaceAllString(s.logged(), ""))
		}
	})
	s.must(s.client.Admin().PutPool(ctx, driftproof.Pool{Name: "scans", Shards: shards}))
	return s
}

var storedLine = regexp.MustCompile(`stored \S+ token \d+ number \d+\n`)

func (s *story) logged() string {
	text, _ := os.ReadFile(s.log.Name())
	return string(text)
}

func (s *story) start(home string, lease time.Duration) *local.Process {
	cmd := exec.Command("java", "-Duser.home="+home, "-jar", filepath.Join(jvm.Programs(s), "worker.jar"), "scans", fmt.Sprint(lease.Milliseconds()))
	cmd.Dir, cmd.Stderr = home, s.log
	worker, err := local.Spawn(cmd)
	s.must(err)
	s.Cleanup(worker.Kill)
	return worker
}

// await returns once the worker holds that many shards, and has added to each.
func (s *story) await(worker *local.Process, want int) {
	s.Helper()
	seen := map[string]driftproof.Seq{}
	for growing := -1; growing != want; time.Sleep(50 * time.Millisecond) {
		growing = 0
		for info, err := range s.client.Shards(s.ctx, "scans/") {
			s.must(err)
			if grant := fmt.Sprint(info.Shard, " ", info.Token); info.Held && strings.HasSuffix(info.Worker, fmt.Sprint(":", worker.PID())) {
				if seen[grant] = cmp.Or(seen[grant], info.Next); info.Next > seen[grant]+3 {
					growing++
				}
			}
		}
	}
}

func (s *story) leader() *local.Node {
	for ; ; time.Sleep(50 * time.Millisecond) {
		status, err := s.client.Admin().Status(s.ctx)
		if s.must(err); status.Leader != 0 {
			return s.cluster.Servers[status.Leader-1]
		}
	}
}

// finish stops the last worker. Each stream must then count up with no gap or repeat, and hold all that the workers were told.
func (s *story) finish(last *local.Process) {
	s.must(last.Signal(syscall.SIGTERM))
	select {
	case <-last.Done():
	case <-s.ctx.Done():
		s.Fatal("the worker did not stop")
	}
	told, untold := map[string]bool{}, 0
	for _, line := range storedLine.FindAllString(s.logged(), -1) {
		told[line] = true
	}
	for i := range shards {
		var token driftproof.Token
		for e, err := range s.client.Read(s.ctx, fmt.Sprint("scans/", i), driftproof.ReadOptions{}) {
			s.must(err)
			line := fmt.Sprintf("stored %s token %d number %d\n", e.Shard, e.Token, e.Seq)
			if string(e.Data) != fmt.Sprint("scan ", e.Seq) || e.Token < token {
				s.Fatalf("%s holds %q after token %d", line, e.Data, token)
			} else if !told[line] {
				untold++
			}
			delete(told, line)
			token = e.Token
		}
	}
	// The worker that was killed may have had one append on its way in each shard.
	if len(told) > 0 || untold > shards {
		s.Fatalf("%d events were never confirmed, and these are confirmed but not stored: %v", untold, told)
	}
}

func TestJavaWorkersAndLeadersAreKilledAndPaused(t *testing.T) {
	const lease = 3 * time.Second
	s, home := newStory(t), t.TempDir()
	ada := s.start(home, lease)
	s.await(ada, shards)
	bo := s.start(home, lease)
	s.await(bo, shards/2)

	s.must(ada.Signal(syscall.SIGSTOP))
	killed := s.leader()
	killed.Kill()
	s.await(bo, shards)
	s.must(killed.Start(s.ctx))
	s.must(ada.Signal(syscall.SIGCONT))
	s.await(ada, shards/2)
	if !strings.Contains(s.logged(), "has ended, and its leases are lost") {
		t.Error("the paused worker never learned that its session had ended")
	}

	paused := s.leader()
	s.must(paused.Signal(syscall.SIGSTOP))
	bo.Kill()
	s.await(ada, shards)
	s.must(paused.Signal(syscall.SIGCONT))
	s.await(ada, shards)
	s.finish(ada)
}

// No lease can run out in this test.
func TestJavaWorkerTakesOverAfterACrashAndHandsOnAtASignal(t *testing.T) {
	s, home := newStory(t), t.TempDir()
	probe, err := identity.Create(home, "")
	if err != nil && strings.Contains(err.Error(), "not known to be local") {
		t.Skip(err)
	}
	s.must(err)
	probe.Close()

	crashed := s.start(home, time.Hour)
	s.await(crashed, shards)
	crashed.Kill()
	next := s.start(home, time.Hour)
	s.await(next, shards)
	s.finish(next)
	for info, err := range s.client.Shards(s.ctx, "scans/") {
		if s.must(err); info.Held {
			t.Errorf("%s is still held", info.Shard)
		}
	}
}
