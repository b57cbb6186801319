package stormsim

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// Config describes a run.
type Config struct {
	Seed     uint64
	Gateways int
	// The servers share Cores. So do the gateways, unless GatewayCores gives them their own.
	Cores, GatewayCores int
	// Scale is how many workers each simulated one stands for, so that a run takes less time. The nodes pay for them all, and the
	// steps and the report count them all. The product's bounds in bytes are not scaled. The default is 1.
	Scale int
	// Slowdown multiplies all CPU times. The default is 1.
	Slowdown float64
	// Costs are DefaultCosts by default.
	Costs Costs
	// Lease is 10 s by default.
	Lease time.Duration
	// Version is the cluster's, or 0 for the newest.
	Version uint8
	// Cold says that the first step's workers start with it. Otherwise they have settled before, while the nodes had cores to spare.
	Cold bool
	// WithoutUDP is the share of the workers whose datagrams are blocked.
	WithoutUDP float64
	// ServersWithoutUDP blocks all datagrams to the servers' doors.
	ServersWithoutUDP bool
	// Large is the share of the appends that no path can carry.
	Large float64
	// Skew makes traffic uneven. At 1, the busiest hundredth of the shards has a tenth of the events.
	Skew float64
	// EventSize, unless it is 0, makes each append one event of so many random bytes.
	EventSize int
	// Pool, unless it is 0, is the number of shards that are dealt to the workers. Otherwise each has one of its own.
	Pool     int
	ThinLink ThinLink
	// Uplink, unless it is 0, is how many bytes of bundles a gateway can send in a second. The workers then keep to the gateways.
	Uplink int

	Steps  []Step
	Faults []Fault
	// StopIf, unless it is nil, is asked after each second whether the run has shown enough.
	StopIf func(*Report) bool
}

// A Step is a stretch of a run.
type Step struct {
	Seconds int
	// The fleet grows to Workers over the first JoinOver of the step. It never shrinks.
	Workers  int
	JoinOver time.Duration
	// Rate is in events a second, once all have joined.
	Rate int
}

// A Fault strikes at the start of a second.
type Fault struct {
	Second int
	Kind   FaultKind
	// For is the length of a pause.
	For time.Duration
}

// FaultKind says what a Fault does.
type FaultKind string

// The kinds of Fault. Nothing that is killed comes back.
const (
	KillGateway  FaultKind = "kill-gateway"
	PauseGateway FaultKind = "pause-gateway"
	KillLeader   FaultKind = "kill-leader"
	PauseLeader  FaultKind = "pause-leader"
	// These strike ten workers, and have others wait for their shards. A pause should outlast the lease.
	KillWorkers  FaultKind = "kill-workers"
	PauseWorkers FaultKind = "pause-workers"
)

const (
	// Before the first step the nodes have spareCores. They get electionTime for themselves, a warm fleet
	// starts over the time between two renewals, and it gets settleTime.
	spareCores               = 16
	electionTime, settleTime = 2 * time.Second, time.Second
	longestWarmUp            = time.Minute
)

type world struct {
	loop
	fleet
	checker
	config Config
	costs  Costs
	rand   *rand.Rand

	machines                  [2]*machine // the servers', and the gateways' if they have their own
	servers                   []*server
	thin                      *thinLink
	doorAt                    map[string]*door
	serverAddrs, gatewayAddrs []string

	began  time.Duration // the first step
	report *Report
	second *Span
	story  strings.Builder
	logger *slog.Logger
}

func (w *world) add(c Counter, n int) {
	if c < Elections {
		n *= w.config.Scale
	}
	w.second.Counts[c] += n
}

// scaled returns how many simulated workers, or packets of theirs, stand for so many real ones.
func (w *world) scaled(n int) int { return max(n/w.config.Scale, 1) }

// Run fails only if the run cannot begin. A broken promise ends it, and is in the report.
func Run(config Config) (*Report, error) {
	config.fill()
	if err := config.check(); err != nil {
		return nil, err
	}
	w := &world{config: config, costs: config.Costs.scaled(config.Scale), rand: rand.New(rand.NewPCG(config.Seed, 0)),
		doorAt: map[string]*door{}, report: &Report{}, second: &Span{}}
	w.logger = slog.New(slog.NewTextHandler(&w.story, &slog.HandlerOptions{Level: slog.LevelWarn, ReplaceAttr: w.stamp}))
	if err := w.build(); err != nil {
		return nil, err
	}
	if err := w.warmUp(); err != nil {
		return nil, err
	}
	w.play()
	w.noteUnfinished()
	w.report.Violations, w.report.Story, w.report.Digest = w.violations, w.story.String(), w.digest
	return w.report, nil
}

func (c *Config) fill() {
	c.Lease, c.Scale, c.Slowdown, c.Costs = cmp.Or(c.Lease, 10*time.Second), cmp.Or(c.Scale, 1), cmp.Or(c.Slowdown, 1), cmp.Or(c.Costs, DefaultCosts())
}

