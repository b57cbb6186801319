package archiver

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A versioned bucket can bring back an object that was deleted by mistake. So while a committed object is missing, and an old
// version may have its events, they are not given up, and neither a move nor an erasure deletes that version.

// CommittedObjects returns the names of a set's committed objects that count, and have events.
func CommittedObjects(set wire.SetID, committed []string) (names []string) {
	for _, a := range Counting(committed) {
		if a.Archived = false; a.Events > 0 {
			names = append(names, objectPrefix(set)+a.File())
		}
	}
	return names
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
			return fmt.Errorf("%s is missing, and the bucket keeps an old version of %s, which may have its events: restore that version, or else delete it", object, version)
		}
	}
	return nil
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

// CheckNoOldVersion refuses if a bucket may keep the events of a committed object that some Objects lack.
func (ar *Archiver) CheckNoOldVersion(ctx context.Context, objects []Listed) error {
	var names []string
	for _, o := range objects {
		names = append(names, o.Name)
	}
	missing := lacking(ar.neededObjects(ar.state().GetArchived()), names)
	if len(missing) == 0 {
		return nil
	}
	places, err := ar.cfg.Places.holding()
	for _, at := range places {
		versions, err := at.OldVersions(ctx)
		if err != nil {
			return err
		}
		for _, version := range lacking(versions, names) {
			if err := checkNotNeeded(version, missing); err != nil {
				return pb.Errorf(pb.Code_CODE_REFUSED, "%v", err)
			}
		}
	}
	return err
}
