package guard

import (
	"os/exec"
	"testing"
	"time"
)

// A stranger is left out of the list of processes, as one is that /proc hides.
func TestATreeFindsAChildThatIsNotListed(t *testing.T) {
	cmd := exec.Command("sleep", "600")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait() //nolint:errcheck // it is killed
	tree := newTree(nil)
	tree.strangers = map[int]bool{cmd.Process.Pid: true}
	members, err := tree.survey()
	if _ = cmd.Process.Kill(); err != nil || len(members) != 1 || members[0].pid != cmd.Process.Pid || members[0].zombie {
		t.Fatalf("the members are %v (%v)", members, err)
	}
	for began := time.Now(); !members[0].zombie; time.Sleep(time.Millisecond) {
		if members, _ = tree.survey(); len(members) != 1 || time.Since(began) > time.Minute {
			t.Fatalf("once it was killed, the members are %v", members)
		}
	}
}
