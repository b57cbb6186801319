package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/client/identity"
)

func TestRunTakesOverOnlyOnceTheCommandIsGone(t *testing.T) {
	s, _ := newCluster(t, 1)
	dir := t.TempDir()
	probe, err := identity.Create(dir, "")
	if errors.Is(err, identity.ErrNotLocal) {
		t.Skip(err)
	}
	must(probe, err).Close()
	s = s.with("DRIFTPROOF_IDENTITY_DIR=" + dir)
	e := startEscaped(s, "job", "1h")
	file := must(filepath.Glob(filepath.Join(dir, "*")))[0]
	eventually(t, "the session in its file", func() bool { return must(os.Stat(file)).Size() == 128 })

	// A member with a living parent keeps the kernel from waking the guard's group when `run` dies.
	keeper := must(os.StartProcess("/bin/sh", []string{"sh", "-c", "exec sleep 600"}, &os.ProcAttr{Sys: &syscall.SysProcAttr{Setpgid: true, Pgid: e.guard}}))
	defer func() { _ = keeper.Kill() }()
	must(0, syscall.Kill(e.guard, syscall.SIGSTOP))
	eventually(t, "the guard's pause", func() bool { return state(e.guard) == 'T' })
	must(0, e.Signal(syscall.SIGKILL))
	eventually(t, "the end of run", func() bool { return state(e.PID()) == 'X' || state(e.PID()) == 'Z' })
	s.start("run", "job", "--no-wait", "--", "true").exits(75)

	must(0, syscall.Kill(e.guard, syscall.SIGCONT))
	eventually(t, "the takeover", func() bool { return s.succeeds("run", "job", "--no-wait", "--", "true") })
	s.equal(len(e.alive()), 0)
}
