package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/check"
	"github.com/driftproof/driftproof/internal/testing/lab/report"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// driftBound is the one that the lab's clusters are founded with, the default.
const driftBound = 0.1

// MergeOptions say what to make a report from.
type MergeOptions struct {
	// Records has a folder for each host.
	Records []string
	// Outside lists the faults that something other than the hosts caused.
	Outside []Outside
	// ReadBacks are files from the function ReadBack. The servers that they leave out are read from now.
	ReadBacks []string
	// TLS is what the hosts were given, if servers are to be read from now.
	TLS Credentials
	// Skew is how far apart the hosts' wall clocks may be.
	Skew time.Duration
}

// Merge checks the records of a run across hosts, and reports on it.
func Merge(ctx context.Context, s *scenario.Scenario, o MergeOptions) (*report.Report, error) {
	a, err := o.TLS.access()
	if err != nil {
		return nil, err
	}
	run, err := readRun(s, o.Records)
	if err != nil {
		return nil, err
	}
	a.Cluster = clusterOf(run.epoch)
	r, err := merge(ctx, s, o, a, nil)
	if err != nil && r != nil && len(r.Violations) > 0 {
		return nil, fmt.Errorf("%w; these were found before that: %s", err, strings.Join(r.Violations, "; "))
	} else if err != nil {
		return nil, err
	}
	return r, nil
}

// ReadBack reads every event from the servers at some doors, once the hosts have ended their fleets,
// and writes what Merge needs to know of them. On a server's own host, that spares the network.
// The run's start, which may be zero with TLS or on loopback, says which cluster is meant.
func ReadBack(ctx context.Context, s *scenario.Scenario, doors []string, slice check.Slice, c Credentials, start time.Time, w io.Writer) error {
	if slice.Of > 0 && !s.Cluster.DrainServers {
		return errors.New("--slice needs cluster.drain_servers: otherwise each server has a copy of its own to read")
	}
	a, err := c.access()
	if err != nil {
		return err
	}
	in := check.Input{Scenario: s, Servers: doors, Slice: slice, Key: a.Key, Cluster: clusterOf(start)}
	if in.TLS, err = a.tls(); err != nil {
		return err
	}
	return check.ReadBack(ctx, in, w)
}

// merge returns a report without figures, beside the error, if it was the check that could not be made.
func merge(ctx context.Context, s *scenario.Scenario, o MergeOptions, a access, trail *check.Trail) (*report.Report, error) {
	run, err := readRun(s, o.Records)
	if err != nil {
		return nil, err
	}
	for _, outside := range o.Outside {
		if err := run.addOutside(outside); err != nil {
			return nil, err
		}
	}
	in := check.Input{
		Scenario: s, Dirs: fleetRecordsIn(o.Records), Epoch: run.epoch, End: run.ended, Faults: run.faultsToCheck(), Skew: o.Skew,
		Servers: run.doors, Key: a.Key, Cluster: a.Cluster, ReadBacks: append(readBacksIn(o.Records), o.ReadBacks...), Trail: trail,
	}
	if in.TLS, err = a.tls(); err != nil {
		return nil, err
	}
	r := &report.Report{Name: s.Name, Seed: s.Seed, Violations: append([]string{}, run.crashes...)}
	run.fillSetup(r)
	run.fillCopies(r)
	if err := check.Run(ctx, in, r); err != nil {
		run.fillFaults(r)
		return r, err
	}
	run.fillLeaders(r)
	run.fillUsage(r)
	run.fillNodes(r)
	run.fillRebuild(r)
	phases := []report.Phase{{OfferedPerS: s.Traffic.Rate}}
	for _, p := range s.Phases {
		phases = append(phases, report.Phase{StartS: int(p.At.Seconds()), OfferedPerS: s.Traffic.Rate * p.Scale})
	}
	r.FillPhases(phases)
	run.fillFaults(r)
	r.FillLasting()
	run.fillUpkeep(r)
	if i := slices.IndexFunc(s.Readers, func(r scenario.Reader) bool { return r.At.Duration > 0 && r.Kind != scenario.Prefix }); i >= 0 {
		r.FillCatchUp(int(s.Readers[i].At.Seconds()))
	}
	for _, field := range slices.Sorted(maps.Keys(s.Expect)) {
		r.Expect(field, s.Expect[field].Min, s.Expect[field].Max)
	}
	return r, nil
}

