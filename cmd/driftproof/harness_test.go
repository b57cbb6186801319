package main

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/local"
)

// These tests use the program as a person does: each command is a process, a copy of the test binary.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		main()
	}
	m.Run()
}

// patience bounds every wait. Nothing here judges speed.
const patience = time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

// A shell runs commands in a folder of its own, with some environment.
type shell struct {
	*testing.T
	dir string
	env []string
}

func newShell(t *testing.T) shell {
	t.Parallel()
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "DRIFTPROOF_") })
	return shell{t, t.TempDir(), append(env, "DRIFTPROOF_TIMEOUT="+patience.String(), "GORACE=atexit_sleep_ms=0", "DRIFTPROOF_NO_CGROUP=true",
		"XDG_STATE_HOME="+t.TempDir())}
}

func (s shell) with(env ...string) shell {
	s.env = slices.Concat(s.env, env)
	return s
}

// newCluster returns a shell that is pointed at a healthy cluster.
func newCluster(t *testing.T, servers int) (shell, *local.Cluster) {
	return openCluster(t, local.Config{Servers: servers})
}

func openCluster(t *testing.T, config local.Config) (shell, *local.Cluster) {
	s := newShell(t)
	config.Dir = t.TempDir()
	c := must(local.Open(config))
	t.Cleanup(func() {
		for _, n := range c.Nodes() {
			if log, _ := os.ReadFile(n.LogFile); t.Failed() {
				t.Logf("%s:\n%s", n.Name, log)
			}
		}
		if err := c.Close(); err != nil {
			t.Error(err)
		}
	})
	if err := c.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	s = s.with("DRIFTPROOF_ADDR="+strings.Join(c.Addrs(), ","), "DRIFTPROOF_CA="+c.CAFile, "DRIFTPROOF_KEY="+c.Key)
	s.ok("status", "--wait")
	return s, c
}

type buffer struct {
	mu    sync.Mutex
	buf   bytes.Buffer
	count int // of lines
}

func (b *buffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.count += bytes.Count(p, []byte("\n"))
	return b.buf.Write(p)
}

func (b *buffer) lines() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.count
}

func (b *buffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buf.String()
}

type command struct {
	*local.Process
	t              *testing.T
	cmd            *exec.Cmd
	stdin          io.WriteCloser
	stdout, stderr buffer
	asExpected     bool // so its messages would only clutter a failure
}

func (s shell) start(args ...string) *command { return s.startProgram(must(os.Executable()), args...) }

func (s shell) startProgram(program string, args ...string) *command {
	c := &command{t: s.T, cmd: exec.Command(program, args...)}
	c.cmd.Dir, c.cmd.Env, c.cmd.Stdout, c.cmd.Stderr = s.dir, s.env, &c.stdout, &c.stderr
	c.stdin = must(c.cmd.StdinPipe())
	c.Process = must(local.Spawn(c.cmd))
	s.Cleanup(func() {
		if _ = c.Stop(); s.Failed() && !c.asExpected && c.stderr.String() != "" {
			s.Logf("%.200q said:\n%s", args, &c.stderr)
		}
	})
	return c
}

func (c *command) send(text string) { must(io.WriteString(c.stdin, text)) }

// shows waits for text on either output.
func (c *command) shows(text string) {
	c.t.Helper()
	eventually(c.t, text, func() bool {
		ended := c.PID() == 0
		found := strings.Contains(c.stdout.String(), text) || strings.Contains(c.stderr.String(), text)
		if ended && !found {
			c.t.Fatalf("%.200q ended without showing %q: %.500q", c.cmd.Args[1:], text, &c.stdout)
		}
		return found
	})
}

// exits waits until the command, and whatever inherited its output, has ended. It returns the output.
func (c *command) exits(code int, shows ...string) string {
	c.t.Helper()
	eventually(c.t, "the end of "+c.cmd.Args[1], func() bool { return c.PID() == 0 })
	if got := c.cmd.ProcessState.ExitCode(); got != code {
		c.t.Fatalf("%.200q exited with %d, want %d: %.500q", c.cmd.Args[1:], got, code, &c.stdout)
	}
	for _, text := range shows {
		c.shows(text)
	}
	c.asExpected = true
	return c.stdout.String()
}

// pipe runs a command on the given input.
func (s shell) pipe(input string, args ...string) *command {
	c := s.start(args...)
	_, _ = io.WriteString(c.stdin, input) // it may stop reading
	_ = c.stdin.Close()
	return c
}

func (s shell) ok(args ...string) string {
	s.Helper()
	return s.pipe("", args...).exits(0)
}

func (s shell) succeeds(args ...string) bool {
	c := s.pipe("", args...)
	<-c.Done()
	return c.Err() == nil
}

func (s shell) equal(got, want any) {
	s.Helper()
	if got != want {
		s.Fatalf("got %.300v, want %.300v", got, want)
	}
}

func decode[T any](lines string) (all []T) {
	for line := range strings.Lines(lines) {
		var v T
		err := json.Unmarshal([]byte(line), &v)
		all = append(all, must(v, err))
	}
	return all
}

type event struct {
	Shard, Data string
	Seq, Token  uint64
	Time        time.Time
	DataBase64  []byte `json:"data_base64"`
}

type shardInfo struct {
	Held               bool
	Holder             string
	Token, First, Tail uint64
	Waiters            int
}

func (s shell) describe(shard string) shardInfo {
	s.Helper()
	return decode[shardInfo](s.ok("describe", shard, "--json"))[0]
}

type status struct {
	Health   string
	Leader   uint64
	Gateways []string
	Members  []struct{ ID uint64 }
}

func (s shell) healthy() status {
	s.Helper()
	st := decode[status](s.ok("status", "--wait", "--json"))[0]
	s.equal(st.Health, "healthy")
	return st
}
