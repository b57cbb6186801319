package lab

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// usage is what one host's processes used in one second of the timed part.
type usage struct {
	Second int
	// ServerCPU is by id, in seconds like the other four.
	ServerCPU                                    map[uint64]float64 `json:",omitempty"`
	StorageCPU, GatewayCPU, FleetCPU, ReadersCPU float64
	// HostCPU is all the time of the cores that driftlab was given, and StolenCPU the part that the hypervisor kept.
	HostCPU, StolenCPU float64
	// Packets counts those of IP that the host's network namespace received.
	Packets, CrossZoneBytes uint64
	// Written is how many bytes reached the disk that has the nodes' data.
	Written uint64
	// ReadBack counts the events that the lab read back, once for each server.
	ReadBack uint64
	// RSS and PeakRSS, which is since its start, are those of the largest node, in bytes.
	RSS, PeakRSS uint64
	OpenFiles    int   // of the process that has most; counted only now and then
	DiskBytes    int64 // of all the nodes' data; counted as seldom
	// Backlogs has each server and storage node, by name.
	Backlogs map[string]backlog `json:",omitempty"`
}

// meter writes a usage for each second. Without /proc they are all zero. A process that is killed
// takes the CPU time of its last part of a second with it.
func (h *host) meter(ctx context.Context) {
	processes, spent := h.own(allRoles...), map[int]float64{} // by pid
	seconds, started := int(h.scenario.Duration.Seconds()), false
	runs := runWatch{}
	var before usage // its counts are since the host started
	for second := -1; second < seconds; second++ {
		due := h.start().Add(time.Duration(second+1) * time.Second)
		if due.Before(h.began) {
			continue
		}
		if !sleepUntil(ctx, due) && time.Now().Before(due) {
			return
		}
		u := usage{Second: second, ServerCPU: map[uint64]float64{}, Backlogs: map[string]backlog{}}
		count := second%30 == 0 || second == seconds-1
		for _, p := range processes {
			pid, _ := p.state()
			u.measure(p, pid, spent, count)
			if p.role.hasDisk() {
				u.Backlogs[p.name] = runs.look(p.dir)
			}
		}
		if len(h.own(serverRole, storageRole)) > 0 {
			u.Written = gained(&before.Written, deviceWritten(h.data()))
		}
		all, stolen := coreTimes(h.cores.all)
		u.HostCPU, u.StolenCPU = gained(&before.HostCPU, all), gained(&before.StolenCPU, stolen)
		u.Packets, u.CrossZoneBytes = gained(&before.Packets, packetsReceived()), gained(&before.CrossZoneBytes, h.crossZoneBytes())
		if h.trail != nil {
			u.ReadBack = gained(&before.ReadBack, h.trail.Read.Load())
		}
		if count {
			u.DiskBytes = folderBytes(h.data())
		}
		if started {
			h.journal.add(entry{Usage: &u})
		}
		started = true
	}
}

// gained moves a count on, and returns by how much.
func gained[T uint64 | float64](count *T, now T) T {
	more := max(now, *count) - *count
	*count += more
	return more
}

// coreTimes returns the seconds that some cores have spent in all, and waiting for the hypervisor.
func coreTimes(cores []int) (all, stolen float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fs.Stat()
	for _, core := range cores {
		c := stat.CPU[int64(core)]
		all, stolen = all+c.User+c.Nice+c.System+c.Idle+c.Iowait+c.IRQ+c.SoftIRQ+c.Steal, stolen+c.Steal
	}
	return all, stolen
}

func packetsReceived() uint64 {
	if self, err := procfs.Self(); err == nil {
		if snmp, _ := self.Snmp(); snmp.InReceives != nil {
			return uint64(*snmp.InReceives)
		}
	}
	return 0
}

func (u *usage) measure(p *process, pid int, spent map[int]float64, countFiles bool) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	stat, err := proc.Stat()
	if err != nil {
		return
	}
	cpu := stat.CPUTime() - spent[pid]
	spent[pid] = stat.CPUTime()
	if countFiles {
		files, _ := proc.FileDescriptorsLen()
		u.OpenFiles = max(u.OpenFiles, files)
	}
	switch p.role {
	case serverRole:
		u.ServerCPU[p.id()] = cpu
	case storageRole:
		u.StorageCPU += cpu
	case gatewayRole:
		u.GatewayCPU += cpu
	case readersRole:
		u.ReadersCPU += cpu
		return
	default:
		u.FleetCPU += cpu
		return
	}
	status, _ := proc.NewStatus()
	u.RSS, u.PeakRSS = max(u.RSS, status.VmRSS), max(u.PeakRSS, status.VmHWM)
}

// deviceWritten returns how many bytes anyone has written to the device that a folder is on, or 0 if it has none.
// A process's own count is no use: with large pages in the cache, it takes a whole one for each small write.
func deviceWritten(dir string) uint64 {
	const sectorsWritten, sectorBytes = 6, 512
	var st unix.Stat_t
	if unix.Stat(dir, &st) != nil {
		return 0
	}
	device := uint64(st.Dev) //nolint:unconvert // its type differs between systems
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	fields := strings.Fields(string(text))
	if len(fields) <= sectorsWritten {
		return 0
	}
	sectors, _ := strconv.ParseUint(fields[sectorsWritten], 10, 64)
	return sectors * sectorBytes
}

// filesystem names the type of the file system that a folder is on.
func filesystem(dir string) string {
	kind, longest := "unknown", -1
	dir, _ = filepath.EvalSymlinks(dir)
	mounts, _ := procfs.GetMounts()
	for _, m := range mounts {
		if point := strings.TrimSuffix(m.MountPoint, "/") + "/"; strings.HasPrefix(dir+"/", point) && len(point) >= longest {
			kind, longest = m.FSType, len(point)
		}
	}
	return kind
}

// syncTime returns the median time to overwrite and sync 4 KiB, as the log does, or 0 if that fails.
func syncTime(dir string) time.Duration {
	const name, block, rounds = "sync-probe", 4 << 10, 101
	f, err := disk.Dir(dir).Create(name)
	if err != nil {
		return 0
	}
	defer os.Remove(filepath.Join(dir, name))
	defer f.Close()
	data := make([]byte, block*rounds)
	write := func(p []byte, offset int) bool {
		_, err := f.WriteAt(p, int64(offset))
		return err == nil && f.Sync() == nil
	}
	var times []time.Duration
	for ok, giveUp := write(data, 0), time.Now().Add(time.Second); ok && len(times) < rounds && time.Now().Before(giveUp); {
		began := time.Now()
		ok = write(data[:block], len(times)*block)
		times = append(times, time.Since(began))
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// diskTempDir is the usual folder for temporary files, unless that is in memory and there is another.
func diskTempDir() string {
	const other = "/var/tmp"
	if _, err := os.Stat(other); err == nil && filesystem(os.TempDir()) == "tmpfs" {
		return other
	}
	return os.TempDir()
}

// memoryDir returns a folder in memory that belongs to a run's folder, so that records and witnesses
// do not compete with the servers for the disk. Where there is little such room, it is on the disk.
func memoryDir(dir string) string {
	const shared, enough = "/dev/shm", 2 << 30
	if free, err := disk.Dir(shared).Free(); err == nil && free >= enough {
		return filepath.Join(shared, fmt.Sprintf("driftlab-%016x", hash(dir)))
	}
	return filepath.Join(dir, "memory")
}
