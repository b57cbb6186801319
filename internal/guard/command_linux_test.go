package guard

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// The start may outlast the first deadline on a busy machine, though the lease has been renewed meanwhile.
func TestAGuardThatIsKilledForBeingLateHasStoppedItsCommand(t *testing.T) {
	clk := clock.System{}
	read, write, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer read.Close()
	c := &Command{clock: clk, guard: exec.Command("sleep", "600"), socket: read, deadline: clk.Boot().Add(-time.Second), done: make(chan Result, 1)}
	c.guard.Stdout, c.guard.SysProcAttr = write, &syscall.SysProcAttr{Setpgid: true}
	if err := c.guard.Start(); err != nil {
		t.Fatal(err)
	}
	write.Close()
	c.SetDeadline(clk.Boot().Add(time.Hour))
	_ = c.guard.Wait()
	if c.wait(); !(<-c.Done()).Stopped {
		t.Error("the result does not say that the deadline ended the command")
	}
}

func TestALockOnItsUnitsFolderHoldsUpNoCommand(t *testing.T) {
	unit, err := unitCgroup()
	if err != nil || CheckCgroup() != nil {
		t.Skip("this user can make no cgroup")
	}
	for _, name := range []string{".", "cgroup.procs"} { // any user can open these
		f, err := os.Open(filepath.Join(unit, name))
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if err := syscall.Flock(int(f.Fd()), syscall.LOCK_SH); err != nil {
			t.Fatal(err)
		}
	}
	if err := CheckCgroup(); err != nil {
		t.Error(err)
	}
}
