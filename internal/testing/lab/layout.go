package lab

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/fault"
	"github.com/driftproof/driftproof/internal/testing/lab/fleet"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// maxConnections leaves a machine room for its other files within 20,000.
const maxConnections = 19_000

// maxHostMachines leaves room within Go's limit of 10,000 threads, since one waits for each child.
const maxHostMachines = 9000

// layOutHere founds a cluster on loopback, and makes every process this host's.
func (h *host) layOutHere(ctx context.Context, secure bool) error {
	s := h.scenario
	cluster, err := h.found(ctx, local.Config{
		Dir: h.data(), Servers: s.Cluster.Servers, Gateways: s.Gateways(), StorageSets: s.Cluster.StorageSets, SetSize: s.Cluster.SetSize, Secure: secure,
	})
	if err != nil {
		return err
	}
	h.access = access{CAFile: cluster.CAFile, Key: cluster.Key}
	// A server is told of itself and those before it, and a gateway of all.
	for i := range s.Cluster.Servers + spareServers(s) {
		if i >= s.Cluster.Servers {
			if _, err := cluster.AddServer(); err != nil {
				return err
			}
		}
		n := cluster.Servers[i]
		n.WitnessDir = h.witness(n.Name)
		p := h.add(serverRole, i, h.name)
		p.door, p.peer, p.dir, p.args = n.Door, n.Peer, n.Dir, n.Command()[1:]
		if h.Program != "" && p.member {
			if err := h.foundWithProgram(p, p.dir); err != nil {
				return err
			}
		}
	}
	for range spares(s, scenario.ReplaceStorage) {
		if _, err := cluster.AddStorage(); err != nil {
			return err
		}
	}
	for i, n := range cluster.Storage {
		p := h.add(storageRole, i, h.name)
		p.door, p.peer, p.dir, p.args = n.Door, n.Peer, n.Dir, n.Command()[1:]
	}
	h.useArchive()
	for i, n := range cluster.Gateways {
		p := h.add(gatewayRole, i, h.name)
		p.door, p.args = n.Door, n.Command()[1:]
	}
	return h.addFleet([]string{h.name})
}

// spareServers counts the servers that the scenario's faults add.
func spareServers(s *scenario.Scenario) int {
	return spares(s, scenario.AddServer, scenario.ReplaceServer)
}

// spares counts the starts of some faults, each of which takes a new node.
func spares(s *scenario.Scenario, actions ...scenario.Action) (n int) {
	for _, f := range s.Faults {
		if slices.Contains(actions, f.Do) {
			n += len(f.Starts(s.Duration.Duration))
		}
	}
	return n
}

func (h *host) witness(name string) string { return filepath.Join(h.memory, name+".witness") }

func (h *host) add(r role, index int, hostName string) *process {
	p := &process{name: r.name(index), role: r, index: index, member: r == serverRole && index < h.scenario.Cluster.Servers}
	p.zone = zoneOf(h.scenario.Cluster, r, index)
	if c := h.scenario.Cluster; r == storageRole && index < c.StorageNodes() {
		p.member, p.set = true, 1+index/c.NodesPerSet()
	}
	if hostName == h.name {
		p.host = h
	}
	h.processes = append(h.processes, p)
	return p
}

// addFleet deals the machines to hosts in turn. The readers go to the last, unless they have hosts of their own.
func (h *host) addFleet(hosts []string, readers ...string) error {
	machines := h.scenario.Fleet.Machines
	if each := h.scenario.Connections() / machines; each > maxConnections {
		return fmt.Errorf("each machine would open %d connections, and at most %d fit: raise fleet.machines", each, maxConnections)
	}
	if each := (machines + len(hosts) - 1) / len(hosts); each > maxHostMachines {
		return fmt.Errorf("each host would run %d machines, and at most %d fit: use more hosts", each, maxHostMachines)
	}
	for i := range machines {
		h.add(machineRole, i, hosts[i%len(hosts)])
	}
	if len(readers) == 0 {
		readers = hosts[len(hosts)-1:]
	}
	for i, host := range readers {
		h.add(readersRole, i, host)
	}
	return nil
}

