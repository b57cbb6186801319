package nodesim

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// askStatus gives up after a while. A healthy answer must rest on what each node said after the question.
func (c *cluster) askStatus(ctx context.Context, client *driftproof.Client) (driftproof.Status, bool) {
	w, down := c.w, map[*node]*process{}
	w.locked(func() {
		for _, n := range c.nodesThat(func(n *node) bool { return n.process != nil && n.process.dead }) {
			down[n] = n.process
		}
	})
	ctx, cancel := clock.WithTimeout(ctx, w.observer, 3*time.Second)
	defer cancel()
	status, err := client.Admin().Status(ctx)
	w.locked(func() {
		for n, p := range down {
			if status.Health == driftproof.Healthy && n.process == p && lists(status, n) {
				w.failf("the status is healthy, and %v has been down since before it was asked for", n)
			}
		}
	})
	return status, w.expect(ctx, err, "asking for the status")
}

// lists reports whether a node is a member of a set that is in use.
func lists(status driftproof.Status, n *node) bool {
	return slices.ContainsFunc(status.Sets, func(s driftproof.StorageSet) bool { return s.State != driftproof.SetRemoved && setLists(s, n) })
}

func setLists(s driftproof.StorageSet, n *node) bool {
	return slices.ContainsFunc(s.Nodes, func(m driftproof.StorageNodeStatus) bool { return m.ID == n.id })
}

// emptyInTurn gives each node of a set an empty disk, as the runbook says to: the next one as soon as the status is healthy.
func (o operator) emptyInTurn() {
	w, c := o.w, o.w.cluster
	var nodes []*node
	w.locked(func() {
		if s := (storm{w, o.dice}); len(s.victims()) > 0 {
			nodes = s.someSet()
		}
	})
	for _, n := range nodes {
		var emptied, hadRuns bool
		var harms int
		w.locked(func() {
			if emptied = !n.gone && (storm{w, o.dice}).mayHarm(n); emptied {
				w.notef("%v: empty the disk of %v", o.p.host, n)
				n.kill(false)
				hadRuns, harms, n.data, n.hurried = n.hasRuns("", 1), c.harms, newDrive(n.dice), o.chance(0.7)
			}
		})
		if !emptied {
			return
		}
		for status := (driftproof.Status{}); status.Health != driftproof.Healthy || !lists(status, n); status, _ = c.askStatus(w.stormy, o.c) {
			if !o.p.rest(w.stormy, o.upTo(20*time.Millisecond, 200*time.Millisecond)) {
				return
			}
		}
		w.locked(func() {
			if c.harms != harms || c.rotting > 0 || n.gone {
				return
			} else if hadRuns && !n.hasRuns("", 0) && n.isStorage() {
				w.failf("the status is healthy, and %v has copied no run to its empty disk", n)
			}
			c.harmed = slices.DeleteFunc(c.harmed, func(other *node) bool { return other == n })
		})
	}
}

// hasRuns looks for runs that have been merged so often. A merged one is sealed, so no bundles can stand in for it.
func (n *node) hasRuns(folder string, level uint8) bool {
	return slices.ContainsFunc(n.data.Files(), func(name string) bool {
		r, ok := catalog.ParseFile(path.Base(name))
		return ok && r.Level >= level && strings.HasPrefix(name, folder) && path.Base(path.Dir(name)) == catalog.Dir
	})
}

func (o operator) awaitStatus(reached func(driftproof.Status) bool) {
	for done := false; !done; o.w.sleep(100 * time.Millisecond) {
		o.w.locked(func() { done = reached(o.w.cluster.status) })
	}
}

func isDown(n *node) bool { return n.stop == nil && !n.gone }

// monitor keeps the cluster's status fresh, and notices when a harmed disk is whole again.
func (c *cluster) monitor(ctx context.Context) {
	w := c.w
	client := c.connect(ctx, w.observer, driftproof.Config{})
	for w.observer.rest(ctx, 300*time.Millisecond) {
		var harms int
		var harmed bool
		w.locked(func() {
			harms, harmed = c.harms, len(c.harmed) > 0 && c.rotting == 0 && !slices.ContainsFunc(c.harmed, isDown)
		})
		asked := w.now()
		status, ok := c.askStatus(ctx, client)
		if ok {
			w.locked(func() { c.status, c.askedAt = status, asked })
		}
		w.reopenIfAsked(client, status, w.longestKnownLease())
		limit := 3 * time.Second
		if w.stormy.Err() != nil {
			c.vouchIfAsked(ctx, client, status)
			limit = patience // nothing will interrupt it, and a long history takes its time
		}
		short, cancel := clock.WithTimeout(ctx, w.observer, limit)
		if harmed && status.Health == driftproof.Healthy && c.verify(short, client) == nil {
			w.locked(func() {
				if c.harms == harms {
					w.notef("%v is whole again", c.harmed)
					c.harmed = nil
				}
			})
		}
		cancel()
	}
}

var unprovenEntry = regexp.MustCompile(`lost on server ([0-9]+), which had acknowledged entry .* too few servers have a witness`)

// vouchIfAsked follows the runbook in the one case in which a minority of bad disks makes a cluster wait for good: a server has
// lost an entry that was never committed, and the others have lost the witnesses that would show that. Nothing may be lost by it.
// See journal/bugs/witness-misses-the-last-append.md. It also finishes a recovery that an operator's vouch has asked for.
func (c *cluster) vouchIfAsked(ctx context.Context, client *driftproof.Client, status driftproof.Status) {
	reasons := strings.Join(status.Reasons, "\n")
	found := unprovenEntry.FindStringSubmatch(reasons)
	if strings.Contains(reasons, "a vouch has ended the wait") {
		c.w.vouchForAll(client, c.w.knowingVouch())
	}
	if found == nil {
		return
	}
	var named []*node
	c.w.locked(func() {
		servers, harmed := c.servers(), slices.DeleteFunc(slices.Clone(c.harmed), (*node).isStorage)
		// A majority of the voters must be unable to show that they never had the entry. One server may be a learner.
		unproven := len(slices.DeleteFunc(slices.Clone(servers), func(n *node) bool { return !n.isHarmed() && !n.lacksOnlyItsWitness() }))
		if 2*len(harmed) < len(servers) && 2*unproven >= len(servers) && !slices.ContainsFunc(servers, isDown) {
			named = slices.DeleteFunc(servers, func(n *node) bool { return !n.isHarmed() || fmt.Sprint(n.id) != found[1] })
		}
	})
	ctx, cancel := clock.WithTimeout(ctx, c.w.observer, 2*time.Second)
	defer cancel()
	for _, n := range named {
		c.w.notef("as the status asks, vouch for %v: %v", n, client.Admin().VouchWith(ctx, n.id, c.w.knowingVouch()))
	}
}

// lacksOnlyItsWitness looks at the drives, so that a status which gives that reason falsely gets no vouch. It needs world.mu.
func (n *node) lacksOnlyItsWitness() bool {
	record, _ := disk.ReadFile(n.witness.Clone(), "witness") // one that cannot be read is gone
	return !n.isHarmed() && (len(record) == 0 || record[0] == 0)
}

// verify returns nil if every server has been compared with the others, and they agree.
func (c *cluster) verify(ctx context.Context, client *driftproof.Client) error {
	v, err := client.Admin().Verify(ctx)
	if err == nil && (len(v.Problems) > 0 || len(v.Servers) != len(c.serversNow())) {
		err = fmt.Errorf("servers %v were compared: %v", v.Servers, v.Problems)
	}
	return err
}
