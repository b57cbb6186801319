//go:build linux

package main

import (
	"bytes"
	"log"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// The cluster is healthy when a fault on servers begins, and none spoils more than a minority of the disks.
// So every confirmed append survives on some server, as docs/guarantees.md assumes.

// diskFault prepares while the server runs. What it returns spoils the disk once the server is dead.
type diskFault func(t *track, p *process) (spoil func())

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (t *track) emptyDisk(p *process) func() {
	return func() {
		t.note("empty the disk of %s", p.name)
		must(os.RemoveAll(t.path("data", p.name)))
		must(os.MkdirAll(t.path("data", p.name), 0o700))
	}
}

func (t *track) oldDisk(p *process) func() {
	data, image := t.path("data", p.name), t.path("data", p.name+".image")
	p.signal(syscall.SIGSTOP)
	// The copy fails if a call that was under way removes a file.
	for try := 0; command(nil, "cp", "-a", "--sparse=always", data, image).Run() != nil; try++ {
		must(os.RemoveAll(image))
		if try == 5 {
			log.Fatalf("cannot copy %s", data)
		}
	}
	p.signal(syscall.SIGCONT)
	return func() {
		t.note("roll back the disk of %s", p.name)
		must(os.RemoveAll(data))
		must(os.Rename(image, data))
	}
}

// damageDisk flips a bit in, zeroes a page of, cuts short or removes a file of the log, snapshots or runs.
func (t *track) damageDisk(p *process) func() {
	folder := []string{"log", "log", "snapshot", "runs"}[t.rng.IntN(4)]
	which, where, how := t.rng.Float64(), t.rng.Float64(), t.rng.IntN(4)
	return func() {
		files, _ := filepath.Glob(t.path("data", p.name, folder, "*"))
		if len(files) == 0 {
			files, _ = filepath.Glob(t.path("data", p.name, "log", "*"))
		}
		file := files[int(which*float64(len(files)))]
		data, err := os.ReadFile(file)
		must(err)
		at := int(where * float64(len(bytes.TrimRight(data, "\x00"))))
		switch {
		case how == 0 || len(data) == 0:
			t.note("remove %s", file)
			must(os.Remove(file))
			return
		case how == 1:
			t.note("flip a bit of %s at %d", file, at)
			data[at] ^= 4
		case how == 2:
			t.note("zero 4096 bytes of %s at %d", file, at)
			clear(data[at:min(at+4096, len(data))])
		default:
			t.note("cut %s from %d to %d bytes", file, len(data), at)
			data = data[:at]
		}
		must(os.WriteFile(file, data, 0o600))
	}
}

func (t *track) anyDiskFault() diskFault {
	return []diskFault{(*track).emptyDisk, (*track).oldDisk, (*track).oldDisk, (*track).damageDisk}[t.rng.IntN(4)]
}

// reboot removes a dead server's witness, as a restart of its machine does.
func (t *track) reboot(p *process) {
	t.note("reboot %s", p.name)
	must(os.RemoveAll(filepath.Join(t.witnesses, p.name)))
}

// prepare readies a disk fault for each victim. Half of them will also be rebooted.
func (t *track) prepare(victims []*process, f diskFault) (spoil func()) {
	var steps []func()
	for _, p := range victims {
		steps = append(steps, f(t, p))
		if t.rng.IntN(2) == 0 {
			steps = append(steps, func() { t.reboot(p) })
		}
	}
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

// awaitRepair waits until all servers agree again. Damage to a run is found only when it is read, and must
// not pile up on a majority.
func (t *track) awaitRepair() {
	if t.awaitHealth() == nil {
		err := retry(func() error {
			_, err := t.driftproof("verify", "--no-discovery")
			return err
		})
		t.rec.probe("repair", err == nil, "%v", err)
	}
}

func (t *track) swapDisks(victims []*process, f diskFault) {
	spoil := t.prepare(victims, f)
	time.Sleep(between(t.rng, 200, 1200))
	stop(syscall.SIGKILL, victims...)
	spoil()
	start(victims...)
	t.awaitRepair()
}

// blackout kills and reboots all servers at once. Half of the time the victims' disks suffer too.
func (t *track) blackout(victims []*process) {
	spoil := t.prepare(victims[:len(victims)*t.rng.IntN(2)], t.anyDiskFault())
	time.Sleep(300 * time.Millisecond)
	stop(syscall.SIGKILL, t.servers...)
	spoil()
	for _, p := range t.pick(t.servers, len(t.servers)) {
		t.reboot(p)
		time.Sleep(between(t.rng, 0, 600))
		p.start()
	}
	t.awaitRepair()
}

// amnesia is the case that promise 7 exists for. A bare majority confirms appends and dies. The victims among
// it come back without them, and meet the servers that never had them. If those elect a leader, the appends are lost.
func (t *track) amnesia(victims []*process) {
	behind := t.pick(without(t.servers, victims), len(t.servers)/2)
	majority := without(t.servers, behind)
	spoil := t.prepare(victims, t.anyDiskFault())
	t.note("leave %v behind", names(behind...))
	heal := t.net.cut(names(majority...), names(behind...))
	time.Sleep(1500 * time.Millisecond)
	stop(syscall.SIGKILL, majority...)
	for _, p := range slices.Concat(behind, majority) {
		t.net.reset(p.name) // or the bytes that were held back would still arrive
	}
	heal()
	spoil()
	start(victims...)
	time.Sleep(2 * time.Second)
	start(without(majority, victims)...)
	t.awaitRepair()
}
