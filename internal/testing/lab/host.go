package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/testing/lab/bucket"
	"github.com/driftproof/driftproof/internal/testing/lab/check"
	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

const (
	// DrainLimit is how long events get to finish after the timed part.
	DrainLimit    = 30 * time.Second
	pollEvery     = 50 * time.Millisecond
	progressEvery = 5 * time.Second
	// examineAhead keeps the first look at the nodes' vitals out of the timed part.
	examineAhead = 300 * time.Millisecond
)

// host runs the processes of one machine.
type host struct {
	Options
	scenario *scenario.Scenario
	name     string
	began    time.Time
	// founded is before the first start of any node. It is set only in a run on one machine.
	founded time.Time
	// indexCache is the size for the nodes of a made-up past, or 0.
	indexCache int64
	// memory is a folder in memory, for control files and witnesses.
	memory string
	// record holds the journal, and in fleetRecords what the fleet writes.
	record string
	access access
	cores  cores
	// archive is an address, or "" if there is none. bucket is what answers there, if that is the lab's mock.
	archive string
	bucket  *bucket.Bucket

	// processes lists those of every host, so that all hosts choose targets alike.
	processes []*process
	// epoch is the start of the warm-up. On one machine it is unset until every shard is held.
	epoch time.Time
	// shared is set if other hosts take part, and says how long the drain then lasts.
	shared *Part

	client  *driftproof.Client
	view    *observer
	trail   *check.Trail // nil unless the scenario deletes events and the host has servers
	journal *journal
	closers []io.Closer

	mu      sync.Mutex // also orders the lines of Progress
	crashes []string
}

func newHost(s *scenario.Scenario, o Options) (h *host, err error) {
	if o.Progress == nil {
		o.Progress = io.Discard
	}
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	h = &host{Options: o, scenario: s, began: time.Now(), cores: cores{all: ownCores()}}
	h.memory = memoryDir(o.Dir)
	h.record = filepath.Join(h.memory, "record")
	// What is left in memory is from before a power cut, or from a kill that stands for one.
	errs := []error{os.RemoveAll(h.memory), os.RemoveAll(h.undo(""))}
	for _, dir := range []string{h.memory, h.data(), h.logs(), o.Profiles} {
		if dir != "" {
			errs = append(errs, os.MkdirAll(dir, 0o700))
		}
	}
	text, err := s.Marshal()
	return h, errors.Join(append(errs, err, os.WriteFile(h.scenarioFile(), text, 0o600))...)
}

func (h *host) data() string            { return filepath.Join(h.Dir, "data") }
func (h *host) logs() string            { return filepath.Join(h.Dir, "logs") }
func (h *host) undo(name string) string { return filepath.Join(h.data(), "undo", name) }
func (h *host) fleetRecords() string    { return filepath.Join(h.record, rawDir) }
func (h *host) scenarioFile() string    { return filepath.Join(h.Dir, "scenario.toml") }

// start and end bound the timed part.
func (h *host) start() time.Time { return h.epoch.Add(h.scenario.Warmup.Duration) }
func (h *host) end() time.Time   { return h.start().Add(h.scenario.Duration.Duration) }

func (h *host) say(format string, args ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	fmt.Fprintf(h.Progress, "%7.1fs  %s\n", time.Since(h.began).Seconds(), fmt.Sprintf(format, args...))
}

// with returns the processes, on any host, that have one of the roles.
func (h *host) with(roles ...role) []*process {
	return slices.DeleteFunc(slices.Clone(h.processes), func(p *process) bool { return !slices.Contains(roles, p.role) })
}

// own returns those of them that run here.
func (h *host) own(roles ...role) []*process {
	return slices.DeleteFunc(h.with(roles...), func(p *process) bool { return !p.here() })
}

