package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// What an operator is told of the nodes rests on reports that were asked for after the question. One from the last
// poll may be of a disk that has been emptied since. See journal/fresh-reports.md.

// pollGap is the least time between two fresh polls, however many callers there are.
const pollGap = 20 * time.Millisecond

// freshPolls lets all callers who are waiting share the next round of reports.
type freshPolls struct {
	setUp sync.Once
	turn  chan struct{} // a lock, which the fields after begun need
	begun atomic.Uint64
	at    clock.Instant
	found findings
	err   error
}

// findings are the sets as of one state, and what their nodes said after that. All that the state has is due.
type findings struct {
	views   []sets.View
	reports map[uint64]sets.Report
}

// pollAfresh returns the findings of a round that began after the call. Each try in a round has a report timeout.
func (c *Controller) pollAfresh(ctx context.Context) (findings, error) {
	q, clk := &c.freshPolls, clock.Steady(c.cfg.Clock)
	q.setUp.Do(func() { q.turn = make(chan struct{}, 1) })
	before := q.begun.Load()
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return findings{}, ctx.Err()
	}
	if q.begun.Load() == before {
		if rest := pollGap - clk.Now().Sub(q.at); before > 0 && rest > 0 {
			_ = clock.Sleep(c.ctx, clk, rest) // at a stop, no node answers
		}
		q.begun.Add(1)
		q.at = clk.Now()
		if q.found.views, q.err = c.viewSets(c.server.Raft()); q.err == nil {
			q.found.reports = c.askAll(q.found.views)
			q.found.views = slices.Clone(q.found.views) // a call that askAll has given up on may still read them
			for i, v := range q.found.views {
				q.found.views[i].Due = v.Latest
			}
		}
	}
	return q.found, q.err
}

// askAll gets a report from each of the sets' nodes. It does not wait again for one that left the last call unanswered.
// If a call fails before its time is up, it tries once more, since only that connection may have broken.
func (c *Controller) askAll(views []sets.View) map[uint64]sets.Report {
	reports := map[uint64]sets.Report{}
	for range 2 {
		awaited := map[*Node]*answer{}
		for _, v := range views {
			for _, m := range sets.Nodes(v) {
				if n := c.Nodes.Of(m); reports[n.id].NodeReport == nil {
					if reports[n.id] = (sets.Report{}); !n.timedOut.Load() {
						awaited[n] = &answer{final: make(chan struct{})}
					}
				}
			}
		}
		c.askEach(awaited, views, reports)
	}
	return reports
}

// askEach makes one try at each node, and adds what it says to reports.
func (c *Controller) askEach(awaited map[*Node]*answer, views []sets.View, reports map[uint64]sets.Report) {
	ctx, cancel := c.Nodes.withReportTimeout(c.ctx, clock.Steady(c.cfg.Clock), slices.Collect(maps.Keys(awaited))...)
	defer cancel()
	for n, a := range awaited {
		go c.askUntilCaughtUp(ctx, n, views, a)
	}
	for n, a := range awaited {
		select {
		case <-a.final:
		case <-ctx.Done(): // the server's own disk may hang
		}
		report := a.latest.Load()
		if reports[n.id] = (sets.Report{NodeReport: report, Unknown: report == nil && a.unknown.Load()}); report == nil && ctx.Err() != nil {
			n.timedOut.Store(true)
		}
	}
}

// answer is one node's part in a fresh poll.
type answer struct {
	latest  atomic.Pointer[pb.NodeReport]
	unknown atomic.Bool
	final   chan struct{}
}

// askUntilCaughtUp asks again while a node's only fault is that the latest bundles have yet to reach its disk.
func (c *Controller) askUntilCaughtUp(ctx context.Context, n *Node, views []sets.View, a *answer) {
	defer close(a.final)
	for pause := pollGap / 4; ; pause = min(2*pause, beat) {
		report, _, err := c.askReport(ctx, n)
		if a.unknown.Store(c.Nodes.isUnknown(n, err)); err != nil {
			return // status says that it does not answer, or goes by its last report
		}
		a.latest.Store(report)
		if !sets.CatchingUp(n.id, views, report) || clock.Sleep(ctx, clock.Steady(c.cfg.Clock), pause) != nil {
			return
		}
	}
}

// excusedBeats is how long after a node's last report a reset says nothing of it. One that resets every connection is of no use either.
const excusedBeats = int64(5 * time.Second / beat)

// isUnknown takes the outcome of each request for a report, and says whether it has failed without showing that the node is down.
func (ns *Nodes) isUnknown(n *Node, err error) bool {
	if err == nil {
		n.excusedUntil.Store(ns.beats.Load() + excusedBeats)
	}
	return storage.WasReset(err) && ns.beats.Load() < n.excusedUntil.Load()
}

// LatestReports returns what the sets' nodes said at the leader's last polls.
func (c *Controller) LatestReports(views []sets.View) map[uint64]sets.Report {
	reports := map[uint64]sets.Report{}
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			if report := c.Nodes.Of(m).report.Load(); report != nil {
				reports[m.GetId()] = *report
			}
		}
	}
	return reports
}
