package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/authority/query"
	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// An operator accepts the loss that a dry run has listed. So the leader remembers that, and refuses to give up more.
// See journal/bugs/accept-loss-gives-up-more-than-it-listed.md.

// An answer names at most maxLostNamed streams, and a refusal maxUnsparedNamed.
const maxLostNamed, maxUnsparedNamed = 1000, 100

// lossPlan is what accepting a loss gives up.
type lossPlan struct {
	streams map[wire.ShardID]streamLoss
	// events are the lost ones, in order.
	events []run.Span
	// term ends with the leadership under which the plan was made. Another leader may have listed less since.
	term context.Context
	// These nodes have not been asked. The absent ones are being replaced, and the former ones have been.
	absent, former []uint64
	// unspared are the streams whose trims would delete events that can be read.
	unspared []wire.ShardID
}

// streamLoss has the number from which a stream is whole, and the one before which it is trimmed, or 0 if it only gets gaps.
type streamLoss struct{ whole, trim wire.Seq }

func (p *lossPlan) ids() []wire.ShardID { return slices.Sorted(maps.Keys(p.streams)) }

// describe names the streams that are trimmed before those that are not.
func (p *lossPlan) describe(name func(wire.ShardID) string) *pb.StorageSet {
	answer := &pb.StorageSet{LostStreams: uint64(len(p.streams)), AbsentNodes: p.absent, FormerNodes: p.former}
	var trimmed, untrimmed []wire.ShardID
	for _, id := range p.ids() {
		if p.streams[id].trim != 0 {
			trimmed = append(trimmed, id)
		} else {
			untrimmed = append(untrimmed, id)
		}
	}
	answer.UntrimmedStreams = uint64(len(untrimmed))
	for _, id := range append(trimmed, untrimmed...)[:min(len(p.streams), maxLostNamed)] {
		answer.Lost = append(answer.Lost, &pb.MissedEvents{Shard: name(id), Before: uint64(p.streams[id].whole)})
		answer.TrimmedBefore = append(answer.TrimmedBefore, uint64(p.streams[id].trim))
	}
	return answer
}

// checkSpares fails if the plan would delete an event that can be read. Only the operator's own trim may do that.
func (p *lossPlan) checkSpares(name func(wire.ShardID) string) error {
	if len(p.unspared) == 0 {
		return nil
	}
	const why = "No gap can be left in a run of the first release, for events that a lost trim has freed, for many millions of unsealed events, " +
		"or while a node cannot read the events beside it. Try again once every node is healthy"
	var trims []string
	for _, id := range p.unspared[:min(len(p.unspared), maxUnsparedNamed)] {
		trims = append(trims, fmt.Sprintf("%q before %d", name(id), p.streams[id].trim))
	}
	return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because events that can still be read would be deleted with the lost ones (such streams: %d). %s. "+
		"Or else save those events, and delete them with `driftproof trim`: %s", len(p.unspared), why, strings.Join(trims, ", "))
}

// lostEvents adds those of the damaged runs and lost objects to the events that no node can place.
func (v *survey) lostEvents(unheld []run.Span) []run.Span {
	all := slices.Clone(unheld)
	for _, rw := range v.rewrites {
		all = append(all, rw.lost...)
	}
	return run.Join(all)
}

// listedTo returns the plan of a key's latest dry run, or nil.
func (c *Controller) listedTo(key uint64) *lossPlan {
	listed, _ := c.listedLoss.Load(key)
	plan, _ := listed.(*lossPlan)
	return plan
}

// checkListed fails if the plan goes beyond that of a dry run under this leader. With no dry run, nothing has been listed.
func (p *lossPlan) checkListed(listed *lossPlan, name func(wire.ShardID) string) error {
	refuse := func(format string, args ...any) error {
		return pb.Errorf(pb.Code_CODE_REFUSED, "nothing was changed, because %s: run `driftproof set accept-loss` without --accept-risk, and read what it lists", fmt.Sprintf(format, args...))
	}
	if len(p.streams) == 0 {
		return nil
	} else if listed == nil || listed.term.Err() != nil {
		listed = new(lossPlan)
	}
	for _, node := range p.absent {
		if !slices.Contains(listed.absent, node) {
			return refuse("node %d does not answer, and may have the last copy of some events", node)
		}
	}
	unlisted := map[wire.ShardID]bool{}
	for _, span := range p.events {
		if _, more := span.Split(listed.events); len(more) > 0 {
			unlisted[span.Shard] = true
		}
	}
	for _, id := range p.ids() {
		if now, then := p.streams[id], listed.streams[id]; now.whole > then.whole || now.trim > then.trim || unlisted[id] {
			return refuse("%q would lose more than was last listed by the present leader to this key", name(id))
		}
	}
	return nil
}

// checkGone fails if a former node may have the lost events. It may have left long ago, so the operator must say that its files are gone.
func (p *lossPlan) checkGone(gone []uint64) error {
	for _, node := range p.former {
		switch {
		case slices.Contains(gone, node):
		case node == state.UnnamedNodes:
			return refused("former nodes that the cluster has no record of, as from before version 6, may have the last copy of some events: " +
				"bring their files back as the runbook says, or if those are gone for good, add --gone 0")
		default:
			return refused("the former node %d does not answer, and may have the last copy of some events: start it, or if its files are gone for good, name it with --gone", node)
		}
	}
	return nil
}

// absentNodes returns the nodes that a survey leaves out.
func (c *Controller) absentNodes(ctx context.Context) (absent []uint64, _ error) {
	found, err := c.pollAfresh(ctx)
	for _, v := range found.views {
		absent = append(absent, v.SilentLeavers(found.reports)...)
	}
	slices.Sort(absent)
	return slices.Compact(absent), err
}

// without takes some nodes out of the sets that are dropping them.
func without(absent []uint64, sources []query.Source) []query.Source {
	for i, src := range sources {
		if len(absent) > 0 && len(src.State.GetNext()) > 0 {
			sources[i].State = proto.CloneOf(src.State)
			sources[i].State.Members = slices.DeleteFunc(sources[i].State.Members, func(m *pb.SetMember) bool { return slices.Contains(absent, m.GetId()) })
		}
	}
	return sources
}
