package door

import (
	"fmt"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/door/upstream"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// askThroughOthers fills in the views without which the cluster would count as down, when only this door's own links may be at fault.
// A server that is with a leader asks for them. It returns a reason for each server that answered only in that way.
func (d *Door) askThroughOthers(of *pb.Request, members []*pb.Member, views []*pb.ClusterStatus) (reasons []string) {
	via := -1
	for i, v := range views {
		if v.GetLeader() != 0 && (via < 0 || v.GetTerm() > views[via].GetTerm() || v.GetTerm() == views[via].GetTerm() && v.GetLeader() == members[i].GetId()) {
			via = i
		}
	}
	if via < 0 {
		return nil
	}
	leader, voters, with := views[via].GetLeader(), 0, 0
	for i, m := range members {
		if !m.GetLearner() {
			if voters++; views[i].GetLeader() == leader {
				with++
			}
		}
	}
	at := slices.IndexFunc(members, func(m *pb.Member) bool { return m.GetId() == leader })
	if at >= 0 && views[at] != nil && 2*with > voters {
		return nil
	}

	found := make([]string, len(members))
	var asking sync.WaitGroup
	for i, m := range members {
		if views[i] != nil {
			continue
		}
		timeout := statusTimeout
		if i == at {
			timeout += 2 * sets.ReportTimeout
		}
		req := &pb.Request{KeyId: of.GetKeyId(), KeyBinding: of.GetKeyBinding(), Body: &pb.Request_StatusOf{StatusOf: &pb.Member{Id: m.GetId()}}}
		asking.Go(func() {
			ctx, cancel := clock.WithTimeout(d.ctx, d.cfg.Clock, timeout)
			defer cancel()
			resp, _ := d.await(ctx, func(reply upstream.Reply) { d.upstream.Queries.AddFor(members[via].GetId(), req, reply) }) // no view says as much
			if views[i] = resp.GetStatus(); views[i] != nil {
				found[i] = fmt.Sprintf("server %d: answers server %d, but not the door at %s", m.GetId(), members[via].GetId(), d.cfg.Addr)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(found, func(reason string) bool { return reason == "" })
}
