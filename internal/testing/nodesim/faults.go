package nodesim

import (
	"errors"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// storm makes the faults. Each runs with world.mu held, and undoes itself later.
type storm struct {
	*world
	dice
}

var faults = map[string]func(storm){
	"kill":        func(s storm) { s.anyNode().crash(s.dice, false, func() {}) },
	"power cut":   func(s storm) { s.victim().crash(s.dice, true, func() {}) },
	"blackout":    storm.blackout,
	"set outage":  storm.setOutage,
	"stop":        storm.stopGently,
	"pause":       func(s storm) { s.pause(s.anyNode().host) },
	"partition":   storm.partition,
	"cut links":   storm.cutLinks,
	"packet loss": storm.losePackets,
	"lag":         storm.lag,
	"reset":       func(s storm) { s.reset(s.anyHost(), 0.5) },
	"detour":      storm.misdirect,

	"hung disk":   func(s storm) { n := s.victim(); s.until("hung in "+n.name, &n.data.hungUntil) },
	"slow replay": storm.slowReplay,
	"failed sync": func(s storm) { s.allowExit().data.FailNextSync() },
	"full disk":   storm.fillDisk,
	"wipe":        func(s storm) { s.harm("wiped", wipe) },
	"rollback":    func(s storm) { s.harm("rolled back", rollBack) },
	"damage":      func(s storm) { s.harm("damaged", s.damage) },
	"rot":         storm.rot,
	"archive": func(s storm) {
		s.until("upset in the archive", pick(s.dice, &s.archive.brokenUntil, &s.archive.hungUntil, &s.archive.slowUntil))
	},

	"worker crash": func(s storm) { pick(s.dice, s.workers...).crash(s.chance(0.5)) },
	"client pause": func(s storm) { s.pause(pick(s.dice, s.clients...)) },
	"client cut":   func(s storm) { s.isolate(pick(s.dice, s.clients...)) },
	"clock":        storm.upsetClock,
}

// faultsOfOneNode touch only their victims, and so can be kept to storage nodes.
var faultsOfOneNode = []string{"kill", "power cut", "blackout", "set outage", "stop", "pause", "hung disk", "slow replay", "failed sync", "full disk",
	"wipe", "rollback", "damage", "rot", "archive"}

// rage makes faults until world.stormy ends. They come at random, and often just after something that the operator did.
func (s storm) rage() {
	for len(s.setup.Faults) > 0 {
		timer := s.observer.AfterFunc(s.upTo(2*s.setup.FaultGap), s.jolt)
		select {
		case <-s.jolts:
		case <-s.stormy.Done():
			return
		}
		timer.Stop()
		s.locked(func() {
			if len(s.victims()) == 0 {
				return
			}
			if n := s.victim(); s.chance(0.3) && slices.Contains(s.setup.Faults, "rollback") {
				n.copyDisk()
			}
			if s.setup.FailsReads && s.chance(0.5) {
				s.failReads()
			}
			for more := s.stormy.Err() == nil; more; more = s.chance(0.3) {
				name := pick(s.dice, s.setup.Faults...)
				s.notef("FAULT %s", name)
				faults[name](s)
			}
		})
	}
}

func (w *world) jolt() {
	select {
	case w.jolts <- struct{}{}:
	default:
	}
}

// victims are the nodes with disks that faults may hit.
func (s storm) victims() []*node {
	return s.cluster.nodesThat(func(n *node) bool { return n.process != nil && (n.isStorage() || n.isServer() && !s.setup.Sheltered) })
}

func (s storm) victim() *node { return s.favourLeader(s.victims()) }

func (s storm) favourLeader(nodes []*node) *node {
	if i := slices.IndexFunc(nodes, func(n *node) bool { return n.id == s.cluster.status.Leader }); s.chance(0.3) && i >= 0 {
		return nodes[i]
	}
	return pick(s.dice, nodes...)
}

// someSet returns the servers, or the nodes of one set.
func (s storm) someSet() []*node {
	set := s.victim().set
	return slices.DeleteFunc(s.victims(), func(n *node) bool { return n.set != set })
}

func (s storm) anyNode() *node {
	if n := pick(s.dice, s.cluster.nodes...); n.id == 0 && !s.setup.Sheltered {
		return n
	}
	return s.victim()
}

func (s storm) anyHost() *host { return pick(s.dice, s.anyNode().host, pick(s.dice, s.clients...)) }

// hosts returns all that faults may hit.
func (s storm) hosts() []*host {
	hosts := slices.Clone(s.clients)
	for _, n := range s.cluster.nodes {
		hosts = append(hosts, n.host)
	}
	return hosts
}

// lasting calls undo after an outage.
func (s storm) lasting(undo func(), format string, args ...any) (end time.Duration) {
	return s.lastingFor(s.outage(), undo, format, args...)
}

func (s storm) lastingFor(d time.Duration, undo func(), format string, args ...any) (end time.Duration) {
	s.notef("  "+format+" for %v", append(args, d.Round(time.Millisecond))...)
	s.after(d, undo)
	s.calmAt = max(s.calmAt, s.now()+d)
	return s.now() + d
}

func (s storm) until(what string, t *time.Duration) {
	*t = max(*t, s.lasting(func() {}, "a disk is %s", what))
}

func (s storm) blackout() {
	power := s.chance(0.7)
	nodes := pick(s.dice, s.victims(), s.someSet())
	if s.strikesZone() {
		nodes = s.zoneOfVictims()
	}
	for _, n := range nodes {
		n.crash(s.dice, power, func() {})
	}
}

// setOutage takes a set's majority away.
func (s storm) setOutage() {
	nodes := s.shuffled(s.someSet())
	down := hostsOf(nodes[:len(nodes)/2+1])
	if s.chance(0.5) {
		s.isolate(down...)
	} else {
		s.pause(down...)
	}
}

func (s storm) stopGently() {
	n := s.anyNode()
	p, stop := n.process, n.stop
	if stop == nil {
		return
	}
	n.stop = nil
	s.notef("  %v is told to stop", n)
	stopped, ended := make(chan struct{}), n.ended
	s.spawn(n.name+" to stop", func() {
		go func() {
			_ = stop() // its disk may be failing
			close(stopped)
		}()
		select {
		case <-ended:
		case <-stopped:
			s.locked(func() {
				if !p.dead {
					n.kill(false)
				}
			})
		}
	})
}

func (s storm) pause(hosts ...*host) {
	var paused []*process
	for _, h := range hosts {
		h.process.pauses++
		paused = append(paused, h.process)
	}
	s.lasting(func() {
		for _, p := range paused {
			p.pauses--
			p.resumed.Broadcast()
		}
	}, "%v is paused", hosts)
}

func (s storm) cutFor(d time.Duration, links [][2]*host, format string, args ...any) {
	for _, link := range links {
		s.net.cuts[link]++
	}
	s.lastingFor(d, func() {
		for _, link := range links {
			s.net.cuts[link]--
		}
	}, format, args...)
}

// isolate cuts some hosts off from the rest, in one direction or both.
func (s storm) isolate(inside ...*host) {
	way := pick(s.dice, "in", "out", "both", "both", "both")
	s.isolateFor(s.outage(), way, inside...)
}

func (s storm) isolateFor(d time.Duration, way string, inside ...*host) {
	var links [][2]*host
	for _, a := range inside {
		for _, b := range s.hosts() {
			if !slices.Contains(inside, b) && way != "in" {
				links = append(links, [2]*host{a, b})
			}
			if !slices.Contains(inside, b) && way != "out" {
				links = append(links, [2]*host{b, a})
			}
		}
	}
	s.cutFor(d, links, "%v is cut off (%s)", inside, way)
}

func (s storm) partition() {
	if s.strikesZone() {
		s.cutZone()
		return
	}
	first := s.anyNode().host
	s.isolate(append(slices.DeleteFunc(s.hosts(), func(h *host) bool { return h == first || s.chance(0.75) }), first)...)
}

func (s storm) cutLinks() {
	var links [][2]*host
	for _, a := range s.cluster.nodes {
		for _, b := range s.cluster.nodes {
			if a != b && s.chance(0.3) {
				links = append(links, [2]*host{a.host, b.host})
			}
		}
	}
	s.cutFor(s.outage(), links, "%v are cut", links)
}

func (s storm) losePackets() {
	s.net.loss = pick(s.dice, 0.02, 0.2)
	s.lasting(func() { s.net.loss = 0 }, "%v of the packets are lost", s.net.loss)
}

func (s storm) lag() {
	h := s.anyHost()
	h.lag = pick(s.dice, 0.02, 0.3)
	s.lasting(func() { h.lag = 0 }, "what %v sends may be late", h)
}

func (s storm) reset(h *host, share float64) {
	s.notef("  connections of %v are reset", h)
	for _, c := range h.process.conns {
		if s.chance(share) {
			c.abort()
			s.after(s.upTo(time.Millisecond, time.Second), c.peer.abort)
		}
	}
}

// misdirect has a node's address lead to another node, of this cluster or of a strange one.
func (s storm) misdirect() {
	meant, reached := s.victim().host, pick(s.dice, s.victim(), s.victim(), s.stranger.nodes[0]).host
	way := detour{from: pick(s.dice, nil, s.anyNode().host), to: meant}
	if reached == s.stranger.nodes[0].host && len(s.cluster.servers()) == 1 && meant == s.cluster.servers()[0].host {
		way.from = s.anyNode().host // a client that met only the stranger for 5 s would rightly take its cluster for replaced
	}
	s.net.detours[way] = reached
	s.reset(meant, 1)
	s.lasting(func() { delete(s.net.detours, way) }, "the address of %v leads %v to %v", meant, way.from, reached)
}

func (s storm) slowReplay() {
	restart := s.chance(0.7)
	for _, n := range pick(s.dice, []*node{s.victim()}, s.someSet()) {
		if s.until("slow in "+n.name, &n.data.slowUntil); restart {
			n.crash(s.dice, false, func() {})
		}
	}
}

func (s storm) allowExit() *node {
	n := s.victim()
	s.notef("  in %v", n)
	n.mayExit = true
	return n
}

func (s storm) fillDisk() {
	d := s.allowExit().data
	if s.chance(0.4) {
		s.until("nearly full", &d.tightUntil)
		return
	}
	d.SetFull(true)
	s.lasting(func() { d.SetFull(false) }, "the disk is full")
}

// mayHarm reports whether the cluster can spare a node's disk now, and if so marks it.
func (s storm) mayHarm(n *node) bool {
	c := s.cluster
	size := s.setup.Servers
	if n.isStorage() {
		size = n.set.size
	} else if s.setup.Reshapes {
		size = min(size, s.setup.FewestServers)
	}
	others := slices.DeleteFunc(slices.Clone(c.harmed), func(o *node) bool { return o == n || o.set != n.set })
	if s.stormy.Err() != nil || n.vouching || 2*(len(others)+1) >= size {
		return false
	}
	if n.mayExit = true; !n.isHarmed() {
		c.harmed = append(c.harmed, n)
	}
	c.harms++
	return true
}

// harm changes a node's disk between two of its processes.
func (s storm) harm(how string, change func(*node)) {
	n := s.victim()
	n.crash(s.dice, s.chance(0.5), func() {
		if s.mayHarm(n) {
			s.notef("  the disk of %v is %s", n, how)
			change(n)
		}
	})
}

func wipe(n *node) { n.data = newDrive(n.dice) }

// copyDisk keeps what a power cut would leave now, for rollBack.
func (n *node) copyDisk() {
	old := n.data.Clone()
	old.Crash()
	n.oldCopies = append(n.oldCopies, &drive{Mem: old})
}

func rollBack(n *node) {
	if len(n.oldCopies) > 0 {
		n.data = &drive{Mem: pick(n.dice, n.oldCopies...).Clone()}
	}
}

// damage changes or removes a part of one file.
func (s storm) damage(n *node) {
	files := n.data.Files()
	if len(files) == 0 {
		return
	}
	name := pick(s.dice, files...)
	n.data.sound = false
	f, err := n.data.Open(name)
	if err != nil {
		return // the node has just removed it
	}
	size, _ := f.Size()
	offset, how := s.Int64N(size+1), pick(s.dice, "removed", "cut", "zeroed", "changed", "changed", "changed")
	s.notef("  %s of %v is %s at byte %d of %d", name, n, how, offset, size)
	switch how {
	case "removed":
		err = n.data.Remove(name)
	case "cut":
		err = f.Truncate(offset)
	case "zeroed":
		_, err = f.WriteAt(make([]byte, min(size-offset, 8*disk.SectorSize)), offset/disk.SectorSize*disk.SectorSize)
	default:
		err = n.data.Corrupt(name, offset, pick(s.dice, 1, 600, 5000))
	}
	if err = errors.Join(err, f.Close()); err != nil {
		s.notef("  but that failed: %v", err)
	}
}

// rot damages a disk under a running node, which may not notice before its next start.
func (s storm) rot() { s.harmRunning(s.damage) }

// failReads changes no byte. It still counts as harm, since a server that cannot read the end of its log gives that up.
func (s storm) failReads() {
	s.harmRunning(func(n *node) {
		n.data.failing = pick(s.dice, 0.01, 0.1, 0.5)
		if s.until("failing reads in "+n.name, &n.data.failingUntil); s.chance(0.5) {
			n.crash(s.dice, false, func() {})
		}
	})
}

func (s storm) harmRunning(harm func(*node)) {
	n := s.victim()
	if !s.mayHarm(n) {
		return
	}
	harm(n)
	s.cluster.rotting++
	s.lasting(func() {
		s.cluster.rotting--
		s.cluster.harms++
		n.kill(false)
	}, "%v runs on", n)
}

func (s storm) upsetClock() {
	h := s.anyHost()
	p, step := h.process, pick(s.dice, -1, time.Duration(1))*s.upTo(time.Second, time.Minute, 9000*time.Hour)
	switch {
	case s.chance(0.25):
		s.notef("  the wall clock of %v is off by %v", h, step)
		h.wallError = step
	case !s.setup.WildClocks:
		p.setClock(0, s.clockRate())
	case s.chance(0.4):
		s.notef("  the clock of %v steps by %v", h, step)
		p.setClock(step, p.rate)
	default:
		p.setClock(0, pick(s.dice, 0, 0.1, 0.5, 2, 5))
		s.lasting(func() { p.setClock(0, s.clockRate()) }, "the clock of %v runs at rate %v", h, p.rate)
	}
}
