package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/prefix"
)

// A Note is a sentence for the status. Only a key that reaches the pool or the group of that name is told.
type Note struct{ Name, Text string }

// Passed finds the readers that a trim has stopped. It is for one goroutine.
type Passed struct {
	readers *Readers
	// stood has each group's positions at the last look.
	stood map[string][]place
	// next has the stream at which the search for each group's gaps goes on.
	next map[string]wire.ShardID
}

// A look reads at most so many trimmed streams for a group.
const probesAtALook = 64

// Passed returns a search that has not looked yet.
func (r *Readers) Passed() *Passed { return &Passed{readers: r} }

// Look describes them. It finds a group only at its second look, and leaves out one whose events cannot be read just now.
func (p *Passed) Look(ctx context.Context) (notes []Note) {
	r := p.readers
	var groups, pools []string
	var lastTrim uint64
	_, _ = r.server.View(func(m *state.Machine) error {
		if lastTrim = m.LastTrim(); lastTrim > 0 {
			groups, pools = m.Readers()
		}
		return nil
	})
	for _, name := range pools {
		backlogs, _ := r.Backlogs(r.server.View, name, anyName)
		if totalOf(backlogs).GetTrimmed() > 0 {
			notes = append(notes, Note{name, fmt.Sprintf("Events were trimmed before %v had handled them, so it has stopped: see `driftproof pool blocks`", Reader{APool, name})})
		}
	}
	notes = append(notes, r.passedStates(ctx)...)
	stood, next := map[string][]place{}, map[string]wire.ShardID{}
	for _, name := range groups {
		g, _ := savedBy(r.server.View, name)
		still, stopped := map[int]bool{}, false
		for share, at := range g.positions {
			stood[name] = append(stood[name], at.At)
			// Only a share that stands still is worth a read.
			if earlier := p.stood[name]; !stopped && !g.SkipsTrim(lastTrim) && share < len(earlier) && earlier[share] == at.At && at.oldestIndex() < lastTrim {
				still[share], stopped = true, r.misses(ctx, &g, share, nil)
			}
		}
		if !stopped && len(still) > 0 {
			next[name], stopped = r.findGap(ctx, &g, still, p.next[name])
		}
		if stopped {
			notes = append(notes, Note{name, fmt.Sprintf("Events were trimmed before %v had read them, so it stops until `driftproof group skip --trimmed`", Reader{AGroup, name})})
		}
	}
	p.stood, p.next = stood, next
	return notes
}

// findGap looks beyond the next events of some shares, in the streams that have been trimmed since their positions. It returns where to go on.
func (r *Readers) findGap(ctx context.Context, g *savedGroup, shares map[int]bool, from wire.ShardID) (next wire.ShardID, found bool) {
	var trimmed []wire.ShardID
	atEnd := false
	for next = from; next < from+namesIfBehind && len(trimmed) < probesAtALook && !atEnd; {
		r.server.Peek(func(m *state.Machine) {
			for end := next + namesAtOnce; next < end && len(trimmed) < probesAtALook; next++ {
				if index := m.LastTrimOf(next); index > 0 && !g.SkipsTrim(index) {
					if share := int(g.split.ShareOf(next)); shares[share] && index > g.positions[share].oldestIndex() && prefix.Covers(prefix.Parse(g.Prefix), m.AppendName(nil, next)) {
						trimmed = append(trimmed, next)
					}
				}
			}
			atEnd = int(next) >= m.Shards()
		})
	}
	for _, id := range trimmed {
		if r.misses(ctx, g, int(g.split.ShareOf(id)), []wire.ShardID{id, id + 1}) {
			return id, true
		}
	}
	if atEnd {
		return 0, false
	}
	return next, false
}

// passedStates describes the workers' states that an inbox no longer has the events for.
func (r *Readers) passedStates(ctx context.Context) (notes []Note) {
	var inboxes []string
	_, _ = r.server.View(func(m *state.Machine) error { inboxes = m.Inboxes(); return nil })
	trimmed := map[string][]state.Partition{} // from before the snapshots are looked at, since a trim follows each of those
	for _, name := range inboxes {
		r.server.Peek(func(m *state.Machine) {
			if all := m.Partitions(name); slices.ContainsFunc(all, func(p state.Partition) bool { return p.First > 1 }) {
				trimmed[name] = all
			}
		})
	}
	needs, err := NeedsOf(ctx, r.server.View, func(name string) bool { return trimmed[name] != nil })
	for _, name := range inboxes {
		most := len(notes) + namedReaders
		for _, need := range needs.OfInbox[name] {
			for i := 0; i < len(trimmed[name]) && need.Kind == AState && len(notes) < most && err == nil; i++ {
				if need.From(i) < trimmed[name][i].First {
					notes = append(notes, Note{need.Name, fmt.Sprintf("Events were trimmed before %v had a snapshot of them, so block %d stops when it next changes hands", need.Reader, i)})
					break
				}
			}
		}
	}
	return notes
}

// misses reports whether a share meets trimmed events before its next one, among a range of streams unless that is nil.
func (r *Readers) misses(ctx context.Context, g *savedGroup, share int, only []wire.ShardID) bool {
	call := Call{Readers: r, ctx: ctx, ofGroup: g.name, pageBytes: PageBytes / 16}
	req := &pb.FeedRequest{Group: g.name, Prefix: g.Prefix, Part: uint32(share), Parts: g.Shares, Position: g.cursors[share], Limit: 1}
	for range emptyTurns {
		f := &feedPage{Call: call, group: &g.Group, probing: true, only: only}
		var rest *pb.FeedResponse
		if f.begin(req) != nil || call.admittedTo(f.sources).InTurn(responseFeed, func(ctx context.Context) (err error) {
			p := newPage()
			defer pages.Put(p)
			rest, err = f.fill(ctx, p)
			return err
		}) != nil {
			return false
		} else if req.Position = rest.GetPosition(); len(rest.GetMissed()) > 0 || f.events > 0 || rest.GetCaughtUp() {
			return len(rest.GetMissed()) > 0
		}
	}
	return false
}
