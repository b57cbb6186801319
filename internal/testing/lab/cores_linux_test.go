package lab

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

func wantCores(t *testing.T, name string, pid int, want []int) {
	t.Helper()
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		t.Errorf("%s: %v", name, err)
	}
	for _, thread := range threads {
		if got := new(unix.CPUSet); unix.SchedGetaffinity(thread.PID, got) == nil && *got != *setOf(want) {
			t.Errorf("a thread of %s has %d cores, want %v", name, got.Count(), want)
		}
	}
}

func TestCoresAreHeldAndTaken(t *testing.T) {
	all := ownCores()
	if len(all) < 3 {
		t.Skip("needs three cores")
	}
	t.Parallel()
	s := tiny(t)
	s.Cluster.Gateways, s.Cluster.GatewayCores = new(1), 1
	var h *host
	h, err := newHost(s, Options{Dir: t.TempDir(), Progress: onLine{"warming up", func() {
		check := func(rest []int) {
			for _, p := range h.own(serverRole, gatewayRole, machineRole) {
				pid, _ := p.state()
				wantCores(t, p.name, pid, map[bool][]int{true: all[:1], false: rest}[p.role == gatewayRole])
			}
		}
		check(all[1:])
		for _, step := range []struct{ percent, left int }{{50, len(all) / 2}, {-50, len(all) - 1}} {
			if err := h.shiftCores(step.percent); err != nil {
				t.Error(err)
			}
			check(all[1:][:step.left])
		}
	}}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = h.tidy(false, false, nil) }()
	if err := h.layOutHere(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	if err := h.run(t.Context()); err != nil || len(h.allCrashes()) > 0 {
		t.Fatal(err, h.allCrashes())
	}
}

// The other program is this one, behind a script that notes what it is asked.
func TestAnotherProgramFoundsAndRunsTheNodes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	s, file, program := tiny(t), filepath.Join(dir, "scenario.toml"), filepath.Join(dir, "program")
	s.Expect, s.Faults = nil, []scenario.Fault{{Do: scenario.TakeCores, Share: 0.01}}
	text, _ := s.Marshal()
	script := "#!/bin/sh\nmkdir -p " + dir + "/did-$1\n" + childEnv + `='{"Role":"server","Scenario":"` + file + `"}' exec ` + self + ` "$@"` + "\n"
	// A file that this process had open for writing could not be run while a fork of it still has.
	if err := exec.Command("sh", "-c", `printf %s "$1" >"$2" && chmod +x "$2" && printf %s "$3" >"$4"`, "sh", script, program, string(text), file).Run(); err != nil {
		t.Fatal(err)
	}
	r, err := Run(t.Context(), s, RunOptions{TLS: true, Options: Options{Dir: dir, Program: program}})
	if err != nil {
		t.Fatal(err)
	}
	wantSafe(t, r, 1)
	if did, _ := filepath.Glob(filepath.Join(dir, "did-*")); !slices.Equal(did, []string{dir + "/did-found", dir + "/did-server"}) {
		t.Errorf("the program was asked for %q", did)
	}
}