func (c *Config) check() error {
	switch {
	case c.Cores < 1 || c.GatewayCores < 0 || c.Gateways < 0 || c.Slowdown <= 0 || c.Scale < 1:
		return errors.New("the nodes need at least one core and a positive scale and slowdown, and no count can be negative")
	case c.Lease < wire.MinLease || c.Lease > wire.MaxLease:
		return fmt.Errorf("a lease lasts from %v to %v", wire.MinLease, wire.MaxLease)
	case c.Skew < 0 || c.WithoutUDP < 0 || c.WithoutUDP > 1:
		return errors.New("the skew cannot be negative, and the share without UDP is from 0 to 1")
	case c.EventSize < 0 || 0 < c.EventSize && c.EventSize < 8 || c.Pool < 0 || c.Uplink < 0 || c.ThinLink.Packets < 0 || c.ThinLink.Bytes < 0:
		return errors.New("an event has at least 8 bytes, and no pool or link has a negative size")
	case len(c.Steps) == 0 || c.Steps[0].Workers < 2*victims*c.Scale || slices.ContainsFunc(c.Steps, func(s Step) bool { return s.Seconds < 1 || s.Rate < 0 }):
		return fmt.Errorf("a run needs steps of at least a second, with no negative rate, and at least %d workers", 2*victims*c.Scale)
	}
	for _, f := range c.Faults {
		if f.Second < 0 || f.For < 0 {
			return fmt.Errorf("%s has a negative time", f.Kind)
		}
		switch f.Kind {
		case KillLeader, PauseLeader, KillWorkers, PauseWorkers:
		case KillGateway, PauseGateway:
			if c.Gateways == 0 {
				return fmt.Errorf("%s needs a gateway", f.Kind)
			}
		default:
			return fmt.Errorf("there is no fault %q", f.Kind)
		}
	}
	return nil
}

func (w *world) stamp(_ []string, a slog.Attr) slog.Attr {
	switch a.Key {
	case slog.TimeKey:
		return slog.Duration("at", (w.now - w.began).Round(time.Millisecond))
	case slog.LevelKey:
		return slog.Attr{}
	}
	return a
}

func (w *world) build() error {
	w.machines[0] = &machine{world: w, cores: spareCores, slowdown: 1}
	if w.machines[1] = w.machines[0]; w.config.GatewayCores > 0 {
		w.machines[1] = &machine{world: w, cores: spareCores, slowdown: 1}
	}
	var members []*pb.Member
	for id := uint64(1); id <= 3; id++ {
		members = append(members, &pb.Member{Id: id, PeerAddr: fmt.Sprint("peer-", id)})
		w.serverAddrs = append(w.serverAddrs, fmt.Sprint("server-", id))
	}
	for _, m := range members {
		s, err := w.newServer(m.GetId(), members, w.machines[0])
		if err != nil {
			return err
		}
		w.servers = append(w.servers, s)
	}
	for i, s := range w.servers {
		s.start()
		w.newDoor(w.serverAddrs[i], s.process, s)
	}
	for i := range w.config.Gateways {
		w.gatewayAddrs = append(w.gatewayAddrs, fmt.Sprint("gateway-", i+1))
		w.newDoor(w.gatewayAddrs[i], w.machines[1].newProcess(GatewayCPU), nil)
	}
	w.thin = &thinLink{world: w}
	w.makeEvents()
	return nil
}

func (w *world) warmUp() error {
	w.runFor(electionTime)
	if w.makePool(); !w.config.Cold {
		w.grow(w.config.Steps[0].Workers, w.config.Lease/3, true)
		for w.up < w.shardCount() && w.now < longestWarmUp {
			w.runFor(100 * time.Millisecond)
		}
		w.runFor(settleTime)
	}
	if w.leader() == nil || w.up < w.shardCount() || len(w.violations) > 0 {
		return fmt.Errorf("the cluster did not settle, and %d of %d workers are up: %s\n%s", w.up, w.size, w.violations, &w.story)
	}
	w.machines[1].cores, w.machines[1].slowdown = w.config.GatewayCores, w.config.Slowdown
	w.machines[0].cores, w.machines[0].slowdown = w.config.Cores, w.config.Slowdown
	w.began, w.report.UpAfter = w.now, -1
	w.story.Reset()
	return nil
}

func (w *world) play() {
	w.offer()
	for _, step := range w.config.Steps {
		w.rate = step.Rate
		w.grow(step.Workers, step.JoinOver, false)
		for range step.Seconds {
			for _, f := range w.config.Faults {
				if f.Second == len(w.report.BySecond) {
					w.strike(f)
				}
			}
			w.second = &Span{Seconds: 1}
			w.report.BySecond = append(w.report.BySecond, w.second)
			if w.runFor(time.Second); len(w.violations) > 0 || w.config.StopIf != nil && w.config.StopIf(w.report) {
				return
			}
		}
	}
}

// leader returns the door of the live server that has led in the latest term, or nil.
func (w *world) leader() *door {
	var latest *door
	for i, s := range w.servers {
		if !s.dead && s.ledIn > 0 && (latest == nil || s.ledIn > latest.server.ledIn) {
			latest = w.doorAt[w.serverAddrs[i]]
		}
	}
	return latest
}

func (w *world) strike(f Fault) {
	w.logger.Warn(string(f.Kind))
	target := w.leader()
	if f.Kind == KillGateway || f.Kind == PauseGateway {
		i := slices.IndexFunc(w.gatewayAddrs, func(addr string) bool { return !w.doorAt[addr].dead && !w.doorAt[addr].paused })
		target = w.doorAt[w.gatewayAddrs[max(i, 0)]]
	}
	switch {
	case f.Kind == KillWorkers:
		w.strikeWorkers(client.kill)
	case f.Kind == PauseWorkers:
		w.strikeWorkers(func(c client) { c.pause(f.For) })
	case target == nil || target.dead:
	case f.Kind == KillGateway, f.Kind == KillLeader:
		target.kill()
	default:
		target.paused = true
		w.after(f.For, func() {
			target.paused = false
			target.wake()
		})
	}
}
