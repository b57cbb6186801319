package guard

import (
	"os/exec"
	"slices"
	"syscall"
	"testing"
)

func TestATreeNoticesEachNewGroup(t *testing.T) {
	tree := newTree(nil)
	for range 10 {
		tree.changed()
		tree.changed()
		if members, err := tree.survey(); err != nil || len(members) > 0 {
			t.Fatalf("the members are %v (%v)", members, err)
		}
		cmd := exec.Command("sleep", "600")
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		pid, changed := cmd.Process.Pid, tree.changed()
		members, _ := tree.survey()
		found := slices.ContainsFunc(members, func(p process) bool { return p.pid == pid }) && tree.groups[pid]
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); !changed || !found {
			t.Fatalf("changed: %v; the members are %v, and should be %d", changed, members, pid)
		}
	}
}

// BenchmarkLook shows what a guard spends on looking for new processes.
func BenchmarkLook(b *testing.B) {
	tree := newTree(nil)
	b.Run("survey", func(b *testing.B) {
		for b.Loop() {
			_, _ = tree.survey()
		}
	})
	b.Run("changed", func(b *testing.B) {
		for b.Loop() {
			tree.changed()
		}
	})
}
