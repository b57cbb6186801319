package guard

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
)

// Plain folders stand in for cgroups, since a test may not be able to make any that have controllers.
func TestACommandSeesTheLimitsOfItsUnit(t *testing.T) {
	for title, c := range map[string]struct {
		memory, cpu, enabled string
		want                 map[string]string
	}{
		"none":   {"max", "max 100000", "", map[string]string{}},
		"memory": {"268435456", "max 100000", "+memory", map[string]string{"memory.max": "268435456"}},
		"both":   {"268435456", "200000 100000", "+cpu +memory", map[string]string{"memory.max": "268435456", "cpu.max": "200000 100000"}},
	} {
		unit := t.TempDir()
		dir, others := filepath.Join(unit, commandCgroup+"1"), filepath.Join(unit, othersCgroup)
		for name, value := range map[string]string{"memory.max": c.memory, "cpu.max": c.cpu, "cgroup.procs": "77\n0\n"} {
			if err := writeControl(unit, name, value); err != nil {
				t.Fatal(err)
			}
		}
		if err := os.Mkdir(dir, 0o755); err != nil {
			t.Fatal(err)
		}
		if err := showLimits(unit, dir); err != nil {
			t.Fatal(err)
		}
		if err := restoreUnit(unit); err != nil { // it must wait for the command's end
			t.Fatal(err)
		}
		if !maps.Equal(limitsOf(dir), c.want) || !maps.Equal(limitsOf(others), c.want) {
			t.Errorf("%s: the command sees %v, and the unit's other processes %v", title, limitsOf(dir), limitsOf(others))
		}
		enabled, _ := os.ReadFile(filepath.Join(unit, "cgroup.subtree_control"))
		moved, _ := os.ReadFile(filepath.Join(others, "cgroup.procs"))
		if string(enabled) != c.enabled || (string(moved) == "77") != (c.enabled != "") {
			t.Errorf("%s: enabled %q, and moved %q", title, enabled, moved)
		}
	}
}
