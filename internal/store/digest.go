package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
	"github.com/driftproof/driftproof/internal/wire"
)

const digestStretches = 64

// Checkpoint is what the state machine had at one log index, as far as history depends on it.
type Checkpoint struct {
	Index uint64
	// Archived is the ledger's list of runs.
	Archived []string
	// Streams are by id.
	Streams []StreamState
}

// StreamState is a stream's latest token and its first kept number.
type StreamState struct {
	Token wire.Token
	First wire.Seq
}

// Digest sums up history at a Checkpoint. Each sum adds up hashes, so it does not depend on the
// order in which a server meets the events, and so not on how far it has sealed or merged.
type Digest struct {
	// Archived is the index through which events are in object storage, and are left out.
	Archived uint64
	Events   uint64
	// Stretches has a sum for each of some equal stretches of the log above Archived.
	Stretches [digestStretches]uint64
	Ended     uint64
}

// KeepTrimmed keeps the events that are trimmed from now on, until release is called.
func (s *Store) KeepTrimmed() (release func()) {
	s.keepTrimmed.Add(1)
	return sync.OnceFunc(func() { s.keepTrimmed.Add(-1) })
}

// Digest reads all the history on this server's disk. The caller has called KeepTrimmed at the checkpoint.
func (s *Store) Digest(ctx context.Context, at Checkpoint) (Digest, error) {
	if err := s.WaitVisible(ctx, at.Index); err != nil {
		return Digest{}, err
	}
	archived, _ := sortLedger(at.Archived)
	var d digester
	err := s.attempt(ctx, func() error {
		d = digester{ctx: ctx, at: at, Digest: Digest{Archived: archived.Reach(catalog.Origin)}}
		ss, err := s.sources(catalog.Origin, at.Index)
		if err != nil {
			return err
		}
		defer ss.release()
		// This may take hours, so whatever a merge could remove is opened now.
		opened := make([]run.Contents, len(ss.list))
		defer func() {
			for _, c := range opened {
				if c.Spans != nil {
					c.Spans.Close()
				}
			}
		}()
		for i, source := range ss.list {
			if source.run.Level < topLevel && err == nil {
				opened[i], err = s.open(ctx, ss, i, 0, 0)
			}
		}
		for i := len(opened) - 1; i >= 0 && err == nil; i-- {
			if opened[i].Spans == nil {
				if opened[i], err = s.open(ctx, ss, i, 0, 0); err != nil {
					break
				}
			}
			err = errors.Join(d.addEvents(opened[i]), d.addEnded(opened[i]))
			opened[i].Spans.Close()
			opened = slices.Delete(opened, i, i+1)
			ss.releaseLast()
		}
		return err
	})
	return d.Digest, err
}

type digester struct {
	Digest
	ctx  context.Context
	at   Checkpoint
	head []byte
}

func (d *digester) hash(numbers ...uint64) uint64 {
	d.head = d.head[:0]
	for _, n := range numbers {
		d.head = binary.LittleEndian.AppendUint64(d.head, n)
	}
	return xxhash.Sum64(d.head)
}

func (d *digester) addEvents(c run.Contents) error {
	for c.Through > d.Archived && d.ctx.Err() == nil && c.Spans.Next() {
		span := c.Spans.Span()
		if int(span.Shard) >= len(d.at.Streams) || span.End <= d.at.Streams[span.Shard].First || span.LastIndex <= d.Archived {
			continue
		}
		if span.Trimmed {
			return fmt.Errorf("event %d of stream %d was trimmed away after log index %d: verify again", span.End-1, span.Shard, d.at.Index)
		}
		events, err := c.Spans.Events()
		if err != nil {
			return err
		}
		for _, e := range events {
			if e.Seq >= d.at.Streams[span.Shard].First && d.Archived < e.Index && e.Index <= d.at.Index {
				d.Events++
				d.Stretches[(e.Index-d.Archived-1)*digestStretches/(d.at.Index-d.Archived)] += d.hash(uint64(span.Shard),
					uint64(e.Seq), uint64(e.Token), uint64(e.UnixMilli), e.Index, uint64(e.ServiceMilli), xxhash.Sum64(e.Data))
			}
		}
	}
	return errors.Join(c.Spans.Err(), d.ctx.Err())
}

func (d *digester) addEnded(c run.Contents) error {
	for r, err := range c.Ended {
		if err != nil {
			return err
		}
		// A range is recorded when the shard's next token is granted.
		if int(r.Shard) < len(d.at.Streams) && r.Token < d.at.Streams[r.Shard].Token {
			d.Ended += d.hash(uint64(r.Shard), uint64(r.Token), uint64(r.First), uint64(r.End))
		}
	}
	return nil
}
