package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/clock"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
)

// What an operator is told of the nodes rests on reports that were asked for after the question. One from the last
// poll may be of a disk that has been emptied since. See journal/fresh-reports.md.

// inquiryGap is the least time between two inquiries, however many callers there are.
const inquiryGap = 20 * time.Millisecond

// inquiries lets all callers who are waiting share the next round of reports.
type inquiries struct {
	setUp sync.Once
	turn  chan struct{} // one slot, which the fields after begun need
	begun atomic.Uint64
	at    clock.Instant
	found findings
	err   error
}

// findings are the sets as of one state, and what their nodes said after that.
type findings struct {
	views   []sets.View
	reports map[uint64]sets.Report
}

// inquire returns the findings of a round that began after the call. It takes at most about reportTimeout.
func (r *Replica) inquire(ctx context.Context) (findings, error) {
	q, clk := &r.nodes.inquiries, clock.Steady(r.cfg.Clock)
	q.setUp.Do(func() { q.turn = make(chan struct{}, 1) })
	before := q.begun.Load()
	done, err := occupy(ctx, q.turn)
	if err != nil {
		return findings{}, err
	}
	defer done()
	if q.begun.Load() == before {
		if rest := inquiryGap - clk.Now().Sub(q.at); before > 0 && rest > 0 {
			_ = clock.Sleep(r.ctx, clk, rest) // at a stop, no node answers
		}
		q.begun.Add(1)
		q.at = clk.Now()
		if q.found.views, q.err = r.viewSets(r.standing.Load()); q.err == nil {
			q.found.reports = r.askAll(q.found.views)
		}
	}
	return q.found, q.err
}

// askAll gets a report from each of the sets' nodes. It does not wait again for one that left the last call unanswered.
func (r *Replica) askAll(views []sets.View) map[uint64]sets.Report {
	ctx, cancel := clock.WithTimeout(r.ctx, clock.Steady(r.cfg.Clock), reportTimeout)
	defer cancel()
	reports, awaited := map[uint64]sets.Report{}, map[*storageNode]chan *pb.NodeReport{}
	for _, v := range views {
		for _, m := range sets.Nodes(v) {
			reports[m.GetId()] = sets.Report{}
			if n := r.storageNode(m); awaited[n] == nil && !n.timedOut.Load() {
				answer := make(chan *pb.NodeReport, 1)
				awaited[n] = answer
				go func() {
					report, _ := n.Report(ctx) // status says that it does not answer
					answer <- report
				}()
			}
		}
	}
	for n, answer := range awaited {
		select {
		case report := <-answer:
			reports[n.id] = sets.Report{NodeReport: report}
		case <-ctx.Done(): // the server's own disk may hang
			if len(answer) > 0 {
				reports[n.id] = sets.Report{NodeReport: <-answer}
			} else {
				n.timedOut.Store(true)
			}
		}
	}
	return reports
}