// run is what all hosts' journals say.
type run struct {
	scenario     *scenario.Scenario
	epoch, ended time.Time
	hosts        map[string]*beginning
	doors        []string
	sealed       ending
	usages       []*usage
	reigns       []*reign // in order, each term once
	blows        []*blow
	checkups     []*checkup
	rebuilds     []*rebuild
	crashes      []string
	compared     *comparison
}

func readRun(s *scenario.Scenario, records []string) (*run, error) {
	r := &run{scenario: s, hosts: map[string]*beginning{}}
	for _, dir := range records {
		entries, err := readJournal(dir)
		if err == nil {
			err = r.addHost(entries)
		}
		if err != nil {
			return nil, fmt.Errorf("reading %s: %w", dir, err)
		}
	}
	if r.ended.IsZero() {
		return nil, fmt.Errorf("none of the %d hosts has come to the end of the run", len(records))
	}
	slices.SortFunc(r.reigns, func(a, b *reign) int { return cmp.Or(cmp.Compare(a.Term, b.Term), a.At.Compare(b.At)) })
	r.reigns = slices.CompactFunc(r.reigns, func(a, b *reign) bool { return a.Term == b.Term })
	return r, nil
}

func (r *run) addHost(entries []entry) error {
	host := entries[0].Began
	switch {
	case r.hosts[host.Host] != nil:
		return fmt.Errorf("another record is also from the host %q", host.Host)
	case host.Scenario != digest(r.scenario):
		return fmt.Errorf("the host %q ran another scenario: give the same file and the same --set", host.Host)
	}
	r.hosts[host.Host] = host
	blows := map[int]*blow{}
	var ended bool
	// down notes that the host was not there after its entry i, which says when it was last seen.
	down := func(i int, until time.Time) {
		if !ended {
			r.blows = append(r.blows, &blow{Number: -1, Fault: scenario.Fault{Do: scenario.PowerLoss}, Hit: host.Processes, Start: entries[i].At, End: until})
		}
		for _, b := range blows {
			if b.End.IsZero() {
				b.End = until
			}
		}
	}
	for i, e := range entries {
		switch {
		case e.Began != nil && i > 0:
			down(i-1, e.At)
		case !e.Epoch.IsZero():
			if !r.epoch.IsZero() && !r.epoch.Equal(e.Epoch) {
				return fmt.Errorf("it holds a run that started at %v, and not at %v: give each run a fresh --record", e.Epoch, r.epoch)
			}
			r.epoch = e.Epoch
		case e.Usage != nil:
			r.usages = append(r.usages, e.Usage)
		case e.Reign != nil:
			r.reigns = append(r.reigns, e.Reign)
		case e.Blow != nil:
			blows[e.Blow.Number] = e.Blow
		case e.Checkup != nil:
			r.checkups = append(r.checkups, e.Checkup)
		case e.Rebuild != nil:
			r.rebuilds = append(r.rebuilds, e.Rebuild)
		case e.Compared != nil:
			r.compared = e.Compared
		case e.Crash != "":
			r.crashes = append(r.crashes, e.Crash)
		case e.Ended != nil && !ended:
			ended, r.doors = true, append(r.doors, e.Ended.Doors...)
			if e.Ended.At.After(r.ended) {
				r.ended = e.Ended.At
			}
			if e.Ended.SealedEvents > r.sealed.SealedEvents {
				r.sealed = *e.Ended
			}
		}
	}
	down(len(entries)-1, time.Time{})
	r.blows = slices.AppendSeq(r.blows, maps.Values(blows))
	return nil
}

// seconds returns a time as seconds of the timed part.
func (r *run) seconds(t time.Time) float64 {
	return (t.Sub(r.epoch) - r.scenario.Warmup.Duration).Seconds()
}

