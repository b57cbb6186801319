package main

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
)

// fullPipe returns the ends of a pipe that takes no further byte.
func fullPipe(t *testing.T) (r, w *os.File) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = r.Close(), w.Close() })
	_ = must(w.SyscallConn()).Write(func(fd uintptr) bool { // its writes do not block yet
		for !errors.Is(err, syscall.EAGAIN) {
			_, err = syscall.Write(int(fd), []byte{0})
		}
		return true
	})
	return r, w
}

func TestAServerDoesNotDependOnTheReaderOfItsLog(t *testing.T) {
	for _, reader := range []string{"stalled", "gone"} {
		t.Run(reader, func(t *testing.T) {
			s, addrs := newShell(t), freeAddrs(t, 2)
			s = s.with("DRIFTPROOF_ADDR="+addrs[1], "DRIFTPROOF_CLUSTER=c", "DRIFTPROOF_ID=1", "DRIFTPROOF_DIR=data",
				"DRIFTPROOF_WITNESS_DIR=witness", "DRIFTPROOF_MEMBER=1="+addrs[0]+","+addrs[1])
			r, w := fullPipe(t)
			if reader == "gone" {
				s.equal(r.Close(), nil)
			}
			start := func() *command {
				c := &command{t: t, cmd: exec.Command(must(os.Executable()), "server")}
				c.cmd.Dir, c.cmd.Env, c.cmd.Stderr = s.dir, s.env, w
				c.Process = must(local.Spawn(c.cmd))
				t.Cleanup(c.Kill)
				return c
			}
			s.ok("found", "--alone")
			server := start()
			s.healthy()
			s.pipe("x\n", "append", "s").exits(0)
			start().exits(1) // the folder is in use
			s.equal(server.cmd.Process.Signal(syscall.SIGTERM), nil)
			server.exits(0)
		})
	}
}
