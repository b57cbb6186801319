package store

import (
	"errors"
	"io"
	"iter"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// StateAt gives a stream's latest token and next number at one log index. One that did not exist has 0 and 1.
type StateAt func(wire.ShardID) (token wire.Token, next wire.Seq)

// abandon sets a run aside. What it holds through a snapshot's index is nowhere else, and stays.
func (s *Store) abandon(r catalog.Run, snapshot uint64, state StateAt) error {
	if r.After >= snapshot {
		return s.catalog.Abandon(r)
	}
	c, err := s.seek(s.ctx, r, scan, 0, 0)
	if err != nil {
		return err
	}
	defer c.Close()
	h := c.handle.Header()
	h.Through = snapshot
	start, err := s.catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		info, err := run.Write(s.ctx, dst, run.Contents{Header: h, Spans: &spansThrough{Cursor: c, index: snapshot, state: state},
			Ended: endedBefore(c.handle.Ended(), state), Scratch: s.catalog.Scratch})
		return catalog.Run{Info: info}, err
	})
	if err != nil {
		return err
	}
	if err := s.catalog.AddMark(catalog.Mark{Kind: catalog.Shortened, Index: snapshot}); err != nil {
		start.Discard()
		return err
	}
	return s.catalog.Abandon(r, start)
}

// spansThrough is a cursor without the events that followed a log index.
type spansThrough struct {
	run.Cursor
	index uint64
	state StateAt
	span  run.Span
}

func (c *spansThrough) Next() bool {
	for c.Cursor.Next() {
		c.span = c.Cursor.Span()
		if _, next := c.state(c.span.Shard); c.span.First < next {
			c.span.End, c.span.LastIndex = min(c.span.End, next), min(c.span.LastIndex, c.index)
			return true
		}
	}
	return false
}

func (c *spansThrough) Span() run.Span { return c.span }

func (c *spansThrough) Events() ([]Event, error) {
	events, err := c.Cursor.Events()
	if err != nil {
		return nil, err
	}
	return events[:c.span.End-c.span.First], nil
}

// endedBefore leaves out the ranges that ended later. A range ends when its stream's next token is granted.
func endedBefore(all iter.Seq2[wire.Range, error], state StateAt) iter.Seq2[wire.Range, error] {
	return func(yield func(wire.Range, error) bool) {
		for r, err := range all {
			if token, _ := state(r.Shard); (err != nil || r.Token < token) && !yield(r, err) {
				return
			}
		}
	}
}

// realign replaces a shortened run by a peer's runs. Merges are counted off from the end of a longer
// run, so this server would otherwise merge other stretches than its peers do. They wait until this is done.
func (s *Store) realign() error {
	mark, ok := s.catalog.FindMark(catalog.Shortened)
	if !ok {
		return nil
	}
	if r, _ := s.catalog.Runs().Next(mark.Index - 1); r.Through == mark.Index {
		if err := s.takeLayout(r); err != nil {
			return err
		}
	}
	defer s.merges.wake.ring()
	defer s.repairs.wake.ring() // for another such mark
	return s.catalog.RemoveMarks(func(m catalog.Mark) bool { return m == mark })
}

func (s *Store) takeLayout(r catalog.Run) error {
	var failures []error
	peers := s.cfg.Peers()
	for _, peer := range peers {
		theirs, _, err := s.askAny(s.ctx, []*pb.Member{peer}, r.After)
		if err != nil {
			failures = append(failures, err)
		} else if theirs.Level != r.Level || theirs.Through > r.Through { // or else it is shortened too, and will take ours
			return s.replace(r, []*pb.Member{peer})
		}
	}
	if len(failures) < len(peers) {
		return nil
	}
	return errors.Join(failures...)
}
