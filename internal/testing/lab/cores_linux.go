package lab

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ownCores returns the cores that this process may run on.
func ownCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // it fails only with over 1,024 cores, and then none can be chosen
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func setOf(cores []int) *unix.CPUSet {
	set := new(unix.CPUSet)
	for _, core := range cores {
		set.Set(core)
	}
	return set
}

// confine moves a running process to some cores. Linux moves one thread at a time, so it goes on until it finds no new one.
func confine(pid int, cores []int) error {
	for moved, more := map[int]bool{}, true; more; {
		more = false
		threads, _ := procfs.AllThreads(pid) // the process may have just ended
		for _, thread := range threads {
			if moved[thread.PID] {
				continue
			}
			moved[thread.PID], more = true, true
			if err := unix.SchedSetaffinity(thread.PID, setOf(cores)); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// execOn replaces this process with a program that has had only some cores from its start, so that it sizes itself by them.
func execOn(cores []int, program string, env []string) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.SchedSetaffinity(0, setOf(cores)); err != nil { // a container can lose cores during a run
		fmt.Fprintf(os.Stderr, "driftlab: cannot keep to cores %v: %v\n", cores, err)
	}
	// The order to die with the parent belongs to the first thread, which may not be this one.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	return unix.Exec(program, os.Args, env)
}
