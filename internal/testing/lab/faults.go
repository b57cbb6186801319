package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// stopLimit is how long a process that was asked to stop may keep its next start waiting.
const stopLimit = 30 * time.Second

// apply starts a fault on the process.
func (p *process) apply(o *occurrence) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.life.Load()
	if p.retired || l == nil {
		return errors.New("it was not part of the run at the time")
	}
	if o.Do != scenario.ClockStep || o.until != never {
		p.faults = append(p.faults, o)
	}
	switch o.Do {
	case scenario.Stop:
		p.signal(syscall.SIGTERM)
	case scenario.ClockStep:
		p.clock.Step(o.By.Duration, o.Clock == "both")
	case scenario.Kill, scenario.Wipe, scenario.Rollback, scenario.Corrupt:
		then := clock.System{}.Boot().Add(-o.Age.Duration)
		p.kill()
		if err := p.damage(o, then); err != nil {
			return err
		}
	}
	p.settle()
	return nil
}

// undo ends a fault, and starts the process again if no other fault keeps it down.
func (p *process) undo(o *occurrence) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.retired || !slices.Contains(p.faults, o) {
		return nil
	}
	l := p.life.Load()
	switch o.Do {
	case scenario.ClockStep:
		p.clock.Step(-o.By.Duration, o.Clock == "both")
	case scenario.PowerLoss:
		p.kill()
		err = p.damage(o, 0)
	case scenario.Stop:
		p.awaitStop(l)
	}
	p.faults = slices.DeleteFunc(p.faults, func(other *occurrence) bool { return other == o })
	p.settle()
	switch {
	case o.Do.Ends():
		err = errors.Join(err, p.revive())
	case o.Do == scenario.FailSync:
		go p.reviveAfterFailedSync(l)
	}
	return err
}

// revive starts the process again, unless it runs or a fault keeps it down.
func (p *process) revive() error {
	if pid, _ := p.state(); pid != 0 || slices.ContainsFunc(p.faults, func(o *occurrence) bool { return o.Do.Ends() }) {
		return nil
	}
	defer p.settle()
	return p.start()
}

// reviveAfterFailedSync sets no limit on the wait: a server that is starved or paused exits late.
func (p *process) reviveAfterFailedSync(l *life) {
	<-l.judged
	p.mu.Lock()
	defer p.mu.Unlock()
	if !l.endedOfSync || p.retired || p.life.Load() != l {
		return
	}
	if err := p.revive(); err != nil {
		p.host.crash(err.Error())
	}
}

// awaitStop kills a process that another fault keeps from stopping, as a supervisor would.
func (p *process) awaitStop(l *life) {
	if l.paused.Load() {
		p.kill()
	}
	select {
	case <-l.judged:
		// Before a process has set up its handler, the signal itself ends it.
		if exit, ok := errors.AsType[interface {
			error
			Exited() bool
		}](l.Err()); ok && exit.Exited() {
			p.host.crash(fmt.Sprintf("%s did not stop cleanly: %v", p.name, exit))
		}
	case <-time.After(stopLimit):
		p.host.crash(fmt.Sprintf("%s did not stop within %v", p.name, stopLimit))
		p.kill()
	}
}

// settle makes the process's clock, network, disk and scheduling what the faults in force say, so
// that faults may overlap in any way.
//
// A process that has lost power is kept stopped, and is killed only when it is to come back. Its
// peers thus meet silence and then a reset, as they would, and not the kernel's polite close.
func (p *process) settle() {
	paused, frozen, rate := false, false, p.drift
	for _, o := range p.faults {
		switch o.Do {
		case scenario.Pause, scenario.PowerLoss:
			paused, frozen = true, frozen || o.FreezeClock
		case scenario.ClockDrift:
			rate = o.Rate
		case scenario.ClockFreeze:
			frozen = true
		case scenario.FailSync:
			p.life.Load().syncsFailed.Store(true)
		}
	}
	if paused {
		p.pause(true)
	}
	if p.clock != nil { // the readers have none
		if now := p.clock.Setting(); now.Frozen != frozen || now.Rate != rate {
			if p.clock.SetRate(rate); frozen {
				p.clock.Freeze()
			} else {
				p.clock.Thaw()
			}
		}
	}
	if p.injector != nil {
		p.settleInjector()
	}
	if !paused {
		p.pause(false)
	}
}

