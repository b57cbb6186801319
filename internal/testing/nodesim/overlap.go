package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/catalog"
)

// Real sets differ in size, so their copies end hours apart, and an operator gives other commands meanwhile. Here a host can be
// kept from copying one set for a while: each connection on which it asks for that set's files is reset. That needs a cluster without TLS.

// A slowCopy keeps some hosts from copying a set until a time.
type slowCopy struct {
	hosts []*host
	set   int
	until time.Duration
}

func (w *world) withholds(h *host, sent []byte) bool {
	return slices.ContainsFunc(w.slowCopies, func(c slowCopy) bool {
		return w.now() < c.until && slices.Contains(c.hosts, h) &&
			(bytes.Contains(sent, fmt.Appendf(nil, "run/%d/", c.set)) || bytes.Contains(sent, fmt.Appendf(nil, "bundle/%d/", c.set)))
	})
}

// A mover gives commands about the sets that overlap. It turns every node off for good as soon as it is told that it may.
type mover struct {
	operator
	// held has the sets that were removed into each set.
	held map[*set][]int
}

func (w *world) overlapChanges(d dice) {
	c := w.cluster
	m := mover{operator{w: w, p: w.observer, c: c.connect(context.Background(), w.observer, driftproof.Config{}), dice: d}, map[*set][]int{}}
	defer m.c.Close()
	w.within("more sets", func() {
		for len(c.sets) < 3 {
			m.addSet(3)
		}
	})
	w.sleep(time.Second + d.upTo(2*time.Second))
	for round := 0; round < 3 && len(c.sets) > 0; round++ {
		w.within("overlapping changes of the sets", func() {
			s := pick(d, c.sets...)
			if len(m.guests(s)) == 0 { // a host is the more telling choice
				s = pick(d, c.sets...)
			}
			if d.chance(0.5) {
				m.move(s)
			} else {
				m.remove(s)
			}
		})
	}
	w.locked(func() { w.slowCopies = nil })
	w.within("the cluster to be healthy after the changes of the sets", w.awaitHealth)
}

// slow has a chance, for each of some sets, of making its copying to these nodes take a while.
func (m mover) slow(chance float64, to []*node, sets ...int) {
	var c slowCopy
	for _, n := range to {
		c.hosts = append(c.hosts, n.host)
	}
	for _, c.set = range sets {
		if c.until = m.w.now() + 2*time.Second + m.upTo(6*time.Second); m.chance(chance) {
			m.w.notef("%v cannot copy set %d until %v", to, c.set, c.until)
			m.w.locked(func() { m.w.slowCopies = append(m.w.slowCopies, c) })
		}
	}
}

func (m mover) guests(s *set) (ids []int) {
	m.w.locked(func() { ids = m.held[s] })
	return ids
}

// mayLeave lets nodes give up the runs of a set that drops them, or no longer.
func (m mover) mayLeave(leave bool, nodes []*node) {
	m.w.locked(func() {
		for _, n := range nodes {
			if n.leaving = leave; !leave {
				n.keeps = runsOf(n.set)
			}
		}
	})
}

func runsOf(s *set) string { return fmt.Sprintf("sets/%d/%s", s.id, catalog.Dir) }

// move replaces most or all of a set's nodes at once, and may remove another set into it meanwhile.
func (m mover) move(s *set) {
	c := m.w.cluster
	old := c.nodesOf(s)[m.IntN(2):]
	var fresh []*node
	for range old {
		fresh = append(fresh, c.newStorageNode(s))
	}
	m.mayLeave(true, c.nodesOf(s))
	m.slow(0.85, fresh, s.id)
	m.slow(0.3, fresh, m.guests(s)...)
	for i, n := range fresh {
		m.insist(fmt.Sprintf("replace %v by %v", old[i], n), func(ctx context.Context) error {
			_, err := m.c.Admin().AnyZone().ReplaceStorageNode(ctx, old[i].id, n.asStorageNode())
			return err
		}, driftproof.ErrRefused)
	}
	arrived := make(chan struct{})
	if guest := pick(m.dice, c.sets...); guest == s {
		close(arrived)
	} else {
		m.beginRemoval(guest, s, 0.2)
		go func() {
			defer close(arrived)
			m.endRemoval(guest, s)
		}()
	}
	m.mayCancel(s)
	now := m.await(func(sets []driftproof.StorageSet) bool { return !isChanging(sets[s.id]) })[s.id]
	m.giveUp(slices.DeleteFunc(c.nodesOf(s), func(n *node) bool { return setLists(now, n) }))
	m.mayLeave(false, c.nodesOf(s))
	<-arrived
}

