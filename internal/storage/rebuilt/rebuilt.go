// Package rebuilt makes bundles that take the place of a verdict's own, which is on no disk. They have other bytes and no
// cursors, and so go by another name. Their events come from a run, or are marks for events that are gone.
package rebuilt

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/storage/window"
)

// Name binds a rebuilt bundle's name to the verdict's history, since the verdict's checksum does not cover it.
func Name(v *pb.Verdict) wire.BundleName {
	name, _, _ := wire.ParseBundleName(v.GetName()) // a garbled one is found nowhere
	name.Door ^= xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, v.GetDigest()))
	return name
}

// Store returns once a rebuilt bundle is synced.
func Store(log *bundlelog.Log, v *pb.Verdict, body []byte) error {
	stored := make(chan error, 1)
	log.Append(Name(v), wire.BundleSum(body), body, func(err error) { stored <- err })
	return <-stored
}

// Bundle is what there is of a verdict's bundle.
type Bundle struct {
	*pb.Verdict
	// Events are in the order of (stream, number), with the marks among them.
	Events []Event
	// Confirmed says that a run has an event of this very entry.
	Confirmed bool
}

// Event is an event or a mark of some stream.
type Event struct {
	Shard wire.ShardID
	run.Event
}

// Gather returns a Bundle for each of some consecutive verdicts that has one, with the events that a run has of it.
// Unless fit is nil, each trimmed span goes through it, and what is left of that is marked in the bundle of its last event.
func Gather(ctx context.Context, spans run.Cursor, verdicts []*pb.Verdict, fit func(run.Span) run.Span) ([]*Bundle, error) {
	var bundles []*Bundle
	byIndex := map[uint64]*Bundle{}
	for _, v := range verdicts {
		if len(v.GetName()) > 0 && window.HasBundle(v) {
			byIndex[v.GetIndex()] = &Bundle{Verdict: v}
			bundles = append(bundles, byIndex[v.GetIndex()])
		}
	}
	var passed *wire.ShardID // the rest of this stream is later than the verdicts
	for len(bundles) > 0 && ctx.Err() == nil && spans.Next() {
		span := spans.Span()
		if span.Trimmed && fit != nil {
			if span = fit(span); span.First < span.End && byIndex[span.LastIndex] != nil {
				b := byIndex[span.LastIndex]
				b.Events = append(b.Events, markOf(span))
			}
		}
		if span.Trimmed || span.LastIndex < bundles[0].GetIndex() || passed != nil && *passed == span.Shard {
			continue
		} else if span.LastIndex > bundles[len(bundles)-1].GetIndex() {
			passed = &span.Shard
		}
		events, err := spans.Events()
		if err != nil {
			return nil, err
		}
		for _, e := range events {
			// An entry that took the place of a lost one has other times.
			if b := byIndex[e.Index]; b != nil && e.UnixMilli == b.GetUnixMs() && e.ServiceMilli == b.GetServiceMs() {
				e.Data = slices.Clone(e.Data)
				b.Events, b.Confirmed = append(b.Events, Event{span.Shard, e}), true
			}
		}
	}
	return bundles, cmp.Or(spans.Err(), ctx.Err())
}

// Body returns the bundle as it is stored.
func (b *Bundle) Body() []byte {
	builder := Builder{Verdict: b.Verdict}
	for left := b.Events; len(left) > 0; {
		e, n := left[0], 1
		if !isGap(e) {
			builder.Add(e)
		} else {
			for n < len(left) && isGap(left[n]) && left[n].Shard == e.Shard && left[n].Seq == e.Seq+wire.Seq(n) {
				n++
			}
			builder.AddGap(e.Shard, e.Seq, e.Seq+wire.Seq(n))
		}
		left = left[n:]
	}
	return builder.Body()
}

// Builder puts appends at the places that a verdict does not skip.
type Builder struct {
	Verdict *pb.Verdict
	bundle  wire.BundleBuilder
}

// Add adds one event.
func (b *Builder) Add(e Event) {
	b.add(&wire.Append{Shard: e.Shard, Token: e.Token, Seq: e.Seq, Count: 1}, wire.AppendAbout(nil, string(e.Subject()), e.Payload()))
}

// AddGap marks each number from first up to end as lost. Many share an append, so that each takes only a byte.
func (b *Builder) AddGap(shard wire.ShardID, first, end wire.Seq) {
	const marksAtOnce = 4 << 10
	mark := wire.AppendEvent(nil, nil)
	for ; first < end; first += marksAtOnce {
		count := min(end-first, marksAtOnce)
		b.add(&wire.Append{Shard: shard, Token: GoneToken, Seq: first, Count: uint32(count)}, slices.Repeat(mark, int(count)))
	}
}

func (b *Builder) add(a *wire.Append, events []byte) {
	for b.skips() {
		b.bundle.Add(new(wire.Append), nil)
	}
	b.bundle.Add(a, events)
}

func (b *Builder) skips() bool {
	_, skipped := slices.BinarySearch(b.Verdict.GetSkipped(), uint32(b.bundle.Len()))
	return skipped
}

// Body returns the bundle as it is stored.
func (b *Builder) Body() []byte { return b.bundle.AppendStored(nil) }
