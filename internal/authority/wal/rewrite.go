package wal

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// rewriteBytes are moved with one write, which a Save may have to wait for.
const rewriteBytes = 1 << 20

// Rewrite moves the log to new files and removes all the old ones, so that no byte is left of an entry that had been
// compacted or replaced, or of an earlier snapshot. Other calls may go on meanwhile. After a failure or a crash the log is whole, in old files and new.
func (l *Log) Rewrite(ctx context.Context) error {
	old, err := l.stopRecycling()
	if err == nil {
		err = l.rollPast(old)
	}
	last, _ := l.Last()
	for next := uint64(0); err == nil && max(next, l.First()) <= last; {
		next, err = l.move(max(next, l.First()), last, old)
		err = errors.Join(err, ctx.Err())
	}
	if err == nil {
		err = errors.Join(l.disown(old), l.removeOldSnapshots(ctx))
	}
	if err != nil {
		return err
	}
	l.maintaining.Lock()
	defer l.maintaining.Unlock()
	if err := errors.Join(l.Err(), l.dropObsolete()); err != nil {
		return err
	}
	return disk.RemoveAll(l.fs, logDir, func(name string) bool { // whatever an earlier removal failed at
		var id uint32
		_, err := fmt.Sscanf(name, "%x.", &id)
		return err == nil && id <= old && logDir+"/"+name == segmentName(id)
	})
}

// removeOldSnapshots makes sure of what Install leaves to chance, since the next Open would do it too.
// It first waits for the snapshots that are being written, since one that a peer sends may be old.
func (l *Log) removeOldSnapshots(ctx context.Context) error {
	if err := errors.Join(l.drafts.Wait(ctx), l.drafts.Sweep()); err != nil {
		return err
	}
	l.installing.Lock()
	defer l.installing.Unlock()
	return disk.RemoveAll(l.fs, SnapshotDir, func(name string) bool {
		return path.Ext(name) == ".snap" && path.Join(SnapshotDir, name) != l.Snapshot().name()
	})
}

// stopRecycling removes the free segments, and keeps the others from becoming free ones. It returns their highest id.
func (l *Log) stopRecycling() (highest uint32, _ error) {
	l.maintaining.Lock()
	defer l.maintaining.Unlock()
	if err := l.Err(); err != nil {
		return 0, err
	}
	l.mu.Lock()
	for id, s := range l.segments {
		s.tainted, highest = true, max(highest, id)
	}
	l.free, l.largestFree = nil, 0
	l.mu.Unlock()
	return highest, disk.RemoveAll(l.fs, logDir, func(name string) bool {
		var id uint32
		_, err := fmt.Sscanf(logDir+"/"+name, freeFormat, &id)
		return err == nil
	})
}

func (l *Log) rollPast(old uint32) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	for l.active != nil && l.active.id <= old {
		if err := l.Err(); err != nil {
			return err
		}
		if err := l.roll(false); err != nil {
			return err
		}
		if err := l.write(l.summary(), nil, func(place) {}); err != nil {
			return err
		}
	}
	return nil
}

// move writes some entries again if they lie in old segments, and returns the index to go on from.
func (l *Log) move(from, last uint64, old uint32) (next uint64, _ error) {
	end, _ := l.Last()
	if end = min(end, last); end < from { // a new leader's entries have replaced the rest
		return last + 1, nil
	}
	const most = 4096 // entries, which keeps the write's header small
	entries, err := l.Entries(from, min(end+1, from+most), rewriteBytes)
	if errors.Is(err, ErrCompacted) || errors.Is(err, ErrUnavailable) {
		return from, nil
	} else if err != nil {
		return 0, err
	}
	next = from + uint64(len(entries))
	return next, l.writeAgain(entries, func(p place) bool { return p.segment <= old })
}

// disown makes the old segments obsolete. It first records any compaction, since move passed over those entries.
func (l *Log) disown(old uint32) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.commit(l.summary(), nil, func(place) {}); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(l.places, func(p place) bool { return p.segment <= old }) {
		return errors.New("wal: an entry is still in an old segment")
	}
	for id, s := range l.segments {
		if id <= old {
			s.highest = 0
		}
	}
	return nil
}
