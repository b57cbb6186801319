package main

import (
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

type machine struct {
	CPU   string `json:"cpu"`
	Cores int    `json:"cores"`
	// SyncMs is the median time to add 4 KiB to a file and fdatasync it.
	SyncMs float64 `json:"sync_ms"`
}

func describeMachine(dir string) (machine, error) {
	m := machine{CPU: runtime.GOARCH, Cores: runtime.NumCPU()}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := proc.CPUInfo(); err == nil && len(cpus) > 0 && cpus[0].ModelName != "" {
			m.CPU = cpus[0].ModelName
		}
	}
	file, err := os.CreateTemp(dir, "sync")
	if err != nil {
		return m, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	var syncs record.Histogram
	block := make([]byte, 4096)
	for end := now() + 200*time.Millisecond; now() < end; {
		began := now()
		if _, err := file.Write(block); err != nil {
			return m, err
		}
		if err := unix.Fdatasync(int(file.Fd())); err != nil {
			return m, err
		}
		syncs.Add(now() - began)
	}
	m.SyncMs = millis(syncs.Quantile(0.5))
	return m, nil
}

// family returns what is known of those of the processes that are running, and of their children.
func family(pids []int) (members []procfs.ProcStat) {
	all, _ := procfs.AllProcs()
	for _, proc := range all {
		if stat, err := proc.Stat(); err == nil && (slices.Contains(pids, stat.PID) || slices.Contains(pids, stat.PPID)) {
			members = append(members, stat)
		}
	}
	return members
}

// cpuSeconds includes the processes' children, since PostgreSQL does its work in those.
func cpuSeconds(pids []int) (sum float64) {
	const ticksPerSecond = 100
	for _, stat := range family(pids) {
		sum += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
	}
	return sum
}

func ownCPUSeconds() float64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// stolenSeconds returns how long the machine's cores have waited for the hypervisor, or 0 if it cannot tell.
func stolenSeconds() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := proc.Stat()
	return stat.CPUTotal.Steal
}