// settleInjector adds the faults in force to what the scenario has for the whole run.
func (p *process) settleInjector() {
	var (
		network         fault.Network
		udp             scenario.UDP
		syncDelay       = p.host.scenario.Cluster.SyncDelay.Duration
		full, failSyncs bool
	)
	if p.role == machineRole {
		udp = p.host.scenario.Fleet.UDP
	}
	for _, o := range p.faults {
		switch o.Do {
		case scenario.Partition:
			if o.From == "zones" {
				p.cutBetweenZones(&network, o)
				continue
			}
			sides := map[string]fault.Side{"": fault.Anyone, "all": fault.Anyone, "servers": fault.Servers, "clients": fault.Clients}[o.From]
			if network.CutOut |= sides; !o.OneWay {
				network.CutIn |= sides
			}
		case scenario.SlowNet:
			network.Delay += o.Delay.Duration
		case scenario.BadUDP:
			udp = udp.And(o.UDP)
		case scenario.SlowDisk:
			syncDelay += o.Delay.Duration
		case scenario.DiskFull:
			full = true
		case scenario.FailSync:
			failSyncs = true
		}
	}
	if udp.Blocked {
		udp.Loss = 1
	}
	p.injector.SetNetwork(network)
	p.injector.SetUDP(fault.UDP{Loss: udp.Loss, Reorder: udp.Reorder, MTU: udp.MTU, RebindEvery: udp.RebindEvery.Duration})
	p.injector.SetSyncDelay(syncDelay)
	p.injector.SetFull(full)
	p.injector.SetFailSyncs(failSyncs)
}

func (p *process) pause(on bool) {
	if l := p.life.Load(); l.paused.Swap(on) != on {
		_ = l.Signal(map[bool]os.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[on]) // fails only if it has ended
	}
}

// damage does to a dead node's disk and memory what the fault calls for. A rollback goes back to then.
func (p *process) damage(o *occurrence, then clock.Instant) (err error) {
	if !p.role.hasDisk() {
		return nil
	}
	var changes int
	h := p.host
	undo, random := h.undo(p.name), draw(h.scenario, "damage", o.number, p.name)
	switch o.Do {
	case scenario.PowerLoss:
		changes, err = fault.LosePower(p.dir, undo, random)
		h.say("%s lost %d unsynced changes", p.name, changes)
	case scenario.Rollback:
		changes, err = fault.RollBack(p.dir, undo, then)
		h.say("%s forgot its last %d changes", p.name, changes)
	case scenario.Wipe:
		err = errors.Join(os.RemoveAll(p.dir), os.RemoveAll(undo), os.Mkdir(p.dir, 0o700))
	case scenario.Corrupt:
		files := storedFiles[p.role]
		for _, i := range random.Perm(len(files)) {
			if kind := files[i]; o.File == "" || o.File == kind.name {
				for _, path := range newestFirst(filepath.Join(p.dir, kind.pattern)) {
					if offset, err := fault.Corrupt(path, kind.live, random); !errors.Is(err, fault.ErrBlank) {
						h.say("%s has bytes flipped in its %s %s, at offset %d", p.name, kind.name, filepath.Base(path), offset)
						return err
					}
				}
			}
		}
		return errors.New("it has stored no such file yet")
	}
	if o.Do == scenario.PowerLoss || o.Reboot {
		err = errors.Join(err, os.RemoveAll(h.witness(p.name)))
	}
	return err
}

// storedFiles says where a node keeps each kind of file, and how much of the newest is sure to be
// in use. A segment of the log may be a recycled one, whose end is dead.
var storedFiles = map[role][]struct {
	name, pattern string
	live          int64
}{
	serverRole: {
		{"log", "log/*.seg", 64 << 10},
		{"snapshot", "snapshot/*.snap", math.MaxInt64},
		{"run", "*/*.run", math.MaxInt64},
	},
	storageRole: {
		{"log", "sets/*/" + bundlelog.Dir + "/*", 64 << 10},
		{"run", "sets/*/*/*.run", math.MaxInt64},
	},
}

func newestFirst(pattern string) []string {
	paths, _ := filepath.Glob(pattern) // the patterns are well-formed
	infos := map[string]fs.FileInfo{}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		infos[path] = info
		return err != nil
	})
	slices.SortFunc(paths, func(a, b string) int { return infos[b].ModTime().Compare(infos[a].ModTime()) })
	return paths
}
