package archiver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// A versioned bucket can bring back an object that was deleted or overwritten by mistake. So while a committed object is missing
// or damaged, and an old version may have its events, they are not given up, and neither a move nor an erasure deletes that version.

// CountingObjects returns the names of a set's committed objects that count, in order.
func CountingObjects(set wire.SetID, committed []string) (names []string) {
	for _, a := range Counting(committed) {
		a.Archived = false
		names = append(names, objectPrefix(set)+a.File())
	}
	return names
}

// CommittedObjects returns those of the CountingObjects that have events.
func CommittedObjects(set wire.SetID, committed []string) []string {
	return withEvents(CountingObjects(set, committed))
}

func withEvents(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return !hasEvents(name) })
}

// lacking returns those of some names that a listing does not have.
func lacking(wanted, listing []string) []string {
	listing = slices.Sorted(slices.Values(listing))
	return slices.DeleteFunc(slices.Clone(wanted), func(name string) bool { _, listed := slices.BinarySearch(listing, name); return listed })
}

// checkNotNeeded fails if an old version overlaps one of some missing objects.
func checkNotNeeded(version string, missing []string) error {
	old, whole, _ := parseAnyObject(version)
	for _, object := range missing {
		info, _, _ := parseAnyObject(object)
		if whole && old.Events > 0 && setPrefix.FindString(object) == setPrefix.FindString(version) && info.After < old.Through && old.After < info.Through {
			return fmt.Errorf("%s is missing or does not read back, and the bucket keeps an old version of %s, which may have its events: restore that version, or else delete it", object, version)
		}
	}
	return nil
}

// eraseVersions deletes the old versions that an erasure covers. It fails if it has had to spare any.
func (ar *Archiver) eraseVersions(ctx context.Context, at place, index uint64, needed, listing []string, dirty func(name string) bool) error {
	versions, err := at.OldVersions(ctx)
	if err != nil {
		return err
	}
	unsound := ar.unsoundBeside(ctx, needed, slices.DeleteFunc(versions, func(name string) bool { return !dirty(name) }))
	return sparingMissing(append(unsound, lacking(needed, listing)...), dirty, func(match func(string) bool) error { return ar.deleteOldVersions(ctx, at, index, match) })
}

// sparingMissing has remove delete the old versions that match, but for those that are needed. It fails if it has spared any.
func sparingMissing(missing []string, match func(name string) bool, remove func(match func(name string) bool) error) (spared error) {
	err := remove(func(name string) bool {
		if !match(name) {
			return false
		}
		needed := checkNotNeeded(name, missing)
		spared = cmp.Or(spared, needed)
		return needed == nil
	})
	return cmp.Or(err, spared)
}

// neededObjects is CommittedObjects, less those of which all events are trimmed.
func (ar *Archiver) neededObjects(committed []string) []string {
	return slices.DeleteFunc(CommittedObjects(ar.cfg.ID, committed), func(name string) bool { info, _ := ar.ParseObject(name); return ar.isAllTrimmed(info) })
}

// readsBack reports whether all of one of the set's objects is sound.
func (ar *Archiver) readsBack(ctx context.Context, name string) bool {
	info, _ := ar.ParseObject(name)
	return ar.Verify(ctx, info) == nil
}

// unsoundBeside returns those of some objects that overlap one of some old versions, and do not read back.
func (ar *Archiver) unsoundBeside(ctx context.Context, objects, versions []string) []string {
	var old []run.Info
	for _, version := range versions {
		if info, ours := ar.ParseObject(version); ours && info.Events > 0 && version == ar.ObjectName(info) {
			old = append(old, info)
		}
	}
	return slices.DeleteFunc(slices.Clone(objects), func(name string) bool {
		info, _ := ar.ParseObject(name)
		return !slices.ContainsFunc(old, func(o run.Info) bool { return info.After < o.Through && o.After < info.Through }) || ar.readsBack(ctx, name)
	})
}

// CheckNoOldVersion refuses if a bucket may keep the events of a committed object that does not read back.
func (ar *Archiver) CheckNoOldVersion(ctx context.Context) error {
	needed := ar.neededObjects(ar.state().GetArchived())
	if len(needed) == 0 {
		return nil
	}
	listed, err := ar.listOwn(ctx)
	if err != nil {
		return err
	}
	places, err := ar.cfg.Places.holding()
	for _, at := range places {
		versions, err := at.OldVersions(ctx, lacking(needed, listed)...)
		if err != nil {
			return err
		}
		unsound := ar.unsoundBeside(ctx, needed, versions)
		for _, version := range versions {
			if err := checkNotNeeded(version, unsound); err != nil && !ar.readsBack(ctx, version) { // or else it has been restored
				return pb.Errorf(pb.Code_CODE_REFUSED, "%v", err)
			}
		}
	}
	return err
}
