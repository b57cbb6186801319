package sim

import (
	"time"

	"github.com/driftproof/driftproof/internal/pb"
)

// A fault does something bad now, and undoes it later or leaves that to heal.
type fault struct {
	name string
	do   func(*world)
}

var faults = []fault{
	{"kill", func(w *world) { s := w.victim(); s.crash(s.kill, s.restartLater) }},
	{"power loss", func(w *world) { s := w.victim(); s.crash(s.losePower, s.restartLater) }},
	{"blackout", (*world).blackout},
	{"stop", (*world).stopGently},
	{"pause", func(w *world) { w.victim().pause(w.outage()) }},
	{"partition", (*world).partition},
	{"broken links", (*world).breakLinks},
	{"bad network", (*world).spoilNetwork},
	{"closed connection", func(w *world) { s, from := pick(w, w.servers...), w.victim(); s.do(func() { s.disconnected(from) }) }},

	{"hung disk", func(w *world) { w.victim().hungUntil = w.now + w.outage() }},
	{"slow apply", func(w *world) { w.victim().slowUntil = w.now + w.outage() }},
	{"failed sync", func(w *world) { w.victim().disk.FailNextSync() }},
	{"full disk", (*world).fillDisk},
	{"wipe", func(w *world) { w.swapDisk((*server).wipe) }},
	{"rollback", func(w *world) { w.swapDisk((*server).rollBack) }},
	{"damage", func(w *world) { w.swapDisk((*server).damage) }},
	{"latent damage", (*world).damageRunning},

	{"transfer", (*world).transfer},
	{"replace", func(w *world) { w.admin.replace() }},
	{"revoke", func(w *world) { w.admin.revoke(w.anyShard()) }},
	{"grow pool", (*world).growPool},

	{"worker crash", (*world).crashWorker},
	{"worker pause", func(w *world) { pick(w, w.workers...).pause(2 * w.outage()) }},
	{"worker cut off", (*world).cutOffWorker},
	{"clock", (*world).upsetClock},
}

// victim favours the leader.
func (w *world) victim() *server {
	if s := w.leader(); s != nil && w.chance(0.4) {
		return s
	}
	return pick(w, w.servers...)
}

func (w *world) outage() time.Duration {
	return w.between(0, pick(w, 50*time.Millisecond, 500*time.Millisecond, 2*time.Second, 4*time.Second))
}

func (s *server) restartLater() {
	w := s.w
	w.after(w.outage(), func() {
		if s.up || w.healed || !w.chance(0.1) {
			s.start()
			return
		}
		s.doom = func() { // and it fails again while it recovers
			pick(w, s.kill, s.losePower)()
			s.restartLater()
		}
		s.disk.StopAfter(1 + w.rand.IntN(10))
		s.start()
	})
}

func (w *world) blackout() {
	power := w.chance(0.7)
	for _, s := range w.servers {
		if power {
			s.crash(s.losePower, s.restartLater)
		} else {
			s.crash(s.kill, s.restartLater)
		}
	}
}

func (w *world) stopGently() {
	s := w.victim()
	s.do(func() {
		s.core.Retire()
		s.advance()
		s.after(w.skewed(600*time.Millisecond), func() { s.crash(s.kill, s.restartLater) })
	})
}

// cutFor replaces the partition, if there is one.
func (w *world) cutFor(d time.Duration, cut func(from, to *process) bool) {
	w.net.cut = cut
	w.net.cuts++
	mine := w.net.cuts
	w.after(d, func() {
		if w.net.cuts == mine {
			w.net.cut = nil
		}
	})
}

func (w *world) partition() {
	inside, oneWay := map[*process]bool{&w.victim().process: true}, w.rand.IntN(6)
	for _, p := range w.processes() {
		inside[p] = inside[p] || w.chance(0.25)
	}
	w.cutFor(w.outage(), func(from, to *process) bool {
		return inside[from] != inside[to] && (oneWay > 1 || inside[from] == (oneWay == 0))
	})
}

func (w *world) breakLinks() {
	broken := map[[2]*process]bool{}
	for _, a := range w.servers {
		for _, b := range w.servers {
			broken[[2]*process{&a.process, &b.process}] = w.chance(0.3)
		}
	}
	w.cutFor(w.outage(), func(from, to *process) bool { return broken[[2]*process{from, to}] })
}

func (w *world) cutOffWorker() {
	k := pick(w, w.workers...)
	if w.now < k.deafUntil {
		return
	}
	if k.deafUntil = w.now + w.between(0, 2*k.duration); w.chance(0.7) {
		k.muteUntil = k.deafUntil
	}
}

func (w *world) spoilNetwork() {
	n := &w.net
	n.lose, n.delay, n.repeat = pick(w, 0, 0.02, 0.2), pick(w, 0, 0.02, 0.2), pick(w, 0, 0.02, 0.2)
	w.after(2*w.outage(), func() { n.lose, n.delay, n.repeat = 0, 0, 0 })
}

func (w *world) fillDisk() {
	full := w.victim().disk
	full.SetFull(true)
	w.after(w.outage(), func() { full.SetFull(false) })
}

// swapDisk stops a server, harms its disk, and starts it again.
func (w *world) swapDisk(change func(*server)) {
	s := w.victim()
	if len(s.backups) == 0 {
		return
	}
	s.crash(pick(w, s.kill, s.losePower), func() {
		if !w.healed && w.mayHarm(s) {
			change(s)
		}
		s.restartLater()
	})
}

// damageRunning harms a disk under a running server, which may not notice before its next start.
func (w *world) damageRunning() {
	if s := w.victim(); w.mayHarm(s) {
		s.damage()
		w.after(2*w.outage(), func() {
			if !w.healed {
				s.crash(s.kill, s.restartLater)
			}
		})
	}
}

func (w *world) transfer() {
	if s, to := w.leader(), pick(w, w.servers...); s != nil {
		s.do(func() {
			_ = s.core.Transfer(to.id)
			s.advance()
		})
	}
}

func (w *world) growPool() {
	if old := w.admin.pool; old.GetShards() < 12 {
		w.admin.putPool(&pb.PoolSpec{Name: pool, Shards: old.GetShards() + 2, Block: old.GetBlock(), RebalanceDelayMs: old.GetRebalanceDelayMs()})
	}
}

func (w *world) crashWorker() {
	if k := pick(w, w.workers...); k.up {
		k.crash()
		w.after(w.outage(), k.start)
	}
}

// clockRate is within the drift bound, and most often at its edge.
func (w *world) clockRate() float64 { return pick(w, 0.9, 1.1, 0.9+0.2*w.rand.Float64()) }

func (w *world) upsetClock() {
	p := pick(w, &w.victim().process, &pick(w, w.workers...).process)
	if !w.setup.wildClocks {
		p.setRate(w.clockRate())
		return
	}
	switch w.rand.IntN(3) {
	case 0:
		p.setRate(pick(w, 0.1, 0.5, 2, 5))
	case 1:
		p.stepClock(pick(w, -1, time.Duration(1)) * w.between(0, pick(w, time.Second, time.Minute, 9000*time.Hour)))
	default:
		p.setRate(0)
		w.after(2*w.outage(), func() { p.setRate(w.clockRate()) })
	}
}

func (w *world) processes() (all []*process) {
	for _, s := range w.servers {
		all = append(all, &s.process)
	}
	for _, k := range w.workers {
		all = append(all, &k.process)
	}
	return all
}
