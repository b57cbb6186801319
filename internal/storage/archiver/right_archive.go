package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// All nodes may share an archive that is not the set's own, such as an empty bucket or a mistyped prefix. Once a set has archived a run, it
// uploads only to a place that shows a sign of that: a committed run, or a marker. So no other place ever comes to show one.
// In a folder, the cluster's own folder is the marker. See journal/archive-checks.md.

// checkListed fails unless one listing shows a run's object, any others that are named, and that this is the set's archive. Two requests may reach two places.
//
// An upload that has gone astray leaves a copy in the wrong bucket, and its name is committed once it has reached the right one too.
// So one committed run does not prove a bucket with no marker. It must have all that this run does not replace.
func (ar *Archiver) checkListed(ctx context.Context, info run.Info, also ...string) error {
	archived := Counting(ar.state().GetArchived())
	names, err := ar.listWith(ctx, also...)
	if err != nil {
		return err
	} else if name := ar.ObjectName(info); !slices.Contains(names, name) {
		return errNotListed(name)
	}
	return ar.checkOwn(names, archived, info)
}

// checkOwn fails unless a listing is of the set's archive, into which a run is to go or has gone. archived is from before the listing.
func (ar *Archiver) checkOwn(names []string, archived catalog.Runs, info run.Info) error {
	if ar.cfg.Store.IsFolder() {
		return nil // the listing was of the cluster's own folder
	} else if ar.listsMarker(names) {
		return nil
	}
	signs := signsAmong(archived)
	others := slices.DeleteFunc(slices.Clone(signs), func(a catalog.Run) bool { return info.Supersedes(a.Info) })
	if ar.knowsMarker() || len(signs) > 0 && (!ar.listsAny(names, signs) || !ar.listsAll(names, others)) {
		return ar.errNoMarker()
	}
	return nil
}

// A store may list a new object late. A node waits this long for that, with pauses that double.
const longestListingLag, firstRelistPause, lastRelistPause = 2 * time.Minute, 20 * time.Millisecond, 2 * time.Second

// listWith returns a listing that has some objects which were just written. It waits for them, unless one does not exist:
// their names are random, so the next round could only begin again with others.
func (ar *Archiver) listWith(ctx context.Context, written ...string) ([]string, error) {
	store, waited := ar.cfg.Store, time.Duration(0)
	for pause := firstRelistPause; ; waited, pause = waited+pause, min(2*pause, lastRelistPause) {
		names, err := store.List(ctx)
		i := slices.IndexFunc(written, func(name string) bool { return !slices.Contains(names, name) })
		if err != nil || i < 0 {
			return names, err
		} else if waited >= longestListingLag || errors.Is(ar.readFirstByte(ctx, written[i]), fs.ErrNotExist) {
			return nil, errNotListed(written[i])
		} else if err := clock.Sleep(ctx, ar.cfg.Clock, pause); err != nil {
			return nil, err
		}
	}
}

func (ar *Archiver) readFirstByte(ctx context.Context, name string) error {
	_, err := ar.cfg.Store.Reader(ctx, name, 1, false).ReadAt(make([]byte, 1), 0)
	return err
}

func errNotListed(name string) error {
	return fmt.Errorf("the archive does not list %s: check that it is the right one, and is mounted", name)
}

// claimArchive has a node with no peers, which can ask nobody whether they see its uploads, make sure of the archive before the first.
func (ar *Archiver) claimArchive(archived catalog.Runs) error {
	if len(archived) > 0 || len(ar.set.Peers()) > 0 {
		return nil
	}
	return ar.cfg.Store.Claim()
}

// checkDestination fails if a run might be uploaded to another place than the set's archive. One that is committed
// already, supersedes one that is, or has no events, may be about to replace the only object, which was lost.
func (ar *Archiver) checkDestination(ctx context.Context, r catalog.Run) error {
	archived := Counting(ar.state().GetArchived())
	if len(ar.set.Peers()) == 0 || len(archived) > 0 {
		if err := ar.cfg.Store.CheckPresent(); err != nil {
			return err
		}
	}
	if len(archived) == 0 {
		if err := ar.checkFirstPlace(ctx); err != nil {
			return err
		}
	}
	if a, covered := archived.Next(r.After); len(archived) == 0 || r.Events > 0 && a.Info != r.Info {
		if err := ar.checkSameArchive(ctx, archived); !errors.Is(err, errOtherArchive) || !covered || !r.Supersedes(a.Info) {
			return err
		}
	}
	_, err := ar.listOwnArchive(ctx, archived)
	return err
}

