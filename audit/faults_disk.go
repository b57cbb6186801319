//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// The cluster is healthy when a fault on servers begins, and none spoils more than a minority of the disks.
// So every confirmed append survives on some server, as docs/reference/guarantees.md assumes.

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

// damageDisk flips a bit in, zeroes a page of, cuts short or removes a file of the log, snapshots, bundles or runs.
func (t *track) damageDisk(p *process) func() {
	folders := []string{"log", "snapshot", "bundles", "runs", "sets/*/bundles", "sets/*/runs"}
	order, which, where, how := t.rng.Perm(len(folders)), t.rng.Float64(), t.rng.Float64(), t.rng.IntN(4)
	return func() {
		var files []string
		for _, i := range order {
			if files, _ = filepath.Glob(t.path("data", p.name, folders[i], "*")); len(files) > 0 {
				break
			}
		}
		if len(files) == 0 {
			return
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

// awaitRepair waits until all nodes agree again. Damage to a run is found only when it is read, and must
// not pile up on a majority.
func (c *cluster) awaitRepair() {
	err := retry(func() error {
		_, err := c.driftproof("verify", "--no-discovery")
		return err
	})
	c.rec.probe("repair", err == nil, "%v", err)
}

func (t *track) swapDisks(victims []*process, f diskFault) {
	spoil := t.prepare(victims, f)
	time.Sleep(between(t.rng, 200, 1200))
	stop(syscall.SIGKILL, victims...)
	spoil()
	start(victims...)
	t.spoiled.Store(true)
}

// blackout kills and reboots all servers, or all nodes of a set, at once. Half of the time the victims' disks suffer too.
func (t *track) blackout(victims []*process) {
	spoil := t.prepare(victims[:len(victims)*t.rng.IntN(2)], t.anyDiskFault())
	time.Sleep(300 * time.Millisecond)
	stop(syscall.SIGKILL, t.peers()...)
	spoil()
	for _, p := range t.pick(t.peers(), len(t.peers())) {
		t.reboot(p)
		time.Sleep(between(t.rng, 0, 600))
		p.start()
	}
	t.spoiled.Store(true)
}

// rollingWipe empties every disk in turn, each the moment that the status says healthy, as the runbook allows.
// If it says so too early, the last copy of something goes.
func (t *track) rollingWipe([]*process) {
	for _, p := range t.pick(t.peers(), len(t.peers())) {
		p.stop(syscall.SIGKILL)
		t.emptyDisk(p)()
		p.start()
		if !t.saysHealthy() {
			break
		}
	}
	t.spoiled.Store(true)
}

// saysHealthy returns as soon as `status --wait` has passed.
func (c *cluster) saysHealthy() bool {
	err := retry(func() error {
		_, err := c.status("--wait", "--timeout=20s")
		return err
	})
	c.rec.probe("recovery", err == nil, "%v", err)
	return err == nil
}

// amnesia is the case that promise 7 exists for. A bare majority confirms appends and dies. The victims among
// it come back without them, and meet the servers that never had them. If those elect a leader, the appends are lost.
func (t *track) amnesia(victims []*process) {
	behind := t.pick(without(t.peers(), victims), len(t.peers())/2)
	majority := without(t.peers(), behind)
	spoil := t.prepare(victims, t.anyDiskFault())
	t.note("leave %v behind", names(behind...))
	senders := majority
	if t.set != nil {
		senders = without(t.nodes(), behind) // a set gets its events from the doors
	}
	heal := t.net.cut(names(senders...), names(behind...))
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
	t.spoiled.Store(true)
}

// longestLease is that of the workers that no fault strikes.
const longestLease = 10 * time.Second

// vouch reboots all servers, and keeps the victims away. The others must wait for an operator's word, and then go on.
// That word is true, so no event may be lost. Every lease must end, though.
func (t *track) vouch(victims []*process) {
	stop(syscall.SIGKILL, t.servers...)
	for _, p := range t.servers {
		t.reboot(p)
	}
	rest := without(t.servers, victims)
	start(rest...)
	time.Sleep(1500 * time.Millisecond)
	s, _ := t.status("--timeout=2s")
	t.rec.probe("vouch", s.Leader == 0, "server %d leads with no vouch, though %v were not heard after the reboot", s.Leader, names(victims...))
	began, stated := now(), []string{"--longest-lease", longestLease.String(), "--no-discovery"}
	options := stated
	if takesDefaults(t.seed) {
		options = []string{"--no-discovery"}
	}
	err := retry(func() (refusals error) {
		for _, p := range rest {
			_, err := t.driftproof(append([]string{"member", "vouch", fmt.Sprint(p.id), "--accept-risk", "--above", "1", "--keep-keys", "all", "--retention", "keep"}, options...)...)
			refusals = errors.Join(refusals, err) // one that has become sure needs none
		}
		if s, err := t.status("--timeout=2s"); s.Leader == 0 {
			return errors.Join(errors.New("no server leads"), err, refusals)
		}
		return nil
	})
	t.rec.probe("vouch", err == nil, "the cluster stays down: %v", err)
	if err == nil {
		t.rec.add(entry{Kind: kindVouch, Began: began, Lease: longestLease})
	}
	if err == nil && takesDefaults(t.seed) {
		t.reopen(stated)
	}
	t.linger()
	start(victims...)
	t.spoiled.Store(true)
}

// reopen requires a wait of an hour, since a server that is away may know of any lease, and then shortens it.
func (t *track) reopen(args []string) {
	err := retry(func() error {
		if out, err := t.driftproof("status", "--json", "--no-discovery", "--timeout=2s"); !hourLongWait.MatchString(fmt.Sprint(out, err)) {
			return errors.Join(errors.New("the status names no wait of an hour"), err)
		}
		return nil
	})
	err = errors.Join(err, retry(func() error {
		_, err := t.driftproof(append([]string{"reopen"}, args...)...)
		if err != nil && strings.Contains(err.Error(), "not waiting for leases") { // an earlier try has taken effect
			return nil
		}
		return err
	}))
	t.rec.probe("vouch", err == nil, "with no longest lease: %v", err)
}

var hourLongWait = regexp.MustCompile(`opens no session for another 1h`)
