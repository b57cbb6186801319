package nodesim

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// loseEvents takes some events from every disk of a set, or from the archive, which is beyond the fault model. Reads may fail, and must never be wrong.
// Once the operator has accepted the loss, the cluster must be whole, and a feed must be told of every gap.
func (w *world) loseEvents(d dice, c *driftproof.Client, feed *consumer) {
	ctx := context.Background()
	w.within("appends that no feed has taken", func() { w.appendToAll(d, c) })
	w.locked(func() {
		w.historyChanged = true
		if objects := w.archive.Files(); len(objects) > 0 && d.chance(0.7) {
			name := pick(d, objects...)
			w.notef("the archive loses %s: %v", name, w.archive.Remove(name))
		} else {
			w.loseFiles(d)
		}
	})
	w.sleep(d.upTo(10 * time.Second))
	unread := false
	for _, shard := range allShards {
		short, cancel := clock.WithTimeout(ctx, w.observer, time.Second)
		w.read(short, "a reader after the loss", c, shard, driftproof.ReadOptions{}, nil)
		unread = unread || short.Err() != nil
		cancel()
	}
	afterReads, _ := w.cluster.askStatus(ctx, c)
	w.locked(func() { w.readingBack = false })
	w.within("the loss to be accepted", func() {
		o := operator{w: w, p: w.observer, c: c, dice: d}
		var loss driftproof.Loss
		o.insist("find the loss", func(ctx context.Context) (err error) {
			loss, err = c.Admin().FindLoss(ctx)
			w.putBundlesAside(c, err)
			return err
		}, driftproof.ErrRefused)
		status, err := c.Admin().Status(ctx)
		if w.must(err, "asking for the status"); loss.Streams > 0 && (status.Health == driftproof.Healthy || unread && afterReads.Health == driftproof.Healthy) {
			w.failf("the status is healthy, and these events are lost: %v", loss.Lost)
		}
		w.notef("lost: %v; the status says %v", loss.Lost, status.Reasons)
		for _, m := range loss.Lost {
			w.ledger.with(m.Shard, func(s *stream) { s.asked = max(s.asked, m.Before) })
		}
		o.insist("accept the loss", func(ctx context.Context) error {
			_, err := c.Admin().AcceptLoss(ctx, loss.Former...)
			if w.putBundlesAside(c, err); errors.Is(err, driftproof.ErrRefused) { // a new leader has listed nothing. It must still give up no more than the first has
				again, _ := c.Admin().FindLoss(ctx)
				loss.Former = again.Former
			}
			return err
		}, driftproof.ErrRefused)
	})
	w.locked(func() { w.readingBack = true })
	w.within("the cluster to be healthy after the loss", w.awaitHealth)
	w.within("appends after the loss", func() { w.appendToAll(d, c) })
	w.within("reads after the loss", func() {
		for _, shard := range allShards {
			w.read(ctx, "a reader after the loss", c, shard, driftproof.ReadOptions{}, nil)
		}
	})
	w.within("a backup after the loss", func() { w.insistOnBackup(d, w.cluster.serversNow()) })
	w.insistOnAdding(d)
	w.within("the feed to pass the loss", func() { feed.finish(c) })
	w.within("the nodes to agree after the loss", func() {
		for err := w.cluster.verify(ctx, c); err != nil; err = w.cluster.verify(ctx, c) {
			w.notef("verify: %v", err)
			w.sleep(time.Second)
		}
	})
}

var formerBundles = regexp.MustCompile(`node ([0-9]+) has files of set ([0-9]+), which may hold lost events: it has bundles`)

// putBundlesAside does what a refusal asks for, if that names the bundles of a node that is no longer in their set.
func (w *world) putBundlesAside(c *driftproof.Client, refusal error) {
	named := formerBundles.FindStringSubmatch(fmt.Sprint(refusal))
	if named == nil {
		return
	}
	status, err := c.Admin().Status(context.Background())
	w.must(err, "asking who is in the set")
	for _, set := range status.Sets {
		for _, member := range set.Nodes {
			if fmt.Sprint(member.ID) == named[1] && fmt.Sprint(set.ID) == named[2] {
				w.failf("the operator is told to take away a member's bundles: %v", refusal)
			}
		}
	}
	w.locked(func() {
		for _, n := range w.cluster.nodesThat(func(n *node) bool { return fmt.Sprint(n.id) == named[1] }) {
			n.kill(false)
			n.data.sound = false
			for _, name := range n.data.Files() {
				if path.Dir(name) == path.Join("sets", named[2], bundlelog.Dir) {
					w.notef("the operator takes %s from %v: %v", name, n, n.data.Remove(name))
				}
			}
		}
	})
}

// loseFiles needs world.mu.
func (w *world) loseFiles(d dice) {
	nodes := storm{w, d}.someSet()
	lost := pick(d, w.chooseLoss(d, nodes[0], catalog.Dir), w.chooseLoss(d, nodes[0], bundlelog.Dir), func(string) bool { return true })
	for _, n := range nodes {
		n.kill(false)
		n.data.sound = false
		for _, name := range n.data.Files() {
			if dir := path.Base(path.Dir(name)); (dir == catalog.Dir || dir == bundlelog.Dir) && lost(name) {
				w.notef("%v loses %s: %v", n, name, n.data.Remove(name))
			}
		}
	}
}

// chooseLoss picks a node's bundle logs, or the runs that overlap one of its runs.
func (w *world) chooseLoss(d dice, n *node, dir string) (lost func(name string) bool) {
	inDir := func(name string) bool { return path.Base(path.Dir(name)) == dir }
	files := slices.DeleteFunc(n.data.Files(), func(name string) bool { return !inDir(name) })
	if dir != catalog.Dir || len(files) == 0 {
		return inDir
	}
	chosen, _ := catalog.ParseFile(path.Base(pick(d, files...)))
	return func(name string) bool {
		r, _ := catalog.ParseFile(path.Base(name))
		return r.After < chosen.Through && chosen.After < r.Through
	}
}
