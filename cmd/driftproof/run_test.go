package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// stubborn and its child ignore SIGTERM, and keep their output open for as long as either lives.
const stubborn = `trap '' TERM; sleep 600 & trap 'echo warned' TERM; echo started; while :; do wait; done`

func TestRunPassesThingsOn(t *testing.T) {
	s, _ := newCluster(t, 1)
	out := s.pipe("input\n", "run", "job", "--", "sh", "-c", `sleep 600 & cat; echo $DRIFTPROOF_SHARD $DRIFTPROOF_TOKEN "$@"; exit 7`, "sh", "--lease", "a \xff,b").exits(7)
	info := s.describe("job")
	s.equal(out, fmt.Sprintf("input\njob %d --lease a \xff,b\n", info.Token))
	s.equal(info.Held, false)
	s.pipe("", "run", "job", "--", "sh", "-c", "kill -9 $$").exits(137)
	s.pipe("", "run", "job", "--", "./missing").exits(127, "missing")
	s.pipe("", "run", "job", "--", s.dir).exits(126)

	holder := s.start("run", "job", "--", "sh", "-c", `trap 'echo tidying; exit 3' TERM; echo started; sleep 600 & wait`)
	holder.shows("started")
	s.pipe("", "run", "job", "--no-wait", "--", "true").exits(75)
	next := s.start("run", "job", "--", "echo", "next")
	next.shows("waiting for")
	_ = holder.Signal(syscall.SIGTERM)
	holder.exits(3, "tidying")
	next.exits(0, "next")
}

func TestRunStopsTheWholeGroup(t *testing.T) {
	s, c := newCluster(t, 1)
	start := func(s shell, shard, lease string) *command {
		run := s.start("run", shard, "--lease", lease, "--", "sh", "-c", stubborn)
		run.shows("started")
		return run
	}
	killed := start(s, "killed", "1h")
	_ = killed.Signal(os.Kill)
	killed.exits(-1)

	revoked := start(s, "revoked", "3s")
	s.ok("revoke", "revoked")
	revoked.exits(76, "warned", "lost")

	// With its clock frozen, `run` acts only when the test steps it, so the deadline is checked exactly.
	file := filepath.Join(s.dir, "clock")
	s.ok("clock", file, "--freeze")
	cutOff := start(s.with("DRIFTPROOF_CLOCK="+file), "cut-off", "100s")
	cutOff.shows("FALSE CLOCK")
	c.Servers[0].Kill()
	s.ok("clock", file, "--step-all", "75s")
	cutOff.shows("warned")
	s.ok("clock", file, "--step-all", "14.99s") // the holder's share of the lease is 90 s
	cutOff.exits(76, "about to run out")
}

func TestAPausedRunsCommandStopsIfTheClockGoesBack(t *testing.T) {
	s, _ := newCluster(t, 1)
	file, pid := filepath.Join(s.dir, "clock"), filepath.Join(s.dir, "pid")
	s.ok("clock", file, "--step-all=1s")
	run := s.with("DRIFTPROOF_CLOCK="+file).start("run", "job", "--lease", "1h", "--", "sh", "-c", `echo $$ >"$0"; echo started; exec sleep 600`, pid)
	run.shows("started")
	text, err := os.ReadFile(pid)
	s.equal(err, nil)
	command, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	_ = run.Signal(syscall.SIGSTOP)
	s.ok("clock", file, "--step-all=-1m")
	for began := time.Now(); syscall.Kill(command, 0) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the command is still running")
		}
	}
	_ = run.Signal(syscall.SIGCONT)
	run.exits(76)
}
