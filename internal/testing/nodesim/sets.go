package nodesim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// Storage nodes' ids count from here, above those of all servers.
const firstStorageID = 101

// A set is one of storage nodes, as its operator knows it.
type set struct {
	id, size int
	drained  bool
	// guests has the runs folders of the sets that were removed into it, which go wherever it goes.
	guests []string
}

func (d dice) setSize() int { return pick(d, 3, 3, 3, 5) }

func (c *cluster) newStorageNode(s *set) *node {
	n := c.storageMachine(s)
	n.launch()
	c.w.locked(func() { c.nodes = append(c.nodes, n) })
	return n
}

func (c *cluster) storageMachine(s *set) *node {
	id := firstStorageID + c.storageNodes
	c.storageNodes++
	h := c.w.newHost(fmt.Sprintf("%s-storage%d", c.id, id))
	return &node{host: h, c: c, id: id, set: s, data: newDrive(h.dice), witness: newDrive(h.dice)}
}

func (n *node) asStorageNode() driftproof.StorageNode {
	return driftproof.StorageNode{ID: n.id, PeerAddr: n.addr(peerPort)}
}

func (c *cluster) nodesOf(s *set) (nodes []*node) {
	c.w.locked(func() { nodes = c.nodesThat(func(n *node) bool { return n.set == s }) })
	return nodes
}

// changeSets makes one change. Nodes that it makes needless are turned off as soon as the status says so.
func (o operator) changeSets() {
	c := o.w.cluster
	if len(c.sets) == 0 || len(c.sets) < 3 && o.chance(0.15) {
		o.addSet(o.setSize())
		return
	}
	switch s := pick(o.dice, c.sets...); {
	case o.chance(0.4), o.w.setup.Chains && !s.drained && o.chance(0.6):
		o.replaceNode(s)
	case s.drained && o.chance(0.6):
		o.removeSet(s)
	case !s.drained && o.chance(0.2):
		o.drainAWhile(0)
	case s.drained:
		o.resume(s.id)
		s.drained = false
	default:
		o.drain(s.id)
		s.drained = true
	}
}

func (o operator) addSet(size int) {
	c, s := o.w.cluster, &set{size: size}
	var nodes []driftproof.StorageNode
	for range size {
		nodes = append(nodes, c.newStorageNode(s).asStorageNode())
	}
	o.insist(fmt.Sprintf("add a set of %v", nodes), func(ctx context.Context) (err error) {
		s.id, err = o.c.Admin().AnyZone().AddSet(ctx, nodes...)
		return err
	}, driftproof.ErrRefused)
	c.sets = append(c.sets, s)
}

func (o operator) drain(set int) {
	o.insist(fmt.Sprint("drain set ", set), func(ctx context.Context) error { return o.c.Admin().DrainSet(ctx, set) })
}

func (o operator) resume(set int) {
	o.insist(fmt.Sprint("resume set ", set), func(ctx context.Context) error { return o.c.Admin().ResumeSet(ctx, set) })
}

func (o operator) drainAWhile(set int) {
	o.drain(set)
	o.p.rest(o.w.stormy, o.outage())
	o.resume(set)
}

func (o operator) moveSlots() { o.drainAWhile(o.IntN(len(o.w.setup.Sets) + 1)) }

func (o operator) replaceNode(s *set) {
	c := o.w.cluster
	old := pick(o.dice, c.nodesOf(s)...)
	var lost bool
	if o.w.locked(func() { old.leaving, lost = true, o.chance(0.4) && storm{o.w, o.dice}.mayHarm(old) }); lost {
		o.w.notef("%v is lost for good", old)
		old.retire()
	}
	n := c.newStorageNode(s)
	o.insist(fmt.Sprintf("replace %v by %v", old, n), func(ctx context.Context) error {
		_, err := o.c.Admin().AnyZone().ReplaceStorageNode(ctx, old.id, n.asStorageNode())
		return err
	}, driftproof.ErrRefused)
	ended := func() {}
	if o.w.setup.Chains && !lost && !s.drained && o.chance(0.85) {
		o.w.locked(func() {
			if o.w.stormy.Err() == nil {
				ended = storm{o.w, o.dice}.divideChange(old, n)
			}
		})
	} else if !lost && o.chance(0.25) {
		o.w.locked(func() { n.leaving = true })
		if setLists(o.cancelChange(s), old) {
			old, n = n, old
		}
		o.w.locked(func() { n.leaving = false })
	}
	o.awaitSet(s, func(now driftproof.StorageSet) bool { return setLists(now, n) && !setLists(now, old) })
	old.retire()
	o.w.locked(ended)
	o.aftershock()
}

