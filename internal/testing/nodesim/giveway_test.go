package nodesim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
)

// withASet has a set of three nodes take all appends, and returns their hosts.
func (w *world) withASet(d dice) (hosts []*host) {
	admin := operator{w: w, p: w.observer, c: w.cluster.connectTo(w.leader()), dice: d}
	admin.addSet(3)
	admin.drain(0)
	for _, n := range w.cluster.nodesOf(w.cluster.sets[0]) {
		hosts = append(hosts, n.host)
	}
	w.leader()
	return hosts
}

// cutBothWays blocks all between one host and some others, until heal is called.
func (w *world) cutBothWays(h *host, others []*host) (heal func()) {
	heals := []func(){w.sever(h, others...)}
	for _, other := range others {
		heals = append(heals, w.sever(other, h))
	}
	return all(heals...)
}

// statusAfter is as the monitor last saw it.
func (w *world) statusAfter(d time.Duration) (status driftproof.Status) {
	w.sleep(d)
	w.locked(func() { status = w.cluster.status })
	return status
}

func (w *world) fill(nodes ...*node) {
	w.locked(func() {
		for _, n := range nodes {
			n.data.tightUntil = time.Hour
		}
	})
}

func TestALeaderWithAFullDiskGivesWay(t *testing.T) {
	tell(t, func(w *world, d dice) {
		h, leader := w.nextHolder(time.Minute, 1), w.leader()
		w.fill(leader)
		before := w.statusAfter(4 * time.Second)
		w.assert(before.Leader != leader.id && before.Health == driftproof.Degraded, "server %d leads, and the cluster is %v", before.Leader, before.Health)
		w.store(d, h.Lease)

		servers := w.cluster.serversNow()
		w.fill(servers...)
		after := w.statusAfter(20 * time.Second)
		w.assert(after.Term == before.Term, "with all disks full, the term went from %d to %d", before.Term, after.Term)
		w.locked(func() {
			for _, n := range servers {
				n.data.tightUntil = 0
			}
		})
	})
}

func TestALeaderThatCannotReachASetGivesWay(t *testing.T) {
	tell(t, func(w *world, d dice) {
		nodes, h, leader := w.withASet(d), w.nextHolder(time.Minute, 1), w.leader()
		w.store(d, h.Lease)
		heal := w.cutBothWays(leader.host, nodes)
		status := w.statusAfter(12 * time.Second)
		w.assert(status.Leader != leader.id && status.Health == driftproof.Degraded, "server %d leads, and the cluster is %v", status.Leader, status.Health)
		w.store(d, h.Lease)
		heal()
		w.leader()
	})
}

func TestTheLeadStaysWhenNoServerReachesASet(t *testing.T) {
	tell(t, func(w *world, d dice) {
		nodes := w.withASet(d)
		before := w.statusAfter(time.Second)
		var heals []func()
		for _, n := range w.cluster.nodes[:w.setup.Servers+1] {
			heals = append(heals, w.cutBothWays(n.host, nodes))
		}
		after := w.statusAfter(40 * time.Second)
		w.assert(after.Term == before.Term && len(after.Slow) == 0, "the term went from %d to %d, and %q are slow", before.Term, after.Term, after.Slow)
		all(heals...)()
		after = w.statusAfter(10 * time.Second)
		w.assert(after.Term == before.Term, "as the set came back, the term went from %d to %d", before.Term, after.Term)
	})
}

func TestClientsLeaveADoorThatCannotReachASet(t *testing.T) {
	tellTwice(t, func(w *world, d dice) {
		nodes, h := w.withASet(d), w.nextHolder(time.Minute, 1)
		w.store(d, h.Lease)
		// The client uses the gateway, which is the only one.
		heal := w.cutBothWays(w.cluster.nodes[w.setup.Servers].host, nodes)
		w.store(d, h.Lease)
		status := w.statusAfter(2 * time.Second)
		named := slices.ContainsFunc(status.Reasons, func(r string) bool { return strings.Contains(r, "gets no appends stored on set 1") })
		// If the append's datagram was lost, the client may have left before this door had anything to store.
		w.assert(named || w.setup.PathTrouble > 0, "the status gives the reasons %q", status.Reasons)
		heal()
		w.leader()
	})
}
