package bundlelog

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// purgeBytes are moved at a time, so that doors' bundles wait little behind them.
const purgeBytes = 1 << 20

// Purge leaves no byte of a bundle that names a window below the given one. A segment may mix such bundles with
// later ones, or have them behind its end from an earlier use. So the later ones move to new files, and all old files go.
// Appends go on meanwhile, so the caller sets the floor first.
// If a later bundle cannot be read, it fails and keeps the old files. That bundle then counts as missing.
// Of the later bundles that were found at the start or were disowned, it keeps only those that needed says to.
func (l *Log) Purge(ctx context.Context, below uint64, needed func(wire.BundleName) (bool, error)) error {
	if err := l.storeAll([]stored{{name: wire.BundleName{}}}); err != nil { // whatever was queued is in an old file now
		return err
	}
	files, old, spares, err := l.retire()
	if err != nil {
		return err
	}
	below = l.belowFloor(below)
	for i := 0; i < len(old) && err == nil; i++ {
		err = l.moveOut(ctx, old[i], below, needed)
	}
	l.mu.Lock()
	if err != nil {
		l.segments, old = append(l.segments, old...), nil
	}
	for _, s := range old {
		l.forget(s)
	}
	l.mu.Unlock()
	for _, s := range slices.Concat(old, spares) {
		err = errors.Join(err, s.remove(l.cfg.FS))
	}
	if err != nil {
		return err
	}
	return disk.RemoveAll(l.cfg.FS, Dir, func(name string) bool { return slices.Contains(files, name) })
}

// Disown makes every bundle count as if it had been found at the start, until it is appended again.
func (l *Log) Disown() { l.disown(maps.Keys(l.places)) }

func (l *Log) disown(names iter.Seq[wire.BundleName]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name := range names {
		if p, ok := l.places[name]; ok {
			p.written = false
			l.places[name] = p
		}
	}
}

// retire takes all segments out of use, though their bundles can still be read. It lists the folder as it is then.
func (l *Log) retire() (files []string, old, spares []*segment, err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.preparing.Lock()
	defer l.preparing.Unlock()
	if files, err = l.cfg.FS.List(Dir); err != nil {
		return nil, nil, nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	old, spares = l.segments, l.all()[len(l.segments):]
	l.segments, l.spares, l.active, l.next = nil, nil, nil, nil
	return files, old, spares, nil
}

type stored struct {
	name wire.BundleName
	body []byte
}

func (l *Log) moveOut(ctx context.Context, s *segment, below uint64, needed func(wire.BundleName) (bool, error)) error {
	var batch []stored
	var inherited []wire.BundleName
	defer func() { l.disown(slices.Values(inherited)) }() // a move does not make them this process's own
	if s.unread {
		l.scanAgain(s)
	}
	size := 0
	for _, name := range s.names {
		p, _ := l.find(name, AnySum)
		if p.segment != s || name.Window < below {
			continue
		}
		if !p.written {
			if keep, err := needed(name); err != nil {
				return err
			} else if !keep {
				continue
			}
			inherited = append(inherited, name)
		}
		body, err := l.Get(name, p.sum, nil)
		if err != nil {
			return err
		}
		if batch, size = append(batch, stored{name, body}), size+len(body); size >= purgeBytes {
			if err := errors.Join(l.storeAll(batch), ctx.Err()); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	return l.storeAll(batch)
}

// scanAgain takes in the bundles that a failed read hid at the start, if they can be read now.
func (l *Log) scanAgain(s *segment) {
	seen := map[wire.BundleName]bool{} // one that has proved damaged must stay missing, or every purge would fail on it
	for _, name := range s.names {
		seen[name] = true
	}
	s.scan(func(h header, offset int64) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if _, known := l.places[h.name]; !known && !seen[h.name] {
			l.publish(s, h, offset, false)
		}
	})
}

func (l *Log) storeAll(bundles []stored) (err error) {
	done := make(chan error, len(bundles))
	for _, b := range bundles {
		l.enqueue(b.name, wire.BundleSum(b.body), b.body, true, func(err error) { done <- err })
	}
	for range bundles {
		err = errors.Join(err, <-done)
	}
	return err
}