// checkSameArchive fails unless the archive is shared, has any marker that this node knows, and holds one of the cluster's committed runs, if there are any.
func (ar *Archiver) checkSameArchive(ctx context.Context, archived catalog.Runs) error {
	signs := signsAmong(archived)
	if len(signs) > 0 && ar.Find(ctx, signs[len(signs)-1].Info) != nil || len(signs) == 0 && len(ar.otherSets) > 0 {
		if names, err := ar.cfg.Store.List(ctx); err != nil {
			return err
		} else if !ar.listsAny(names, signs) && !ar.listsOtherSet(names) {
			return errOtherArchive
		}
	}
	if err := ar.checkMarker(ctx); err != nil {
		return err
	}
	return ar.checkShared(ctx)
}

func (ar *Archiver) listsOtherSet(names []string) bool {
	return slices.ContainsFunc(ar.otherSets, func(name string) bool { return slices.Contains(names, name) })
}

var errOtherArchive = errors.New("the archive holds none of the runs that were moved there: check that it is the right one, and is mounted")

// listOwnArchive lists the archive, and fails unless it is shared and is the set's own, though it may have lost every run.
func (ar *Archiver) listOwnArchive(ctx context.Context, archived catalog.Runs) ([]string, error) {
	store := ar.cfg.Store
	names, err := store.List(ctx)
	switch {
	case err != nil:
	case store.IsFolder():
		err = store.CheckPresent()
	case ar.listsMarker(names):
	case !ar.listsAny(names, signsAmong(archived)):
		err = fmt.Errorf("%w. If all of it is lost, create an object named %q under the cluster's id in it", errOtherArchive, ar.markerName())
	case ar.knowsMarker(): // those runs may be uploads that went astray
		err = ar.errNoMarker()
	}
	if err != nil {
		return nil, err
	}
	return names, ar.checkShared(ctx)
}

// signsAmong returns the committed runs that show an archive to be the set's. An earlier release uploaded those with no events anywhere.
func signsAmong(archived catalog.Runs) catalog.Runs {
	if withEvents := slices.DeleteFunc(slices.Clone(archived), func(a catalog.Run) bool { return a.Events == 0 }); len(withEvents) > 0 {
		return withEvents
	}
	return archived
}

// SignsForFirstRun returns the names of a few objects by which a set that has archived nothing knows the cluster's archive.
func SignsForFirstRun(set wire.SetID, committed []*pb.ArchivedRun) []string {
	const few = 8
	if slices.ContainsFunc(committed, func(r *pb.ArchivedRun) bool { return r.GetSet() == uint32(set) }) {
		return nil
	}
	var withEvents, empty []string
	for _, r := range slices.Backward(committed) {
		info, _ := run.ParseName(r.GetName())
		name := objectPrefix(wire.SetID(r.GetSet())) + catalog.Run{Info: info}.File()
		if info.Events == 0 {
			empty = append(empty, name)
		} else if withEvents = append(withEvents, name); len(withEvents) == few {
			break
		}
	}
	if len(withEvents) > 0 {
		return withEvents
	}
	return empty[:min(len(empty), few)]
}

// checkArchiveToErase is checkSameArchive for an erasure, which must also end in an archive that is too full for a probe.
// There this node must list every committed run, and a majority must find the latest.
func (ar *Archiver) checkArchiveToErase(ctx context.Context, archived catalog.Runs) error {
	err := ar.checkSameArchive(ctx, archived)
	if signs := signsAmong(archived); errors.Is(err, errNoProbe) && len(signs) > 0 {
		if names, failed := ar.cfg.Store.List(ctx); failed == nil && ar.listsAll(names, signs) {
			return ar.askMajorityToFind(ctx, signs[len(signs)-1].Info)
		}
	}
	return err
}

func (ar *Archiver) listsAll(names []string, runs catalog.Runs) bool {
	sorted := slices.Sorted(slices.Values(names))
	return !slices.ContainsFunc(runs, func(r catalog.Run) bool {
		_, listed := slices.BinarySearch(sorted, ar.ObjectName(r.Info))
		return !listed
	})
}

func (ar *Archiver) listsAny(names []string, runs catalog.Runs) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		info, _ := ar.ParseObject(name)
		r, ok := runs.Next(info.After)
		return ok && name == ar.ObjectName(r.Info)
	})
}