func isChanging(s driftproof.StorageSet) bool {
	return slices.ContainsFunc(s.Nodes, func(n driftproof.StorageNodeStatus) bool { return n.Role != "member" })
}

// remove removes a set into another or to the servers. After a cancel, that other set or one of the servers may be removed instead.
func (m mover) remove(s *set) {
	c := m.w.cluster
	host := pick(m.dice, c.sets...)
	if host == s {
		host = nil
	}
	m.beginRemoval(s, host, 0.7)
	if !m.mayCancel(s) || m.await(func([]driftproof.StorageSet) bool { return true })[s.id].HeldBy != s.id {
		m.endRemoval(s, host)
		return
	}
	m.mayLeave(false, c.nodesOf(s))
	if host != nil && m.chance(0.6) {
		m.beginRemoval(host, nil, 0)
		m.endRemoval(host, nil)
	} else if host == nil && m.w.setup.Reshapes {
		m.reshape()
		m.giveUp(nil)
	}
}

// beginRemoval takes nil for the servers, and the chance that the copy is slow.
func (m mover) beginRemoval(s, host *set, slow float64) {
	c := m.w.cluster
	into, to := 0, c.serversNow()
	if host != nil {
		into, to = host.id, c.nodesOf(host)
	}
	m.drain(s.id)
	s.drained = true
	m.mayLeave(true, c.nodesOf(s))
	m.slow(slow, to, s.id)
	m.slow(0.3, to, m.guests(s)...)
	m.insist(fmt.Sprint("remove set ", s.id, " into set ", into), func(ctx context.Context) error { return m.c.Admin().RemoveSetInto(ctx, s.id, into) }, driftproof.ErrRefused)
}

func (m mover) endRemoval(s, host *set) {
	c := m.w.cluster
	m.await(func(sets []driftproof.StorageSet) bool { return sets[s.id].State == driftproof.SetRemoved })
	m.w.locked(func() {
		if host != nil {
			host.guests, m.held[host] = slices.Concat(host.guests, s.guests, []string{runsOf(s)}), slices.Concat(m.held[host], m.held[s], []int{s.id})
		}
		c.sets = slices.DeleteFunc(c.sets, func(other *set) bool { return other == s })
	})
	m.giveUp(c.nodesOf(s))
}

// mayCancel reports whether it has asked to cancel a set's change. An erasure may come first, and empty the nodes that a set has left.
func (m mover) mayCancel(s *set) bool {
	if m.chance(0.3) {
		return false
	}
	m.w.locked(func() { m.w.cancelled = slices.Concat(m.w.cancelled, s.guests, []string{runsOf(s)}) })
	if m.w.sleep(m.upTo(2 * time.Second)); m.w.setup.Deletes && m.chance(0.7) {
		m.erase()
	}
	m.w.sleep(m.upTo(4 * time.Second))
	m.slow(0.8, m.w.cluster.nodesOf(s), m.guests(s)...)
	m.insist(fmt.Sprint("cancel the change of set ", s.id), func(ctx context.Context) error {
		err := m.c.Admin().CancelSetChange(ctx, s.id)
		if errors.Is(err, driftproof.ErrInvalid) && strings.Contains(err.Error(), "no replacement or removal to cancel") {
			return nil
		}
		return err
	})
	return true
}

// await returns the sets of a leader's status that was asked for after the call.
func (m mover) await(reached func([]driftproof.StorageSet) bool) (sets []driftproof.StorageSet) {
	began := m.w.now()
	m.awaitStatus(func(s driftproof.Status) bool {
		sets = s.Sets
		return m.w.cluster.askedAt > began && s.Totals == driftproof.TotalsCurrent && reached(sets)
	})
	return sets
}

// giveUp turns nodes off, and their disks go with them. No set may then list a node that is gone.
func (m mover) giveUp(nodes []*node) {
	for _, n := range nodes {
		m.w.notef("%v is given up", n)
		n.retire()
	}
	var left []*node
	m.w.locked(func() { left = m.w.cluster.nodes })
	for _, s := range m.await(func([]driftproof.StorageSet) bool { return true }) {
		for _, listed := range s.Nodes {
			if !slices.ContainsFunc(left, func(n *node) bool { return n.id == listed.ID }) {
				m.w.must(fmt.Errorf("set %d still lists it: %+v", s.ID, s.Nodes), fmt.Sprintf("node %d was said to be needless, and is gone", listed.ID))
			}
		}
	}
}
