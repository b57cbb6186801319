package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
)

const (
	// A sample costs about 10 ms of CPU at full size. The period is no multiple of a timer in the product.
	sampleEvery = 233 * time.Millisecond
	ticksPerS   = 100
)

// sample has totals since the run began.
type sample struct {
	at    record.Time
	roles map[string]usage
	cpu   procfs.CPUStat
	disk  diskUsage
}

// usage adds up the threads of all processes that have one role. Times are in seconds.
type usage struct {
	processes            int
	user, kernel, queued float64
	// blocked counts the threads that a sample found in an uninterruptible sleep, mostly on the disk.
	blocked float64
}

type diskUsage struct{ requests, bytes, busyS float64 }

// watch samples this program's children until ctx ends.
func watch(ctx context.Context, dir string) (samples []sample) {
	roles := map[int]string{}
	for tick := time.Tick(sampleEvery); ctx.Err() == nil; <-tick {
		s := sample{at: record.Now(), roles: map[string]usage{}, disk: readDisk(dir)}
		for _, p := range children() {
			if roles[p.PID] == "" {
				roles[p.PID] = roleOf(p)
			}
			u := s.roles[roles[p.PID]]
			u.add(p)
			s.roles[roles[p.PID]] = u
		}
		if fs, err := procfs.NewDefaultFS(); err == nil {
			stat, _ := fs.Stat()
			s.cpu = stat.CPUTotal
		}
		samples = append(samples, s)
	}
	return samples
}

func children() (found []procfs.Proc) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.PPID == os.Getpid() {
			found = append(found, p)
		}
	}
	return found
}

// roleOf reads what the lab told a child to be.
func roleOf(p procfs.Proc) string {
	var child struct{ Role string }
	variables, _ := p.Environ()
	for _, v := range variables {
		if spec, ok := strings.CutPrefix(v, "DRIFTLAB_CHILD="); ok && json.Unmarshal([]byte(spec), &child) == nil {
			break
		}
	}
	return child.Role
}

// add leaves out a process or thread that ends meanwhile.
func (u *usage) add(p procfs.Proc) {
	stat, err := p.Stat()
	if err != nil {
		return
	}
	u.processes++
	u.user, u.kernel = u.user+float64(stat.UTime)/ticksPerS, u.kernel+float64(stat.STime)/ticksPerS
	threads, _ := procfs.AllThreads(p.PID)
	for _, t := range threads {
		if sched, err := t.Schedstat(); err == nil {
			u.queued += float64(sched.WaitingNanoseconds) / 1e9
		}
		if stat, err := t.Stat(); err == nil && stat.State == "D" {
			u.blocked++
		}
	}
}

// readDisk returns zeros for a folder that is on no device.
func readDisk(dir string) (d diskUsage) {
	var st unix.Stat_t
	if unix.Stat(dir, &st) != nil {
		return d
	}
	device := uint64(st.Dev) //nolint:unconvert // it is narrower on some systems
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	var skip, sectors, busyMs float64
	_, _ = fmt.Sscan(string(text), &skip, &skip, &skip, &skip, &d.requests, &skip, &sectors, &skip, &skip, &busyMs)
	d.bytes, d.busyS = sectors*512, busyMs/1000
	return d
}