// run takes the host through the scenario. It ends the fleet and leaves the nodes up, healed, to be read from.
func (h *host) run(ctx context.Context) (err error) {
	if err := os.MkdirAll(h.fleetRecords(), 0o700); err != nil {
		return err
	}
	if h.journal, err = openJournal(h.record); err != nil {
		return err
	}
	h.closers = append(h.closers, h.journal)
	h.journal.add(entry{Began: h.describe()})

	var background sync.WaitGroup
	defer background.Wait()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	if err := h.startCluster(ctx); err != nil {
		return errors.Join(err, h.crashed())
	}
	if err := h.startFleet(ctx); err != nil {
		return errors.Join(err, h.crashed())
	}
	h.view = h.observe(watching, &background)
	if err := h.beginWarmup(ctx); err != nil {
		return errors.Join(err, h.crashed())
	}
	h.journal.add(entry{Epoch: h.epoch})
	watch := func(f func(context.Context)) { background.Go(func() { f(watching) }) }
	watch(h.showProgress)
	watch(func(ctx context.Context) {
		if sleepUntil(ctx, h.start().Add(-examineAhead)) {
			h.examine(ctx, false)
		}
	})
	if h.scenario.CheckAge() > 0 && len(h.own(serverRole)) > 0 {
		if err := h.startTrail(watching); err != nil {
			return err
		}
		defer h.trail.Stop()
	}
	watch(h.meter)

	faults := h.injectFaults(ctx, watch)
	h.drain(ctx)
	h.killAll(h.own(machineRole, readersRole))
	ended := time.Now()
	stopWatching()
	faults.lift(ctx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	h.journal.add(entry{Ended: h.conclude(ctx, ended)})
	if h.tendsSets() {
		h.journal.add(entry{Compared: h.compareCopies(ctx)})
	}
	return h.journal.err()
}

// fleet sums up this host's machines or readers. Only Confirmed counts those that have ended, and At is that of the stalest.
func (h *host) fleet(roles ...role) record.Status {
	awake := map[int]bool{}
	for _, p := range h.own(roles...) {
		if pid, paused := p.state(); pid != 0 && !paused {
			awake[pid] = true
		}
	}
	sum := record.Status{At: time.Now()}
	statuses, _ := record.Statuses(h.fleetRecords()) // the checker reports a record that cannot be read
	for _, s := range statuses {
		sum.Confirmed += s.Confirmed
		if awake[s.PID] {
			delete(awake, s.PID)
			sum.Held, sum.Busy = sum.Held+s.Held, sum.Busy+s.Busy
			if s.At.Before(sum.At) {
				sum.At = s.At
			}
		}
	}
	sum.Busy += int64(len(awake)) // those that are only just starting
	return sum
}

// drain waits for the events that are still under way, and takes the second look at the nodes' vitals.
// A host cannot see the events of the others, and must not leave them its shards, so across hosts all
// wait for the same time. They look first, since an idle node gives memory back.
func (h *host) drain(ctx context.Context) {
	if h.shared != nil {
		h.examine(ctx, true)
		sleepUntil(ctx, h.end().Add(h.shared.Drain))
		return
	}
	defer h.examine(ctx, true)
	if h.Profiles != "" {
		sleep(ctx, 2*time.Second) // for the machines to write them
	}
	for time.Since(h.end()) < DrainLimit && sleep(ctx, pollEvery) {
		if f := h.fleet(machineRole, readersRole); f.At.After(h.end()) && f.Busy == 0 && f.Held >= int64(h.scenario.Fleet.Shards) {
			return
		}
	}
}

func (h *host) showProgress(ctx context.Context) {
	sleepUntil(ctx, h.start())
	for last := h.fleet(machineRole); sleep(ctx, progressEvery); {
		now, line := h.fleet(machineRole), fmt.Sprintf("%v of %v", time.Since(h.start()).Round(time.Second), h.scenario.Duration)
		if time.Since(h.end()) > time.Second {
			line = "draining"
		}
		if len(h.own(machineRole)) > 0 {
			line += fmt.Sprintf(", %.0f events/s, %d under way, %d shards held", float64(now.Confirmed-last.Confirmed)/progressEvery.Seconds(), now.Busy, now.Held)
		}
		if leader := h.view.leader(); leader != 0 {
			line += fmt.Sprintf(", server-%d leads", leader)
		}
		h.say("%s", line)
		last = now
	}
}

func (h *host) describe() *beginning {
	b := &beginning{Host: h.name, Scenario: digest(h.scenario), Cores: runtime.NumCPU(), Gateways: len(h.with(gatewayRole))}
	for _, p := range h.own(serverRole, storageRole, gatewayRole, machineRole) {
		b.Processes = append(b.Processes, p.name)
	}
	if len(h.own(serverRole, storageRole)) > 0 {
		b.Filesystem, b.Sync = filesystem(h.data()), syncTime(h.data())
	}
	return b
}

// conclude notes how the run left this host's servers.
func (h *host) conclude(ctx context.Context, at time.Time) *ending {
	e := &ending{At: at}
	for _, p := range h.own(serverRole) {
		if pid, _ := p.state(); pid != 0 && p.member {
			e.Doors = append(e.Doors, p.door)
		}
	}
	if len(e.Doors) > 0 {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		status, _ := h.client.Admin().Status(ctx) // without it the figure stays 0
		e.SealedBytes, e.SealedEvents = sealedOnce(status)
	}
	return e
}

// crash notes that a process ended or panicked when it should not have.
func (h *host) crash(what string) {
	h.say("%s", what)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.crashes = append(h.crashes, what)
	h.journal.add(entry{Crash: what})
}

// allCrashes includes those that came after the journal was read.
func (h *host) allCrashes() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.crashes)
}

func (h *host) crashed() error {
	if crashes := h.allCrashes(); len(crashes) > 0 {
		return errors.New(crashes[0])
	}
	return nil
}

func (h *host) killAll(processes []*process) {
	var all sync.WaitGroup
	for _, p := range processes {
		if p.here() {
			all.Go(p.retire)
		}
	}
	all.Wait()
}

// close frees what the host holds, once its processes have ended.
func (h *host) close() error {
	var errs []error
	for _, c := range slices.Backward(h.closers) {
		errs = append(errs, c.Close())
	}
	return errors.Join(append(errs, os.RemoveAll(h.memory), os.RemoveAll(h.undo("")))...)
}

// sleep reports whether it lasted for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	return ctx.Err() == nil && clock.Sleep(ctx, clock.System{}, d) == nil
}

func sleepUntil(ctx context.Context, t time.Time) bool { return sleep(ctx, time.Until(t)) }
