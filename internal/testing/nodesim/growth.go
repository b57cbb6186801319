package nodesim

import (
	"bytes"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/authority/wal"
)

// A simulated history is copied in an instant, and a real one can take hours. So a host can be starved: it gets the log,
// snapshots and runs, but each connection on which it asks for a bundle is reset. That needs a cluster without TLS.

func (h *host) starves(sent []byte) bool {
	return h.starved && bytes.Contains(sent, []byte("bundle/0/"))
}

func (w *world) starve(starved bool, nodes ...*node) {
	w.notef("%v are starved of bundles: %v", nodes, starved)
	for _, n := range nodes {
		w.locked(func() { n.starved = starved })
	}
}

func (w *world) keepDown(down bool, nodes ...*node) {
	for _, n := range nodes {
		w.locked(func() {
			if n.keptDown = down; down {
				n.kill(false)
			}
		})
	}
}

var votersLine = regexp.MustCompile(`"the membership is now" voters="?\[([0-9 ]*)\]`)

var droppedLine = regexp.MustCompile(`leaves set 0 until its next turn".* learner=([0-9]+)`)

// noteVoters ends a server's time as a learner as soon as any server logs that it votes. It also notes the learners that
// a leader takes out of set 0. It needs world.mu.
func (c *cluster) noteVoters(line []byte) {
	if found := droppedLine.FindSubmatch(line); found != nil {
		for _, n := range c.servers() {
			if string(found[1]) == strconv.FormatUint(n.id, 10) {
				n.dropped, n.emptying = true, true
			}
		}
	}
	if found := votersLine.FindSubmatch(line); found != nil {
		for _, n := range c.servers() {
			n.learning = n.learning && !slices.Contains(strings.Fields(string(found[1])), strconv.FormatUint(n.id, 10))
		}
	}
}

// addServer does not wait until the server votes.
func (o operator) addServer(starved bool) *node {
	n := o.w.cluster.newServer()
	o.w.starve(starved, n)
	n.launch()
	o.insist("add "+n.name, func(ctx context.Context) error {
		return o.c.Admin().AnyZone().AddMember(ctx, driftproof.Member{ID: n.id, PeerAddr: n.addr(peerPort), DoorAddr: n.addr(doorPort)})
	}, driftproof.ErrRefused)
	return n
}

// vote reports whether the servers all vote, as of a status that is asked for after the call, or come to within a time.
func (w *world) vote(limit time.Duration, servers ...*node) (all bool) {
	began := w.now()
	operator{w: w}.awaitStatus(func(s driftproof.Status) bool {
		all = w.cluster.askedAt >= began && !slices.ContainsFunc(servers, func(n *node) bool {
			return !slices.ContainsFunc(s.Members, func(m driftproof.MemberStatus) bool {
				return m.ID == n.id && !m.Learner && (m.Role == "follower" || m.Role == "leader")
			})
		})
		return all || w.now() > began+limit
	})
	return all
}

// snapshotsOf names the files that change when a server takes a snapshot.
func (w *world) snapshotsOf(n *node) (names []string) {
	w.locked(func() {
		names = slices.DeleteFunc(n.data.Files(), func(name string) bool {
			return !strings.HasPrefix(name, wal.SnapshotDir) || !strings.HasSuffix(name, ".snap")
		})
	})
	return names
}

// outgrow adds servers that copy slowly, until they outnumber the old ones. Those crash as soon as they are a minority of
// the voters, and return once a still newer server leads. No disk is harmed.
func (w *world) outgrow(d dice) {
	old := w.cluster.serversNow()
	if len(old) > 2 {
		return
	}
	// A real window stays open across many snapshots, and a simulated one is sealed within a second.
	w.locked(func() { w.cluster.windowBytes = pick(d, 0, 1<<20, 16<<20) })
	w.restartAll(d)
	w.sleep(d.upTo(5 * time.Second))
	o := operator{w: w, p: w.observer, c: w.cluster.connect(context.Background(), w.observer, driftproof.Config{}), dice: d}
	defer o.c.Close()
	var added []*node
	w.within("new servers to vote", func() {
		for range len(old) + 1 {
			added = append(added, o.addServer(d.chance(0.8)))
		}
		if !w.vote(time.Second+d.upTo(4*time.Second), added...) {
			w.starve(false, added...)
			w.vote(forever, added...)
		}
	})
	w.keepDown(true, old...)
	w.starve(false, added...)
	w.sleep(d.upTo(15 * time.Second))
	w.within("the newest server to lead", func() {
		newest := o.addServer(false)
		if w.vote(10*time.Second, newest) {
			o.try("hand over to "+newest.name, func(ctx context.Context) error { return o.c.Admin().TransferLeadership(ctx, newest.id) }, driftproof.ErrRefused)
		}
	})
	w.keepDown(false, old...)
	w.within("the cluster to be healthy after it has grown", w.awaitHealth)
	w.locked(func() { w.cluster.windowBytes = 0 })
	w.restartAll(d)
}
