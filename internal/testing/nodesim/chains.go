package nodesim

import (
	"slices"
	"time"
)

// A chain is several faults, each of which strikes where the one before has left the cluster with nothing to spare. The storm's
// faults are independent, and would need many thousands of runs to fall in such an order. journal/planted-bugs.md has the figures.
//
// Each begins with world.mu held, on the nodes of one set in a random order, of which the leader is often the first.
var chains = []func(storm, []*node){storm.swapMajority, storm.swapMajority, storm.brownout}

// rageInChains makes one chain after another until world.stormy ends.
func (s storm) rageInChains() {
	for free := s.now(); s.observer.rest(s.stormy, max(free-s.now(), 0)+s.upTo(4*time.Second)); {
		s.locked(func() {
			if len(s.victims()) == 0 || s.stormy.Err() != nil || s.now() < s.dividedUntil {
				return
			}
			nodes := s.shuffled(s.someSet())
			first := slices.Index(nodes, s.favourLeader(nodes))
			nodes[0], nodes[first] = nodes[first], nodes[0]
			pick(s.dice, chains...)(s, nodes)
			free = s.calmAt
		})
	}
}

func (d dice) shuffled(nodes []*node) []*node {
	d.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func hostsOf(nodes []*node) (hosts []*host) {
	for _, n := range nodes {
		hosts = append(hosts, n.host)
	}
	return hosts
}

// longOutage leaves the others time to restart, elect a leader and go on.
func (d dice) longOutage() time.Duration { return 3*time.Second + d.outage() }

// then takes a chain's next step after a while, unless the faults have ended.
func (s storm) then(d time.Duration, step func()) {
	s.after(d, func() {
		if s.stormy.Err() == nil {
			step()
		}
	})
}

// restartNow ends a node, may change its disk, and starts it again at once.
func (s storm) restartNow(n *node, power bool, how string, change func(*node)) {
	if n.gone {
		return
	}
	n.hurried = !n.process.dead
	if n.kill(power); change != nil && s.mayHarm(n) {
		s.notef("  the disk of %v is %s", n, how)
		change(n)
	}
}

// swapMajority has a bare majority work alone. Then the minority returns, one of the majority is cut off, and the rest of it
// restart, perhaps without what they have just stored.
func (s storm) swapMajority(nodes []*node) {
	if len(nodes) < 3 {
		return
	}
	majority, minority := nodes[:len(nodes)/2+1], nodes[len(nodes)/2+1:]
	s.notef("FAULT a swap of the majority %v", majority)
	for _, n := range majority[1:] {
		n.copyDisk()
	}
	alone := 100*time.Millisecond + s.upTo(time.Second)
	s.isolateFor(alone, "both", hostsOf(minority)...)
	s.then(alone-time.Microsecond, func() {
		s.isolateFor(s.longOutage(), "both", majority[0].host)
		for _, n := range majority[1:] {
			switch power := s.chance(0.5); s.IntN(5) {
			case 0:
				s.restartNow(n, power, "", nil)
			case 1, 2:
				s.restartNow(n, power, "wiped", wipe)
			default:
				s.restartNow(n, power, "rolled back", rollBack)
			}
		}
	})
}

// brownout slows the syncs of a whole set, so that much is written and not yet synced, and then cuts the power of all at one instant.
func (s storm) brownout(nodes []*node) {
	delay := 50*time.Millisecond + s.upTo(400*time.Millisecond)
	lasts := delay + s.upTo(time.Second)
	s.notef("FAULT a brownout")
	for _, n := range nodes {
		d := n.data
		d.syncDelay = delay
		s.lastingFor(lasts, func() { d.syncDelay = 0 }, "the syncs of %v take %v", n, delay)
	}
	s.then(lasts, func() {
		for _, n := range nodes {
			s.restartNow(n, true, "", nil)
		}
	})
}

// markLogs notes where the servers' logs end now. The result restarts the servers, and holds up each one's replay at that place for
// long enough to elect a leader. So whatever has been undone in between, such as a retention rule, is back in that leader's state.
func (s storm) markLogs() (stallReplay func()) {
	marks := map[*drive]logPlace{}
	for _, n := range s.cluster.servers() {
		marks[n.data] = n.data.logEnd
	}
	return func() {
		if s.stormy.Err() != nil || s.setup.Sheltered {
			return
		}
		s.notef("FAULT a stalled replay")
		until := s.lastingFor(s.longOutage(), func() {}, "the servers' replay stalls")
		for _, n := range s.victims() {
			if d := n.data; n.isServer() {
				s.restartNow(n, false, "", nil)
				d.stallAt, d.stallUntil, d.stallReads = marks[d], until, 0
			}
		}
	}
}

// divideChange strikes a set whose members have just begun to change. It leaves the doors a majority of the old members, and none of the
// new ones. Then the others reach the servers again, but not their peers, and so can end the change without what was stored meanwhile.
// Call the result once it has ended: the first side then loses its disks.
func (s storm) divideChange(leaving, joining *node) (ended func()) {
	staying := s.shuffled(s.cluster.nodesThat(func(n *node) bool { return n.set == leaving.set && n != leaving && n != joining }))
	near, far := staying[:len(staying)/2], append(slices.Clone(staying[len(staying)/2:]), joining)
	cutFrom := func(d time.Duration, others []*node) {
		var links [][2]*host
		for _, a := range others {
			for _, b := range far {
				links = append(links, [2]*host{a.host, b.host}, [2]*host{b.host, a.host})
			}
		}
		s.cutFor(d, links, "%v are cut off from %v", far, others)
	}
	s.notef("FAULT a divided change")
	apart := s.longOutage()
	s.dividedUntil = s.now() + apart
	cutFrom(apart, append(slices.Clone(near), leaving))
	alone := 300*time.Millisecond + s.upTo(time.Second)
	cutFrom(alone, s.cluster.nodesThat((*node).isDoor))
	s.then(alone-time.Microsecond, func() {
		leaving.kill(false) // so that the change need not wait for the new node
		for _, n := range far {
			s.reset(n.host, 1) // or what the cut has held up would arrive
		}
	})
	return func() {
		for _, n := range near {
			if s.stormy.Err() == nil {
				s.restartNow(n, s.chance(0.5), "wiped", wipe)
			}
		}
	}
}