// prepare gives a process its clock and, if the scenario needs one for it, its injector.
func (h *host) prepare(p *process) (err error) {
	machines := len(h.own(machineRole))
	p.child = child{
		Role: p.role, Index: p.index, HostMachines: machines, ReaderProcesses: len(h.with(readersRole)),
		Scenario: h.scenarioFile(), Records: h.fleetRecords(), Doors: h.doors(), Access: h.access, Source: p.source(), Founded: h.founded,
	}
	if h.Profiles != "" {
		p.child.Profile = filepath.Join(h.Profiles, p.name)
	}
	if h.scenario.Cluster.Zones > 0 {
		p.env = append(p.env, zoneEnv+"="+zoneName(p.zone))
	} else if h.shared != nil && h.shared.Zone != "" {
		p.env = append(p.env, zoneEnv+"="+h.shared.Zone)
	}
	if err := h.prepareInjector(p); err != nil {
		return err
	}
	if p.role == readersRole {
		if len(h.own(allRoles...)) > 1 {
			p.env = append(p.env, fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), readerThreads)))
		}
		return nil
	}
	if p.role == machineRole {
		p.env = append(p.env, fmt.Sprint("GOMAXPROCS=", machineThreads(machines, h.scenario.Fleet.ShareConnection)))
	}
	if p.role == serverRole && machines > 0 && fleet.HasManyConnections(h.scenario.Fleet) && len(h.with(gatewayRole)) > 0 {
		p.env = append(p.env, fmt.Sprint("GOMAXPROCS=", min(runtime.GOMAXPROCS(0), serverThreads)))
	}

	path := filepath.Join(h.memory, p.name+".clock")
	if p.clock, err = clock.CreateControl(path); err != nil {
		return err
	}
	h.closers, p.env = append(h.closers, p.clock), append(p.env, clock.EnvVar+"="+path)
	var offset time.Duration
	offset, p.drift = drawClock(h.scenario, p.name)
	p.clock.SetOffset(offset)
	p.clock.SetRate(p.drift)
	return nil
}

func (h *host) prepareInjector(p *process) (err error) {
	options, needed := h.injectorFor(p)
	if !needed {
		return nil
	}
	path := filepath.Join(h.memory, p.name+".faults")
	if p.injector, err = fault.CreateControl(path, options); err != nil {
		return err
	}
	h.closers, p.env = append(h.closers, p.injector), append(p.env, fault.Env+"="+path)
	p.settleInjector()
	return nil
}

// These keep a garbage collector, which takes every idle thread, from filling a host that others need. A server
// behind gateways gets the cores that the manual gives it.
const readerThreads, serverThreads = 4, 8

// machineThreads is the most that a machine may use. It keeps many machines on one host from spending its cores on waking threads. A
// machine with one connection has work for only one.
func machineThreads(machines int, shareConnection bool) int {
	cores := runtime.GOMAXPROCS(0)
	if machines > cores || (shareConnection && 2*machines > cores) {
		return 1
	}
	return max(2, cores/machines)
}

// injectorFor asks for no more than the scenario needs, since an undo log copies all that is overwritten.
func (h *host) injectorFor(p *process) (o fault.Options, needed bool) {
	s := h.scenario
	o.Zone, o.RecordDelay = h.zoneFor(p), s.Cluster.SyncDelay.Duration
	needed = o.Zone != nil || p.role.hasDisk() && s.Cluster.SyncDelay.Duration > 0 || p.role == machineRole && s.Fleet.UDP != scenario.UDP{}
	for _, f := range s.Faults {
		if !slices.Contains(rolesOf(f.Target.Kind), p.role) {
			continue
		}
		switch f.Do {
		case scenario.Partition, scenario.SlowNet, scenario.SlowDisk, scenario.DiskFull, scenario.BadUDP:
			needed = true
		case scenario.PowerLoss, scenario.Rollback, scenario.FailSync:
			if p.role.hasDisk() {
				needed, o.Undo, o.Keep = true, h.undo(p.name), max(o.Keep, f.Age.Duration)
			}
		}
	}
	return o, needed
}

func drawClock(s *scenario.Scenario, name string) (offset time.Duration, drift float64) {
	random := draw(s, "clock", name)
	return time.Duration((2*random.Float64() - 1) * float64(s.Fleet.ClockOffset.Duration)), (2*random.Float64() - 1) * s.Fleet.ClockDrift
}

// draw returns random numbers that depend only on the seed and the purpose, so that hosts agree on them.
func draw(s *scenario.Scenario, purpose ...any) *rand.Rand {
	return rand.New(rand.NewPCG(s.Seed, hash(purpose...)))
}

func hash(values ...any) uint64 {
	h := fnv.New64a()
	fmt.Fprintln(h, values...)
	return h.Sum64()
}

// digest tells whether hosts ran the same load with the same faults. [expect] may be changed afterward.
func digest(s *scenario.Scenario) string {
	run := *s
	run.Expect = nil
	text, _ := run.Marshal() // newHost reports a failure
	return fmt.Sprintf("%016x", hash(string(text)))
}
