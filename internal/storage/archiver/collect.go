package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/splice"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// deleteGrace keeps a superseded object while the other nodes still read from it. It is cut to
// KeepLocal if that is shorter.
const deleteGrace = time.Minute

// collectsFor bounds a round that reads many successors through, since new runs wait for it.
const collectsFor = time.Minute

// sweptAtOnce is how many of the unchanged runs each of the collector's listings covers, by turns. That is about one request.
const sweptAtOnce = 900

// collector is what the node that leads knows of the objects that are no longer needed.
type collector struct {
	listedAt []string         // the ledger at the last listing
	needless map[string]int64 // since which service time, by name
	// seen is the ledger at the last listing, even if that is to be done again. The next listing is of all objects if listsAll says so.
	seen     []string
	listsAll bool
	// swept is the number of the run at which the next listing's further stretch begins.
	swept int
	// places is what the node knew of the places then.
	places *pb.ArchivePlaces
	// listedMilli is the service time of the last listing.
	listedMilli int64
	// uploadFailed says that an upload has failed since, perhaps for lack of the space that a broken one has taken.
	uploadFailed bool
	// late has the needless objects from before an erasure that the ledger did not name, until their versions are gone.
	late map[string]bool
}

func (c *collector) hasListed(committed []string) bool {
	return splice.Same(committed, c.listedAt) || slices.Equal(committed, c.listedAt)
}

// collect deletes the objects that committed runs have made needless, whoever uploaded them.
func (ar *Archiver) collect(ctx context.Context, ledger ledgerRuns) error {
	c, now, committed, archived := &ar.collector, ar.set.ServiceMilli(), ledger.names, ledger.counting
	// The runs' indexes show what they replace, so the listing waits for those.
	fetched := !slices.ContainsFunc(Unmatched(archived, ar.set.Runs()), func(a catalog.Run) bool { r, _ := ar.set.Runs().Next(a.After); return !r.Covers(a.Extent) })
	erased, grace := sets.ErasedInArchive(ar.state().GetErasure()), min(deleteGrace, ar.cfg.KeepLocal)
	lookAgain := (c.uploadFailed || erased != 0 && len(committed) > 0) && (time.Duration(now-c.listedMilli)*time.Millisecond).Abs() >= max(grace, leastListingPause)
	places, moving := ar.cfg.Places.Known(), ar.cfg.Places.moving()
	if places != c.places {
		c.places, c.listedAt, c.needless, c.listsAll = places, nil, nil, c.listsAll || c.places != nil
	}
	if fetched && (lookAgain || !c.hasListed(committed)) {
		names, err := ar.listOwn(ctx, ar.toList(ledger)...)
		if errors.Is(err, errNotAttached) { // the set has no object with events
			c.listedAt, c.listedMilli, c.uploadFailed = committed, now, false
			return nil
		} else if err != nil {
			return err
		}
		needless := map[string]int64{}
		for _, name := range names {
			info, ours := ar.ParseObject(name)
			if moving && name != ar.ObjectName(info) {
				continue // it may be the upload of a move
			} else if ours && isProbe(info) {
				needless[name] = cmp.Or(c.needless[name], now+probeGrace.Milliseconds()) // its node may still be using it
			}
			if a, _ := archived.Next(info.After); isIndexCopy(name) && a.Info == info {
				continue
			}
			// Other names with a committed run's stem are left over from broken uploads.
			if a, ok := archived.Next(info.After); ours && ok && name != ar.ObjectName(a.Info) && (a.Info == info || ar.replaces(a.Info, info)) {
				if _, seen := c.needless[name]; !seen && info.After < erased && !slices.Contains(committed, info.Name()) {
					c.late[name] = true
				}
				needless[name] = cmp.Or(c.needless[name], now)
			} else if ours && c.uploadFailed && name != ar.ObjectName(info) && !isIndexCopy(name) && ar.holdsLocally(info) {
				needless[name] = cmp.Or(c.needless[name], now)
			}
		}
		c.listedAt, c.listedMilli, c.needless, c.uploadFailed = committed, now, needless, false
		c.seen, c.listsAll = committed, false
	}
	checked, began := successors{}, ar.cfg.Clock.Now()
	for _, name := range slices.SortedFunc(maps.Keys(c.needless), inOrderOfDeletion) {
		if len(checked) > 0 && ar.cfg.Clock.Now().Sub(began) > collectsFor {
			break
		} else if now-c.needless[name] >= grace.Milliseconds() {
			if err := ar.deleteObject(ctx, name, checked); errors.Is(err, errUnsound) {
				c.listedAt = nil // the successor may be put back
			} else if err != nil {
				return err
			}
			delete(c.needless, name)
			info, _ := ar.ParseObject(name)
			if _, isNote := archive.NotedObject(name); isNote {
				delete(checked, info) // its upload may have ended since that object was read
			}
			if slices.Contains(committed, info.Name()) {
				c.listedAt = nil // a store may go on listing it
			}
		}
	}
	return nil
}

