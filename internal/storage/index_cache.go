package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archiver"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/priority"
)

// A node keeps the indexes of its newest archived runs, as many as fit its cache. Most reads are of those, and a read of an older
// run fetches only the few KB of index that it needs. See journal/index-cache.md.

// DefaultIndexCache is the default of Options.IndexCache.
const DefaultIndexCache = 50e9

const (
	cacheEvery = time.Second
	// After a failure, the pause doubles up to this.
	longestCachePause = time.Minute
	// The copies of evicted indexes are listed after so many of the scrub's pauses, which is six hours.
	scrubPausesPerListing = 36
	// leastFileBytes is what the smallest file takes on a disk.
	leastFileBytes = 4 << 10
)

// readObjectsWithin lets jobs read the indexes that are only in the archive, until a context ends.
func (s *set) readObjectsWithin(ctx context.Context) {
	s.catalog.ReadObjectsWith(func(info run.Info) io.ReaderAt { return s.archiver.Object(ctx, info, true) })
}

// indexCache is what a set knows of its archived runs' files.
type indexCache struct {
	*set
	// all were the runs at the last look, and seen the archived ones with events. held has the sizes of those files that are not empty.
	all, seen catalog.Runs
	held      map[catalog.Run]int64
	// inherited is where the runs end that the node had when it started.
	inherited uint64
	// fitted is the room for which nothing is left to do among the runs seen, or 0.
	fitted int64
	// restored is the archiver's count at the last look.
	restored uint64
	// listedAt is when the copies of the evicted indexes were last all there, and listedIn what the node then knew of the places.
	listedAt clock.Instant
	listedIn *pb.ArchivePlaces
}

func (s *set) keepIndexCache() {
	c, ctx := indexCache{set: s}, priority.Background(s.ctx, s.upkeepIsLate)
	for pause := cacheEvery; clock.Sleep(ctx, s.cfg.Clock, pause) == nil; {
		if !s.node.archive.Any() || s.allowIfCurrent() != nil || errors.Join(c.fit(ctx), c.copyAgain(ctx)) == nil {
			pause = cacheEvery
		} else {
			pause = min(2*pause, longestCachePause)
		}
	}
}

// look notes the sizes of the files that are new.
func (c *indexCache) look() error {
	runs := c.runs()
	if restored := c.archiver.Restored(); restored != c.restored {
		c.restored, c.all, c.seen = restored, nil, nil
	}
	if catalog.Same(runs, c.all) {
		return nil
	}
	cached := slices.DeleteFunc(slices.Clone(runs), func(r catalog.Run) bool { return !r.Archived || r.Events == 0 })
	if slices.Equal(cached, c.seen) {
		c.all = runs
		return nil
	}
	held := map[catalog.Run]int64{}
	for _, r := range cached {
		size, err := c.held[r], c.ctx.Err()
		if before, _ := c.seen.Next(r.After); before != r && err == nil {
			size, err = c.catalog.FileBytes(r)
		}
		if err != nil {
			return err
		} else if size > 0 {
			held[r] = size
		}
	}
	if c.held == nil && len(cached) > 0 {
		c.inherited = cached[len(cached)-1].Through
	}
	c.all, c.seen, c.held, c.fitted = runs, cached, held, 0
	return nil
}

// fit fetches the indexes that belong in the cache, and evicts the others. The node's sets share it equally.
func (c *indexCache) fit(ctx context.Context) (failure error) {
	c.node.mu.RLock()
	share := max(c.cfg.IndexCache/int64(max(len(c.node.sets), 1)), 1)
	c.node.mu.RUnlock()
	if err := c.look(); err != nil || c.fitted == share {
		return err
	}
	// An archive of an earlier release takes days to get its locators. Until then lookups need the indexes, for which the disk has had room.
	located, behind := c.locators.Backlog(c.seen)
	room, waits := share, false
	for _, r := range slices.Backward(c.seen) {
		var err error
		if room >= 0 {
			room, err = c.keep(ctx, r, room)
		}
		// While an erasure may concern a run, only the node that has found it clean writes the copy. The others follow, or their disks would fill.
		if room < 0 && c.held[r] > 0 && (behind && located < r.Through && r.Through <= c.inherited || !c.archiver.MayIndex(r.Info) && !c.archiver.HasIndexCopy(ctx, r.Info)) {
			waits = true
		} else if room < 0 && c.held[r] > 0 {
			if err = c.evictIndex(ctx, r); err == nil {
				delete(c.held, r)
			}
		}
		// One lost object holds up no other, but an outage is not met once for each run.
		if failure = cmp.Or(failure, err); mayBeOutage(err) {
			break
		}
	}
	if failure = cmp.Or(failure, ctx.Err()); failure == nil && !waits {
		c.fitted = share
	}
	return failure
}

func mayBeOutage(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !archiver.IsDamage(err)
}

// copyAgain has the node that leads write the missing copies of the indexes that it has evicted, as after the archive was put back without them.
func (c *indexCache) copyAgain(ctx context.Context) error {
	places, now := c.node.archive.Known(), c.cfg.Clock.Now()
	if !c.archiver.Leads() || len(c.held) == len(c.seen) || places == c.listedIn && now.Sub(c.listedAt).Abs() < scrubPausesPerListing*c.cfg.ScrubPause {
		return nil
	}
	evicted := slices.DeleteFunc(slices.Clone(c.seen), func(r catalog.Run) bool { return c.held[r] > 0 })
	copied, err := c.archiver.WithIndexCopy(ctx, evicted)
	if err != nil {
		return err
	}
	for _, r := range archiver.Unmatched(evicted, copied) {
		if err := c.archiver.CheckIndexCopy(ctx, r); mayBeOutage(err) {
			return err
		}
	}
	c.listedAt, c.listedIn = now, places
	return nil
}

// keep fetches a run's index if that is missing and fits. It returns the room that is left, which is negative if it does not fit.
func (c *indexCache) keep(ctx context.Context, r catalog.Run, room int64) (int64, error) {
	if size := c.held[r]; size > 0 {
		return room - max(size, leastFileBytes), nil
	}
	c.erasure.refilling.Lock()
	defer c.erasure.refilling.Unlock()
	stored, err := run.OpenObject(r.Info, c.archiver.Object(ctx, r.Info, false))
	if err != nil {
		return room, err
	}
	size := r.Bytes - stored.IndexOffset()
	if room -= max(size, leastFileBytes); room < 0 {
		return room, nil
	} else if !c.hasRoomBeside(nil, size+Reserve) {
		return room, errors.New("the disk has no room for an index")
	} else if err = c.catalog.Refill(ctx, r, io.NewSectionReader(c.archiver.Object(ctx, r.Info, true), stored.IndexOffset(), size)); err == nil {
		c.held[r] = size
	}
	return room, err
}
