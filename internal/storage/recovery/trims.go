package recovery

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// trimsAtOnce streams take the state machine about 100 µs.
const trimsAtOnce = 2048

// freed has, for the streams that lack events which the state keeps, the number after the last of those.
type freed struct {
	mu   sync.Mutex
	ends map[wire.ShardID]wire.Seq
}

// RollForward commits the trims that some runs of this history show, and that a vouch of version 4 has lost. The folder may be in use.
func RollForward(ctx context.Context, folder Folder, order Order, runs catalog.Runs) error {
	e := &entry{Folder: folder, Order: order, ctx: ctx, fork: math.MaxUint64}
	if err := e.loadStreams(); err != nil {
		return err
	}
	return e.rollForward(runs, nil)
}

// rollForward reads the index of each run, and commits the trims that they show. The objects come last, since other nodes
// take a committed one in the place of their own copies.
func (e *entry) rollForward(runs catalog.Runs, objects []object) error {
	found := freed{ends: map[wire.ShardID]wire.Seq{}}
	var tasks errgroup.Group
	tasks.SetLimit(max(e.Cores, 1))
	for _, r := range runs {
		tasks.Go(func() error {
			if !e.Catalog.HasIndex(r) {
				if err := e.Archive.RestoreIfDamaged(e.ctx, r); err != nil {
					return err
				}
			}
			h, err := e.Catalog.Hold(r)
			if err == nil {
				defer h.Release()
				err = e.findFreed(h.Reader, e.isLost(r), &found)
			}
			if e.isDamage(r, err) {
				return nil // a peer's copy replaces it
			}
			return err
		})
	}
	var names []string
	for _, o := range objects {
		tasks.Go(func() error { return e.findFreed(o.Reader, o.straddles, &found) })
		if !o.straddles {
			names = append(names, o.Name())
		}
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(found.ends)), trimsAtOnce) {
		trims := new(pb.RolledForward)
		for _, id := range ids {
			trims.ShardIds, trims.Before = append(trims.ShardIds, uint32(id)), append(trims.Before, uint64(found.ends[id]))
		}
		if err := e.Commit(trims); err != nil {
			return err
		}
	}
	if len(found.ends) > 0 {
		e.Logger.Warn("entries that the log has lost had trimmed streams and freed their events, so those trims hold", "streams", len(found.ends))
	}
	if len(names) == 0 {
		return nil
	}
	return e.Commit(&pb.RolledForward{Archived: names})
}

// mayShowLostTrims leaves out the runs that the log names and whose indexes are only in the archive. Their trims were committed before
// they were, and a year of those indexes takes hours to read.
func (e *entry) mayShowLostTrims() catalog.Runs {
	committed := archiver.Counting(e.GetState().GetArchived())
	return slices.DeleteFunc(slices.Clone(e.Catalog.Runs()), func(r catalog.Run) bool {
		named, _ := committed.Next(r.After)
		return named == r && !e.Catalog.HasIndex(r)
	})
}

func (e *entry) findFreed(r *run.Reader, lost bool, found *freed) error {
	spans := r.Seek(nil, 0, 0)
	defer spans.Close()
	for spans.Next() && e.ctx.Err() == nil {
		span := spans.Span()
		if !span.Trimmed || span.Gap || e.GetOldVouch() != 0 && span.LastIndex >= e.GetOldVouch() {
			continue
		} else if lost {
			span = e.fit(span)
		}
		if first := e.stream(span.Shard).First; first != 0 && max(span.First, first) < span.End {
			found.mu.Lock()
			found.ends[span.Shard] = max(found.ends[span.Shard], span.End)
			found.mu.Unlock()
		}
	}
	return cmp.Or(spans.Err(), e.ctx.Err())
}

// endsOf returns where a run ends, and where its parts met.
func endsOf(r catalog.Run, index *run.Reader) []run.Cut {
	return append(slices.Clone(index.Cuts()), run.Cut{Index: r.Through, Digest: r.Digest})
}
