package nodesim

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
)

// relapse leaves one server behind, and then brings the others up after a power cut on disks that know no more than it does.
// The storm never does that, since it harms only a minority of the smallest membership.
func (w *world) relapse(d dice) {
	w.within("the cluster to be healthy before its disks go back", w.awaitHealth)
	ahead := d.shuffled(w.cluster.serversNow())
	if len(ahead) != 1 && len(ahead) != 3 {
		return
	}
	ahead, behind := ahead[:len(ahead)/2+1], ahead[len(ahead)/2+1:]
	o := operator{w: w, p: w.observer, c: w.cluster.connectTo(ahead[0]), dice: d}
	defer o.c.Close()
	if w.setup.Reshapes {
		o.bringBackOldMembers(ahead, behind)
	} else {
		o.startOnEmptyDisks(ahead, behind)
	}
	w.within("the cluster to be healthy after its disks went back", w.awaitHealth)
}

// bringBackOldMembers grows the cluster by two servers, and puts back the disks of all others that know of them.
// Those are a minority, so the cluster must repair them once the new servers are up.
func (o operator) bringBackOldMembers(ahead, behind []*node) {
	w := o.w
	w.locked(func() {
		for _, n := range ahead {
			n.copyDisk()
		}
	})
	w.keepDown(true, behind...)
	var added []*node
	w.within("new servers to vote", func() {
		added = []*node{o.addServer(false), o.addServer(false)}
		w.vote(forever, added...)
		w.probe(o.dice, o.c)
	})
	w.sleep(o.upTo(2 * time.Second))
	w.powerCut(slices.Concat(ahead, behind, added), func() {
		for _, n := range ahead {
			n.data, n.mayExit = &drive{Mem: n.oldCopies[len(n.oldCopies)-1].Clone()}, true
		}
		w.cluster.harmed = append(w.cluster.harmed, ahead...)
		w.cluster.harms++
	})
	w.release(slices.Concat(ahead, behind))
	w.expectNoLeader("the only servers that have the latest commits are down", ahead[0])
	w.release(added)
}

// startOnEmptyDisks has a majority boot without their disks mounted. The cluster must wait until they are.
func (o operator) startOnEmptyDisks(ahead, behind []*node) {
	w, right := o.w, map[*node]*drive{}
	w.keepDown(true, behind...)
	w.within("appends without a server", func() { w.probe(o.dice, o.c) })
	all := slices.Concat(ahead, behind)
	w.powerCut(all, func() {
		for _, n := range ahead {
			right[n] = n.data
			wipe(n)
		}
	})
	w.release(all)
	w.expectNoLeader("most disks are empty", all[len(all)-1])
	w.powerCut(ahead, func() {
		for _, n := range ahead {
			n.data = right[n]
		}
	})
	w.release(ahead)
}

// powerCut keeps the nodes down, and calls then with world.mu held once none of them is about to start.
func (w *world) powerCut(nodes []*node, then func()) {
	cut := func() {
		for _, n := range nodes {
			n.keptDown = true
			n.kill(true)
		}
	}
	w.locked(cut)
	w.sleep(50 * time.Millisecond)
	w.locked(func() {
		cut()
		then()
	})
}

func (w *world) release(nodes []*node) {
	w.notef("%v may start", nodes)
	w.keepDown(false, nodes...)
}

// expectNoLeader watches a server's status for some seconds.
func (w *world) expectNoLeader(why string, door *node) {
	ctx, cancel := context.WithCancel(context.Background())
	w.observer.AfterFunc(4*time.Second, cancel)
	w.sleep(2 * time.Second)
	c := w.cluster.connect(ctx, w.observer, driftproof.Config{Addrs: []string{door.addr(doorPort)}, NoDiscovery: true})
	if c == nil {
		return
	}
	defer c.Close()
	for w.observer.rest(ctx, 200*time.Millisecond) {
		if status, err := c.Admin().Status(ctx); err == nil && status.Leader != 0 {
			w.failf("server %d leads, though %s", status.Leader, why)
		}
	}
}