// cancelChange returns the set as it is afterward. The change may have ended first.
func (o operator) cancelChange(s *set) (now driftproof.StorageSet) {
	o.p.rest(o.w.stormy, o.upTo(10*time.Millisecond, time.Second))
	o.insist(fmt.Sprint("cancel the change of set ", s.id), func(ctx context.Context) error {
		err := o.c.Admin().CancelSetChange(ctx, s.id)
		if errors.Is(err, driftproof.ErrInvalid) && strings.Contains(err.Error(), "no replacement or removal to cancel") {
			return nil
		}
		return err
	})
	cancelled := o.w.now()
	o.awaitStatus(func(status driftproof.Status) bool {
		if o.w.cluster.askedAt < cancelled || status.Health != driftproof.Healthy {
			return false
		}
		now = status.Sets[s.id]
		return true
	})
	return now
}

func (o operator) removeSet(s *set) {
	c := o.w.cluster
	nodes, folder := c.nodesOf(s), fmt.Sprintf("sets/%d/", s.id)
	var hadRuns bool
	var harms int
	o.w.locked(func() {
		for _, n := range nodes {
			n.leaving, hadRuns = true, hadRuns || n.hasRuns(folder, 0)
		}
		hadRuns, harms = hadRuns && len(c.harmed) == 0, c.harms
	})
	host, moving := pick(o.dice, c.sets...), append([]string{folder + catalog.Dir}, s.guests...)
	into := host.id
	if host == s {
		into, host = 0, nil
	}
	o.insist(fmt.Sprint("remove set ", s.id, " into set ", into), func(ctx context.Context) error {
		err := o.c.Admin().RemoveSetInto(ctx, s.id, into)
		if errors.Is(err, driftproof.ErrRefused) && !strings.Contains(err.Error(), "has no room") {
			o.w.failf("removing set %d was refused, and not for want of room: %v", s.id, err)
		}
		return err
	}, driftproof.ErrRefused)
	if o.chance(0.2) {
		o.w.locked(func() { o.w.cancelled = append(o.w.cancelled, moving...) })
		if o.cancelChange(s).State != driftproof.SetRemoved {
			o.w.locked(func() {
				for _, n := range nodes {
					n.leaving, n.keeps = false, folder+catalog.Dir
				}
			})
			return
		}
	}
	o.awaitSet(s, func(now driftproof.StorageSet) bool { return now.State == driftproof.SetRemoved })
	o.w.locked(func() {
		for _, n := range c.nodesThat(func(n *node) bool { return n.id != 0 && n.set == host }) {
			if hadRuns && c.harms == harms && !o.w.setup.Reshapes && !n.hasRuns(folder, 0) {
				o.w.failf("set %d counts as removed, and %v has copied none of its runs", s.id, n)
			}
		}
	})
	for _, n := range nodes {
		n.retire()
	}
	if host != nil {
		host.guests = append(host.guests, moving...)
	}
	c.sets = slices.DeleteFunc(c.sets, func(other *set) bool { return other == s })
	o.aftershock()
}

func (o operator) awaitSet(s *set, reached func(driftproof.StorageSet) bool) {
	o.awaitStatus(func(status driftproof.Status) bool { return s.id < len(status.Sets) && reached(status.Sets[s.id]) })
}
