package guard

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func TestASentinelEndsNestedCommandsAndNoOthers(t *testing.T) {
	outer, outerPattern := newMark(^uint64(0))
	inner, innerPattern := newMark(outer)
	sibling, _ := newMark(outer)
	innermost, _ := newMark(inner)
	stranger, _ := newMark(^uint64(0))
	for pattern, doomed := range map[string]map[uint64]bool{
		outerPattern: {outer: true, inner: true, sibling: true, innermost: true},
		innerPattern: {inner: true},
	} {
		commands := map[uint64]*exec.Cmd{}
		for _, mark := range []uint64{outer, inner, sibling, innermost, stranger} {
			cmd := exec.CommandContext(t.Context(), "sleep", "600")
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			if err := setMark(cmd.Process.Pid, mark); err != nil {
				t.Fatal(err)
			}
			commands[mark] = cmd
		}
		shell := exec.Command("/bin/sh", "-c", sentinelScript)
		shell.Stdin, shell.Env = strings.NewReader(pattern+"\n"), []string{"PATH=/usr/bin:/bin"}
		_ = shell.Run() // its status is that of its test for a cgroup
		for mark, cmd := range commands {
			_ = cmd.Process.Signal(syscall.SIGTERM)
			_ = cmd.Wait()
			if killed := cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL; killed != doomed[mark] {
				t.Errorf("with the pattern %s, the mark %d was killed: %v", pattern, mark, killed)
			}
		}
	}
}
