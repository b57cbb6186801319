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
	// Several operators may share a key, and each consents only to what it has read. listing is the stamp of the last dry run that showed
	// the key more than the one before, or 0. covering has the digests of the lists since then, each of which has all of this one.
	listing  uint64
	covering []uint64
}

// LossRequest asks for a loss to be listed or accepted.
type LossRequest struct {
	Key, Stamp uint64
	DryRun     bool
	// Gone are the former nodes that need not answer.
	Gone []uint64
	// Listing is that of the answer which the caller has read, or 0.
	Listing uint64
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

// listedTo returns the plan of a key's latest dry run under this leader. With no dry run, nothing has been listed.
func (c *Controller) listedTo(key uint64) *lossPlan {
	listed, _ := c.listedLoss.Load(key)
	if plan, ok := listed.(*lossPlan); ok && plan.term.Err() == nil {
		return plan
	}
	return new(lossPlan)
}

// digest is the same for plans that give up the same. It is never 0.
func (p *lossPlan) digest() uint64 {
	sum := wire.Mix(0, uint64(len(p.streams)))
	for _, id := range p.ids() {
		sum = wire.Mix(wire.Mix(wire.Mix(sum, uint64(id)), uint64(p.streams[id].whole)), uint64(p.streams[id].trim))
	}
	for _, span := range p.events {
		sum = wire.Mix(wire.Mix(wire.Mix(sum, uint64(span.Shard)), uint64(span.First)), uint64(span.End))
	}
	for _, node := range p.absent {
		sum = wire.Mix(sum, node)
	}
	return sum | 1
}

// list remembers a dry run, and gives its answer a listing.
func (c *Controller) list(s *RaftView, r LossRequest, p *lossPlan, answer *pb.StorageSet) error {
	last := c.listedTo(r.Key)
	p.listing, p.covering = last.listing, last.covering
	if answer.GetMissing() > 0 || len(p.streams) > 0 {
		digest := p.digest()
		if p.listing == 0 || p.checkListed(last, c.nameOf) != nil {
			p.listing, p.covering = r.Stamp, nil
		}
		if !slices.Contains(p.covering, digest) {
			p.covering = append(slices.Clip(p.covering), digest)
		}
		if err := c.server.Submit(s.Ctx, s, &pb.Request{Body: &pb.Request_TrimMany{TrimMany: &pb.TrimMany{ListedLoss: digest}}}); err != nil {
			return err
		}
	}
	c.listedLoss.Store(r.Key, p)
	answer.Listing = p.listing
	return nil
}

// checkConsent fails if the plan goes beyond any dry run that the caller may have read.
func (c *Controller) checkConsent(r LossRequest, p *lossPlan) error {
	m, _ := c.server.RLock()
	shown := m.ListedLosses()
	c.server.RUnlock()
	listed := c.listedTo(r.Key)
	switch err := p.checkListed(listed, c.nameOf); {
	case err != nil || len(p.streams) == 0:
		return err
	case r.Listing != 0 && r.Listing != listed.listing:
		return listAgain("the listing %d is not the last that the present leader has shown to this key", r.Listing)
	case r.Listing == 0 && slices.ContainsFunc(shown, func(digest uint64) bool { return !slices.Contains(listed.covering, digest) }):
		return listAgain("different losses have been listed, and no --listing says which list you have read")
	}
	return nil
}

func listAgain(format string, args ...any) error {
	return refused("%s: run `driftproof set accept-loss` without --accept-risk, and read what it lists", fmt.Sprintf(format, args...))
}

// checkListed fails if the plan goes beyond that of a dry run.
func (p *lossPlan) checkListed(listed *lossPlan, name func(wire.ShardID) string) error {
	if len(p.streams) == 0 {
		return nil
	}
	for _, node := range p.absent {
		if !slices.Contains(listed.absent, node) {
			return listAgain("node %d does not answer, and may have the last copy of some events", node)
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
			return listAgain("%q would lose more than was last listed by the present leader to this key", name(id))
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
