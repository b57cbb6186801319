package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// digestOf reads all the set's history on this node's disk. It fails unless the object of each archived run is there too, since that is the only copy.
func (s *set) digestOf(ctx context.Context, at Checkpoint) (Digest, error) {
	archived := archiver.Counting(at.Archived)
	d := digester{ctx: ctx, at: at, Digest: Digest{Archived: archived.Reach(catalog.Origin)}}
	// This may take hours, during which runs are merged. So each step takes whatever then holds the next index.
	for d.after = catalog.Origin; d.after < at.Index; {
		before := d
		err := s.attempt(ctx, func(l *layout) error {
			d = before
			ss, err := l.sources(d.after, d.after+1)
			if err != nil {
				return err
			}
			defer ss.release()
			if ss.through = min(at.Index, ss.list[0].run.Through); ss.list[0].window != nil {
				_, end := l.window(d.after)
				ss.through = min(at.Index, end)
			}
			c, err := s.open(ctx, ss, 0, 0, 0)
			if err != nil {
				return err
			}
			defer c.Spans.Close()
			err = errors.Join(d.addEvents(c), d.addEnded(c))
			d.after = ss.through
			return err
		})
		if err != nil {
			return Digest{}, err
		}
	}
	return d.Digest, s.attempt(ctx, func(l *layout) (err error) {
		for _, r := range archiver.Counting(l.state.GetArchived()) {
			if r.Events > 0 && err == nil {
				err = s.archiver.Reach(ctx, r)
			}
		}
		return err
	})
}

type digester struct {
	Digest
	ctx context.Context
	at  Checkpoint
	// after is the index through which everything has been added.
	after uint64
}

func (d *digester) addEvents(c run.Contents) error {
	after := max(d.after, d.Archived)
	for c.Through > after && d.ctx.Err() == nil && c.Spans.Next() {
		span := c.Spans.Span()
		_, first := d.at.Stream(span.Shard)
		if first == 0 || span.Gap || span.End <= first || span.LastIndex <= after {
			continue
		}
		if span.Trimmed {
			return fmt.Errorf("event %d of stream %d was trimmed away after log index %d: verify again", span.End-1, span.Shard, d.at.Index)
		}
		events, err := c.Spans.Events()
		if err != nil {
			return err
		}
		for i := range events {
			if e := &events[i]; e.Seq >= first && after < e.Index && e.Index <= d.at.Index {
				d.Events++
				d.Stretches[(e.Index-d.Archived-1)*digestStretches/(d.at.Index-d.Archived)] += hashEvent(span.Shard, e)
			}
		}
	}
	return errors.Join(c.Spans.Err(), d.ctx.Err())
}

func (d *digester) addEnded(c run.Contents) error {
	if c.After < d.after && c.Digest == 0 {
		return fmt.Errorf("the runs up to log index %d were merged meanwhile: verify again", c.Through)
	}
	for r, err := range c.Ended {
		if err != nil {
			return err
		}
		// A range is recorded when the shard's next token is granted.
		if token, _ := d.at.Stream(r.Shard); r.Token < token && (r.Index == 0 || r.Index > d.after) {
			d.Ended += hash(uint64(r.Shard), uint64(r.Token), uint64(r.First), uint64(r.End), r.Saves)
		}
	}
	return nil
}

// hash takes at most 7 numbers.
func hash(numbers ...uint64) uint64 {
	var b [7 * 8]byte
	for i, n := range numbers {
		binary.LittleEndian.PutUint64(b[8*i:], n)
	}
	return xxhash.Sum64(b[:8*len(numbers)])
}

func hashEvent(id wire.ShardID, e *Event) uint64 {
	return hash(uint64(id), uint64(e.Seq), uint64(e.Token), uint64(e.UnixMilli), e.Index, uint64(e.ServiceMilli), wire.EventSum(e.Data, e.SubjectLen))
}
