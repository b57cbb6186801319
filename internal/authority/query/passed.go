package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/pb"
)

// A Note is a sentence for the status. Only a key that reaches the pool or the group of that name is told.
type Note struct{ Name, Text string }

// Passed finds the readers that a trim has stopped. It is for one goroutine.
type Passed struct {
	readers *Readers
	// stood has each group's positions at the last look.
	stood map[string][]place
}

// Passed returns a search that has not looked yet.
func (r *Readers) Passed() *Passed { return &Passed{readers: r} }

// Look describes them. It finds a group only at its second look, and leaves out one whose events cannot be read just now.
func (p *Passed) Look(ctx context.Context) (notes []Note) {
	r := p.readers
	var groups, pools, inboxes []string
	var lastTrim uint64
	_, _ = r.server.View(func(m *state.Machine) error {
		if lastTrim = m.LastTrim(); lastTrim > 0 {
			groups, pools = m.Readers()
			inboxes = m.Inboxes()
		}
		return nil
	})
	for _, name := range pools {
		backlogs, _ := r.Backlogs(r.server.View, name, anyName)
		if totalOf(backlogs).GetTrimmed() > 0 {
			notes = append(notes, Note{name, fmt.Sprintf("Events were trimmed before %v had handled them, so it has stopped: see `driftproof pool blocks`", Reader{APool, name})})
		}
	}
	for _, name := range inboxes {
		notes = append(notes, r.passedStates(name)...)
	}
	stood := map[string][]place{}
	for _, name := range groups {
		g, _ := savedBy(r.server.View, name)
		earlier, stopped := p.stood[name], g.SkipsTrim(lastTrim)
		for share, cursor := range g.cursors {
			at := g.position(share)
			stood[name] = append(stood[name], at.At)
			// Only a share that stands still is worth a read.
			if !stopped && share < len(earlier) && earlier[share] == at.At && at.oldestIndex() < lastTrim {
				if stopped = r.misses(ctx, name, g.Group, share, cursor); stopped {
					notes = append(notes, Note{name, fmt.Sprintf("Events were trimmed before %v had read them, so it stops until `driftproof group skip --trimmed`", Reader{AGroup, name})})
				}
			}
		}
	}
	p.stood = stood
	return notes
}

// passedStates describes the workers' states that an inbox no longer has the events for.
func (r *Readers) passedStates(inbox string) (notes []Note) {
	var partitions []state.Partition // from before the snapshots are looked at, since a trim follows each of those
	r.server.Peek(func(m *state.Machine) { partitions = m.Partitions(inbox) })
	if !slices.ContainsFunc(partitions, func(p state.Partition) bool { return p.First > 1 }) {
		return nil
	}
	needs, _ := StatesNeeds(r.server.View, inbox)
	for _, need := range needs {
		for i := range min(len(partitions), len(need.From)) {
			if max(need.From[i], 1) < partitions[i].First {
				notes = append(notes, Note{need.Name, fmt.Sprintf("Events were trimmed before %v had a snapshot of them, so block %d stops when it next changes hands", need.Reader, i)})
				break
			}
		}
	}
	return notes
}

// misses reports whether a share meets trimmed events before its next one.
func (r *Readers) misses(ctx context.Context, name string, group state.Group, share int, position []byte) bool {
	call := Call{Readers: r, ctx: ctx, ofGroup: name, pageBytes: PageBytes / 16}
	req := &pb.FeedRequest{Group: name, Prefix: group.Prefix, Part: uint32(share), Parts: group.Shares, Position: position, Limit: 1}
	for range emptyTurns {
		f := &feedPage{Call: call, group: &group, probing: true}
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
