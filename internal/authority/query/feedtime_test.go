package query

import (
	"context"
	"math"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage"
)

// mergedRun has one event in every tenth log entry, whose label is its index. They go to the streams in turn, and lie sorted by stream.
type mergedRun struct {
	storage.History
	streams, each, read uint64
}

func (r *mergedRun) Page(_ context.Context, _ storage.At, q storage.PageQuery, to storage.PageSink) (*pb.FeedPlace, error) {
	const pageWork = 200 // events looked at
	for at := q.From.GetSeq(); at < r.streams*r.each; at++ {
		if at == q.From.GetSeq()+pageWork {
			return &pb.FeedPlace{After: q.From.GetAfter(), Through: q.Goal, Seq: at}, nil
		}
		r.read++
		if index := 10 * (1 + at%r.each*r.streams + at/r.each); q.From.GetAfter() < index && index <= q.Goal {
			to.Event(wire.ShardID(at/r.each), storage.Event{Index: index, UnixMilli: int64(index)})
		}
	}
	return &pb.FeedPlace{After: q.Goal}, nil
}

func TestASearchForATimeReadsAMergedRunOnlyAFewTimes(t *testing.T) {
	for since := uint64(25); since < 1_000_000; since += 33_335 {
		run, s := &mergedRun{streams: 1000, each: 100}, &timeSearch{since: int64(since), early: mark{Index: state.Origin}, sure: math.MaxUint64}
		for s.goOn([]state.Stretch{{After: state.Origin, Through: 1_000_000, Known: true}}, 1) {
			if err := s.probe(t.Context(), run, storage.At{}); err != nil {
				t.Fatal(err)
			}
		}
		if passes := run.read / (run.streams * run.each); s.early.Index != (since-1)/10*10 || passes > 2 {
			t.Errorf("the search for %d ended at entry %d, after %d passes through the run", since, s.early.Index, passes)
		}
	}
}
