package storage

import (
	"errors"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A log that loses its end may stop inside a window that was sealed long ago. Its remaining verdicts still
// count, but their bundles have been dropped, and only the run that is being set aside has their events. So
// those bundles are made again from it. They have other bytes and no cursors, and so go by another name.

// rebuiltName binds the name to the verdict's history, since its checksum does not cover the bundle.
func rebuiltName(v *pb.Verdict) wire.BundleName {
	name := nameOf(v)
	name.Door ^= hash(v.GetDigest())
	return name
}

// anyRebuilt reports whether a bundle in a run's stretch of the job's window has been made again.
func (j job) anyRebuilt(r catalog.Run) bool {
	return slices.ContainsFunc(j.window.Verdicts(r.After, r.Through), func(v *pb.Verdict) bool {
		written, _ := j.log.Has(rebuiltName(v), bundlelog.AnySum)
		return written
	})
}

// rebuiltBundle is a verdict's bundle, as far as a run has its events.
type rebuiltBundle struct {
	*pb.Verdict
	standIns, events []streamEvent
}

type streamEvent struct {
	shard wire.ShardID
	Event
}

// rebuiltBundles has them by log index.
type rebuiltBundles map[uint64]*rebuiltBundle

// rebuildBundles returns the bundles that held verdicts lack, and of which a run has events.
func (j job) rebuildBundles(r catalog.Run, h *catalog.Handle) (rebuiltBundles, error) {
	lacking := rebuiltBundles{}
	l := j.layout.Load()
	for _, w := range l.windows {
		startsAlike := func(c run.Cut) bool { return c.Index == w.After && c.Digest == w.AfterDigest }
		if !startsAlike(run.Cut{Index: r.After, Digest: r.AfterDigest}) && !slices.ContainsFunc(h.Cuts(), startsAlike) {
			continue
		}
		for _, v := range w.Verdicts(max(r.After, l.chain.Sealed), r.Through) {
			if _, synced := j.inLog(v); !synced {
				lacking[v.GetIndex()] = &rebuiltBundle{Verdict: v}
			}
		}
	}
	spans := h.Seek(j.blocks(j.ctx, r, h, scan), 0, 0)
	defer spans.Close()
	for len(lacking) > 0 && spans.Next() {
		if j.progressed(); spans.Span().Trimmed || spans.Span().LastIndex <= l.chain.Sealed {
			continue
		}
		events, err := spans.Events()
		if err = errors.Join(err, j.ctx.Err()); err != nil {
			return nil, err
		}
		for _, e := range events {
			// An entry that took the place of a lost one has other times.
			if b := lacking[e.Index]; b != nil && e.UnixMilli == b.GetUnixMs() && e.ServiceMilli == b.GetServiceMs() {
				e.Data = slices.Clone(e.Data)
				b.events = append(b.events, streamEvent{spans.Span().Shard, e})
			}
		}
	}
	maps.DeleteFunc(lacking, func(_ uint64, b *rebuiltBundle) bool { return len(b.events) == 0 })
	return lacking, spans.Err()
}

func (b *rebuiltBundle) build() *wire.BundleBuilder {
	builder := new(wire.BundleBuilder)
	for left := slices.Concat(b.standIns, b.events); len(left) > 0; {
		isMark := func(e streamEvent) bool { return e.Token == goneToken && len(e.Data) == 0 }
		e, n := left[0], 1
		if !isMark(e) {
			addRebuilt(builder, b.Verdict, e.shard, e.Event)
		} else {
			for n < len(left) && isMark(left[n]) && left[n].shard == e.shard && left[n].Seq == e.Seq+wire.Seq(n) {
				n++
			}
			addGap(builder, b.Verdict, e.shard, e.Seq, e.Seq+wire.Seq(n))
		}
		left = left[n:]
	}
	return builder
}
