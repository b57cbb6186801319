package main

import (
	"os"
	"runtime"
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

type usage struct {
	cpuSeconds    float64
	residentBytes int
}

// usageOf sums over those of the processes that are running.
func usageOf(pids ...int) (sum usage) {
	for _, pid := range pids {
		if proc, err := procfs.NewProc(pid); err == nil {
			if stat, err := proc.Stat(); err == nil {
				sum.cpuSeconds += stat.CPUTime()
				sum.residentBytes += stat.ResidentMemory()
			}
		}
	}
	return sum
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
