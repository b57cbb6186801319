package fleet

import (
	"errors"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// MakeRoom prepares a machine's process for a host on which hundreds share the cores. It lowers its
// priority, or the servers would get no more time than any one machine. It gives up preempting others when it
// wakes, or each ack would interrupt the door that sends it. And it lets the kernel run
// its timers late, since the Go runtime otherwise polls every 20 µs whenever the process is awake.
//
// All are settings of a thread, which the runtime's own threads can only inherit. So on a crowded
// host, the first call executes the program again. Call it before anything else.
func MakeRoom(hostMachines, hostCores int) error {
	const slack, niceness = 3 * time.Millisecond, 5
	if paceOf(hostMachines, hostCores) < 2*slack {
		return nil
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if timerSlack() >= slack {
		return nil
	}
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0)
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceness) // it fails only if the priority is lower already
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
	if timerSlack() < slack { // this kernel does not have it, or ignores it
		return nil
	}
	program, err := os.Executable()
	// The order to die with the parent belongs to the first thread, which may not be this one.
	if err := errors.Join(err, unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0)); err != nil {
		return err
	}
	return unix.Exec(program, os.Args, os.Environ())
}

func timerSlack() time.Duration {
	ns, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // 0 on an error
	return time.Duration(ns)
}