// faultsToCheck says which workers were hit, and when a clock was outside the bound.
func (r *run) faultsToCheck() (faults []check.Fault) {
	blows := slices.Clone(r.blows)
	for _, host := range r.hosts {
		for _, name := range host.Processes {
			_, rate := drawClock(r.scenario, name)
			blows = append(blows, &blow{Fault: scenario.Fault{Do: scenario.ClockDrift, Rate: rate}, Hit: []string{name}})
		}
	}
	for _, b := range blows {
		f := b.Fault
		badClock := f.FreezeClock || f.Clock == "both" || f.Do == scenario.ClockFreeze || math.Abs(f.Rate) > driftBound
		hits := badClock || f.Do.Ends() || f.Do == scenario.Pause || f.Do == scenario.Partition && f.From != "clients"
		var machines []int
		var servers bool
		for _, name := range b.Hit {
			var i int
			if _, err := fmt.Sscanf(name, string(machineRole)+"-%d", &i); err == nil {
				machines = append(machines, i)
			} else if _, err := fmt.Sscanf(name, string(serverRole)+"-%d", &i); err == nil {
				servers = true
			}
		}
		if hits && machines != nil {
			faults = append(faults, check.Fault{Start: b.Start, End: b.End, Machines: machines, Ends: f.Do.Ends(), BadClock: badClock})
		}
		if hits && servers || b.Shards != nil {
			faults = append(faults, check.Fault{Start: b.Start, End: b.End, BadClock: badClock, Shards: b.Shards})
		}
	}
	slices.SortFunc(faults, func(a, b check.Fault) int { return a.Start.Compare(b.Start) })
	return faults
}

// fillSetup gives the slowest disk's sync time, and tmpfs if any server ran on it.
func (r *run) fillSetup(out *report.Report) {
	setup := &out.Setup
	setup.Connections, setup.Hosts, setup.StorageNodes = r.scenario.Connections(), len(r.hosts), r.scenario.Cluster.StorageNodes()
	for _, name := range slices.Sorted(maps.Keys(r.hosts)) {
		host := r.hosts[name]
		setup.Cores, setup.Gateways = setup.Cores+host.Cores, host.Gateways
		setup.SyncMsP50 = max(setup.SyncMsP50, host.Sync.Seconds()*1000)
		if setup.Filesystem == "" || host.Filesystem == report.Tmpfs {
			setup.Filesystem = host.Filesystem
		}
	}
	if r.sealed.SealedEvents > 0 {
		out.Server.DiskBytesPerEvent = float64(r.sealed.SealedBytes) / float64(r.sealed.SealedEvents)
	}
}

// fillLeaders counts each new term with a leader from the warm-up on, even if it is the same server.
func (r *run) fillLeaders(out *report.Report) {
	for i, reign := range r.reigns {
		if i > 0 && reign.At.After(r.epoch) {
			out.Elections++
		}
		for second := max(0, int(r.seconds(reign.At))); second < len(out.Timeline); second++ {
			out.Timeline[second].Leader = reign.Leader
		}
	}
}

// fillFaults joins the hosts' shares of each occurrence. Those numbered -1 are not the scenario's.
func (r *run) fillFaults(out *report.Report) {
	slices.SortFunc(r.blows, func(a, b *blow) int { return a.Start.Compare(b.Start) })
	out.Faults = []report.Fault{}
	places := map[int]int{}
	for _, b := range r.blows {
		place, seen := places[b.Number]
		if !seen || b.Number < 0 {
			place, places[b.Number] = len(out.Faults), len(out.Faults)
			out.Faults = append(out.Faults, report.Fault{Do: string(b.Fault.Do), Target: b.Fault.Target.String(), StartS: r.seconds(b.Start)})
		}
		f := &out.Faults[place]
		if b.Number < 0 {
			f.Target = "from outside"
		}
		f.Hit, f.Problem = append(f.Hit, b.Hit...), cmp.Or(f.Problem, b.Problem)
		f.EndS = max(f.EndS, f.StartS, r.seconds(cmp.Or(b.End, r.ended)))
	}
	for i := range out.Timeline {
		second := &out.Timeline[i]
		second.Faults = []string{}
		for _, f := range out.Faults {
			// A fault is undone a moment after it is due to be, which should not mark another second.
			if f.StartS < float64(i+1) && max(f.StartS, f.EndS-0.05) >= float64(i) {
				second.Faults = append(second.Faults, f.Name())
			}
		}
	}
}
