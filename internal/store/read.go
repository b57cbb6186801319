package store

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

// Read yields a stream's events with numbers from `from` up to, not including, end, until yield
// returns false. They must be visible. It never skips one: a hole is an error.
func (s *Store) Read(ctx context.Context, id wire.ShardID, from, end wire.Seq, yield func(Event) bool) error {
	if from = s.tail.Read(id, from, end, yield); from >= end {
		return nil
	}
	r := streamRead{Store: s, ctx: ctx, id: id, from: from, end: end, yield: yield}
	return s.serve(ctx, r.fromRuns)
}

// streamRead is a read that the tail alone could not serve.
type streamRead struct {
	*Store
	ctx       context.Context
	id        wire.ShardID
	from, end wire.Seq // from is the next to yield, or end once there is no more to do
	yield     func(Event) bool
	lacking   map[run.Extent]bool // the runs that have been found to lack the stream
}

// fromTail reports whether events are left after those that the tail has.
func (r *streamRead) fromTail() bool {
	r.from = r.tail.Read(r.id, r.from, r.end, r.yield)
	return r.from < r.end
}

// fromRuns looks in the tail before each listing of the runs. A window leaves the tail only after its
// run has been published, so an event that neither has is really missing. An older listing proves
// nothing: windows are sealed in parallel, and it may have a hole that has been filled since.
//
// It leaves out the runs after the stream's last event, so a long silence costs a read nothing.
func (r *streamRead) fromRuns() error {
	for r.fromTail() {
		runs := r.catalog.Runs().Overlap(catalog.Origin, r.cfg.LastAppend(r.id))
		i, err := r.locate(runs)
		for more := err == nil; more; i++ {
			err = r.fromRun(runs[i])
			more = err == nil && r.fromTail() && i+1 < len(runs) && runs[i+1].After == runs[i].Through
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *streamRead) errMissing() error {
	return fmt.Errorf("the run that holds event %d of stream %d is missing", r.from, r.id)
}

func (r *streamRead) fromRun(in catalog.Run) error {
	if r.lacking[in.Extent] {
		return nil
	}
	c, err := r.seek(r.ctx, in, oneStream, r.id, r.from)
	if err != nil {
		return err
	}
	defer c.Close()
	for r.from < r.end && c.Next() && c.Span().Shard == r.id {
		span := c.Span()
		if span.First > r.from {
			return r.errMissing()
		}
		if span.Trimmed {
			trimmed := pb.Errorf(pb.Code_CODE_TRIMMED, "event %d was trimmed", r.from)
			trimmed.First = uint64(max(r.first(r.id), span.End))
			return trimmed
		}
		events, err := c.Events()
		if err != nil {
			return err
		}
		for _, e := range events[r.from-span.First : min(r.end, span.End)-span.First] {
			if r.from++; !r.yield(e) {
				r.from = r.end
				return nil
			}
		}
	}
	return c.Err()
}

// side is how a run's events of a stream lie to the one sought.
type side int

const (
	none side = iota
	earlier
	holds
	later
)

// locate finds the run that holds the next event. Most reads are of recent events, so it goes back
// from the newest run in growing steps, and then bisects. A run that lacks the stream tells nothing,
// and the next newer one is asked instead.
func (r *streamRead) locate(runs catalog.Runs) (int, error) {
	var failure error // a run that cannot be read need not be the one that is needed
	for lo, hi, step := 0, len(runs), 1; lo < hi; step = min(2*step, len(runs)) {
		probe, found := max(hi-step, (lo+hi)/2), none
		i := probe
		for ; i < hi && found == none; i++ {
			var err error
			if found, err = r.look(runs[i]); err != nil {
				failure = err
			}
		}
		switch found {
		case holds:
			return i - 1, nil
		case earlier:
			lo = i
		case none, later:
			hi = probe
		}
	}
	if failure != nil {
		return 0, failure
	}
	return 0, r.errMissing()
}

// look reads one page of a run's index.
func (r *streamRead) look(in catalog.Run) (side, error) {
	c, err := r.seek(r.ctx, in, oneStream, r.id, r.from)
	if err != nil {
		return none, err
	}
	defer c.Close()
	switch more := c.Next() && c.Span().Shard == r.id; {
	case more && c.Span().First <= r.from:
		return holds, nil
	case more:
		return later, nil
	case c.Err() != nil:
		return none, c.Err()
	case c.PassedEarlier():
		return earlier, nil
	}
	if r.lacking == nil {
		r.lacking = map[run.Extent]bool{}
	}
	r.lacking[in.Extent] = true
	return none, nil
}

// Seek returns the number of the first event in [first, end) whose time label is unixMilli or
// later, or end. If the leaders' wall clocks went back, it returns one place where the labels cross that time.
func (s *Store) Seek(ctx context.Context, id wire.ShardID, first, end wire.Seq, unixMilli int64) (wire.Seq, error) {
	for first < end {
		middle := first + (end-first)/2
		err := s.Read(ctx, id, middle, middle+1, func(e Event) bool {
			if e.UnixMilli < unixMilli {
				first = middle + 1
			} else {
				end = middle
			}
			return false
		})
		if pb.CodeOf(err) == pb.Code_CODE_TRIMMED {
			first = middle + 1
		} else if err != nil {
			return 0, err
		}
	}
	return first, nil
}

// Ended returns one past the last number that a token stored, or 0 if it stored nothing. The grant
// that followed the token must be visible.
func (s *Store) Ended(ctx context.Context, id wire.ShardID, token wire.Token) (wire.Seq, error) {
	end, sealed := s.tail.Ended(id, token)
	if end != 0 {
		return end, nil
	}
	err := s.serve(ctx, func() (err error) {
		end, err = s.endedInRuns(id, token, sealed)
		return err
	})
	return end, err
}

// endedInRuns looks back from a log index. "It stored nothing" needs every run, or else the range
// of an earlier token, since a stream's ranges end in the order of their tokens.
func (s *Store) endedInRuns(id wire.ShardID, token wire.Token, through uint64) (wire.Seq, error) {
	for _, r := range slices.Backward(s.catalog.Runs().Overlap(catalog.Origin, through)) {
		if r.Through < through {
			break
		}
		h, err := s.catalog.Hold(r)
		if err != nil {
			return 0, err
		}
		last, err := h.LastEnded(id, token)
		h.Release()
		switch {
		case err != nil:
			return 0, err
		case last.Token == token:
			return last.End, nil
		case last.Token != 0:
			return 0, nil
		}
		through = r.After
	}
	if through > catalog.Origin {
		return 0, errMissing(through)
	}
	return 0, nil
}