// inOrderOfDeletion puts the notes of uploads first, since an upload may yet replace a successor. The rest go by name, so that an object goes soon after its successor was read.
func inOrderOfDeletion(a, b string) int {
	rank := func(name string) int {
		if _, isNote := archive.NotedObject(name); isNote {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a, b))
}

// holdsLocally reports whether a run, or one that has taken its place, is on this node's disk.
func (ar *Archiver) holdsLocally(info run.Info) bool {
	r, ok := ar.set.Settled().Next(info.After)
	return ok && !r.Archived && (r.Info == info || ar.replaces(r.Info, info))
}

// collected returns those of the superseded runs that the collector has seen to. The ledger names the others until then,
// or else their objects would pass for late ones.
func (ar *Archiver) collected(committed, superseded []string) []string {
	if !ar.collector.hasListed(committed) {
		return nil
	}
	return slices.DeleteFunc(superseded, func(name string) bool {
		info, _ := run.ParseName(name)
		_, waits := ar.collector.needless[ar.ObjectName(info)]
		return waits
	})
}

// replaces reports whether a committed run makes an object needless. Log indexes do not show that, since an object that
// only lost entries named may have the same ones, and hold the last copy of their events. So it must end at a cut of
// this history. A run of format version 1 has no digest.
func (ar *Archiver) replaces(committed, object run.Info) bool {
	if !committed.Supersedes(object) {
		return false
	} else if object.Digest == 0 || object.Through == committed.Through {
		return object.Digest == 0 || object.Digest == committed.Digest
	}
	r, _ := ar.set.Runs().Next(object.Through - 1)
	h, err := ar.cfg.Catalog.Hold(r)
	if err != nil {
		return false
	}
	defer h.Release()
	return slices.ContainsFunc(h.Cuts(), func(c run.Cut) bool { return c.Index == object.Through && c.Digest == object.Digest })
}

// namesOf returns a range with the set's objects that begin in a stretch of the log.
func (ar *Archiver) namesOf(after, through uint64) archive.Range {
	const width, tooWide = 12, 1e12 // longer numbers do not sort as their names do
	prefix := ar.objectPrefix()
	r := archive.Range{After: fmt.Sprintf("%s%0*d", prefix, width, after), Before: fmt.Sprintf("%s%0*d", prefix, width, through)}
	if runs := ar.set.Runs(); len(runs) > 0 && runs[len(runs)-1].Through >= tooWide {
		return archive.Range{After: prefix, Before: prefix + ":"}
	} else if through >= tooWide {
		r.Before = prefix + ":"
	}
	return r
}

// toList returns where the collector looks: at what has changed since it last did, at what it has yet to delete, past the newest
// run, and at a further stretch, in which a former leader may have left something.
func (ar *Archiver) toList(ledger ledgerRuns) (ranges []archive.Range) {
	c, runs := &ar.collector, ledger.counting
	if c.listsAll {
		return nil
	} else if len(runs) <= sweptAtOnce {
		return []archive.Range{ar.namesOf(0, math.MaxUint64)}
	}
	var added []string
	if c.seen == nil {
		c.swept = rand.IntN(len(runs)) //nolint:gosec // so that leaders who change often still cover everything
	} else {
		_, added = splice.Diff(c.seen, ledger.names)
	}
	for _, name := range slices.Concat(added, ledger.superseded) {
		info, _ := run.ParseName(name)
		ranges = append(ranges, ar.namesOf(info.After, info.Through))
	}
	for name := range c.needless {
		ranges = append(ranges, archive.Around(name))
	}
	for _, r := range ar.Replacements() { // their uploads may have been broken
		ranges = append(ranges, ar.namesOf(r.After, r.Through))
	}
	var from uint64
	if c.swept < len(runs) {
		from = runs[c.swept].After
	} else {
		c.swept = 0
	}
	c.swept = min(c.swept+sweptAtOnce, len(runs))
	return append(ranges, ar.namesOf(from, runs[c.swept-1].Through), ar.namesOf(runs[len(runs)-1].After, math.MaxUint64))
}
