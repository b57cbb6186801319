package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/repair"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// A run whose index is sound needs no stand-in. Once an operator has accepted the loss, each node writes it again with a gap
// in place of the events that no node can read. See journal/bugs/accept-loss-trims-streams-whose-lost-events-were-sealed.md.

const claimRetry = 100 * time.Millisecond

// giveUp writes a run again. If lost.Object is CopyUnread, the Spans are the events that may go. If it is ObjectMissing, all may go
// but the Spans, which may be millions fewer. Either way the rest must come from this node, a peer or the Verdicts' bundles, or nothing changes.
func (s *Node) giveUp(ctx context.Context, lost Holding) error {
	lost.Spans = run.Join(slices.Clone(lost.Spans))
	for {
		if err := s.Set.Current(); err != nil {
			return err
		}
		r, _ := s.Catalog.Runs().Next(lost.After)
		if r.Extent != lost.Extent || !r.Archived && (lost.Object == ObjectMissing || !s.Repairer.Suspects(r)) {
			return nil // it copies a peer's, or has done so
		} else if !s.Repairer.CanReassemble(ctx, r) {
			return fmt.Errorf("the run %s is not sealed, or its index is damaged", r.Name())
		}
		if c := s.Set.Claim(catalog.Runs{r}); c != nil {
			defer c.Release()
			return s.rewriteWithGaps(ctx, r, lost)
		}
		if err := clock.Sleep(ctx, s.Clock, claimRetry); err != nil {
			return err
		}
	}
}

func (s *Node) rewriteWithGaps(ctx context.Context, r catalog.Run, lost Holding) (err error) {
	if lost.Object == ObjectMissing {
		if state, err := s.objectState(ctx, s.Archiver.Find(ctx, r.Info)); err != nil || state != ObjectMissing {
			return err
		}
	}
	peers := s.Repairer.PeerEvents(ctx, r)
	defer peers.Close()
	if peers.Spares, err = s.Repairer.Spares(ctx, r); err != nil {
		return err
	}
	sorted, release := s.sparesOfBundles(ctx, lost)
	defer release()
	peers.Spares = append(peers.Spares, sorted...)
	err = s.Set.Rewrite(ctx, r, nil, func(own run.Cursor) run.Cursor { return &givingUp{Cursor: own, peers: peers, lost: lost} })
	if err == nil {
		s.Repairer.Wake()
	}
	return err
}

// sparesOfBundles sorts each window of the Verdicts into a temporary run. It passes over one that fails, since a node drops its bundles
// once a peer has written the run again, and that peer then gives the events.
func (s *Node) sparesOfBundles(ctx context.Context, lost Holding) (spares repair.Spares, release func()) {
	var files []run.Scratch
	load := s.loaderWithFormer(ctx, new(atomic.Bool))
	for left := lost.Verdicts; len(left) > 0; {
		n := cmp.Or(slices.IndexFunc(left, (*pb.Verdict).GetCut)+1, len(left))
		w := Holding{Extent: run.Extent{After: left[0].GetIndex() - 1, Through: left[n-1].GetIndex()}, Verdicts: left[:n]}
		left = left[n:]
		file, err := s.Catalog.Scratch()
		var index *run.Reader
		if err == nil {
			files = append(files, file)
			index, err = s.sortInto(ctx, file, w, load)
		}
		if err != nil {
			s.Logger.Warn("cannot sort the bundles of a lost object's window", "cut", w.Through, "error", err)
			continue
		}
		spares = append(spares, repair.SpareOf(index, file, w.Through)...)
	}
	return spares, func() {
		for _, file := range files {
			_ = file.Close()
		}
	}
}

func (s *Node) sortInto(ctx context.Context, file run.Scratch, w Holding, load window.Loader) (*run.Reader, error) {
	sorted, err := sortVerdicts(ctx, w, load)
	if err != nil {
		return nil, err
	}
	defer s.Set.Sorted()
	defer sorted.Close()
	header := run.Header{Extent: w.Extent, StartMilli: w.Verdicts[0].GetServiceMs(), EndMilli: w.Verdicts[len(w.Verdicts)-1].GetServiceMs()}
	info, err := run.Write(ctx, io.NewOffsetWriter(file, 0), run.Contents{Header: header, Spans: sorted.Seek(0, 0), Ended: sorted.Ended, Scratch: s.Catalog.Scratch, Version3: true})
	if err != nil {
		return nil, err
	}
	return run.Open(info, file)
}

// givingUp is a cursor over a run, which splits each span that it cannot read into gaps and the peers' events.
type givingUp struct {
	run.Cursor
	peers *repair.PeerEvents
	lost  Holding
	// pieces are what is left of the inner cursor's span, and whole says that the first of them begins it.
	pieces []piece
	whole  bool
	err    error
}

type piece struct {
	run.Span
	events []run.Event
}

var errObjectMissing = errors.New("the object is missing")

func (g *givingUp) Next() bool {
	if g.whole = len(g.pieces) <= 1; !g.whole {
		g.pieces = g.pieces[1:]
		return true
	} else if g.err != nil || !g.Cursor.Next() {
		return false
	}
	own, failed := piece{Span: g.Cursor.Span()}, errObjectMissing
	if !own.Trimmed && g.lost.Object != ObjectMissing {
		own.events, failed = g.Cursor.Events()
	}
	if g.pieces = []piece{own}; !own.Trimmed && failed != nil {
		g.pieces, g.err = g.split(own.Span)
	}
	return g.err == nil
}

func (g *givingUp) split(span run.Span) (pieces []piece, err error) {
	gaps, kept := span.Split(g.lost.Spans)
	if g.lost.Object == ObjectMissing {
		gaps, kept = kept, gaps
	}
	if len(gaps) == 0 {
		events, err := g.peers.Read(span)
		return []piece{{span, events}}, err
	}
	for _, gap := range gaps {
		gap.Trimmed, gap.Gap, gap.LastIndex = true, true, span.LastIndex
		pieces = append(pieces, piece{Span: gap})
	}
	for _, part := range kept {
		events, err := g.peers.ReadAny(part)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, piece{run.SpanOf(span.Shard, events), events})
	}
	slices.SortFunc(pieces, func(a, b piece) int { return run.CompareSpans(a.Span, b.Span) })
	for i := range pieces[1:] {
		if next := pieces[i+1].events; pieces[i].Gap && len(next) > 0 {
			pieces[i].LastIndex = next[0].Index // so that a feed meets the gap before that event
		}
	}
	return pieces, nil
}

// BeginsBlock has the blocks end where they did. If no event is lost, the run so keeps its name, and can be put back.
func (g *givingUp) BeginsBlock() bool { return g.whole && run.BeginsBlock(g.Cursor) }

func (g *givingUp) Span() run.Span               { return g.pieces[0].Span }
func (g *givingUp) Events() ([]run.Event, error) { return g.pieces[0].events, nil }
func (g *givingUp) Err() error                   { return cmp.Or(g.err, g.Cursor.Err()) }
