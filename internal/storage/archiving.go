package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// deleteGrace keeps a superseded object while the other nodes still read from it. It is cut to
// KeepLocal if that is shorter.
const deleteGrace = time.Minute

// archiveLevel is the lowest of the runs that move to object storage.
const archiveLevel = 1

// archiver moves a set's old runs to object storage, reads them there, and deletes the objects that are no longer needed.
type archiver struct {
	set    *set
	unread unreadObjects
	opened openedObjects
	probe  lateProbe
	marker knownMarker
	// firstHeld is the first run or probe that this process has read back from a bucket with no marker.
	firstHeld atomic.Pointer[run.Info]
	// leads says that this node led the latest round.
	leads atomic.Bool
	// failedBlocks has, for the objects that last failed verifyObject, the offset of the block.
	failedBlocks *lru.Cache[run.Info, int64]

	// working keeps a former leader's call from overlapping the present one's. It guards the rest.
	working   sync.Mutex
	collector collector
	// otherSets is what the latest round was given of SignsForFirstRun.
	otherSets []string
}

const failedBlocksKept = 256

func (ar *archiver) init(s *set) {
	ar.set, ar.collector.late = s, map[string]bool{}
	ar.marker.load(s.fs)
	ar.failedBlocks, _ = lru.New[run.Info, int64](failedBlocksKept) // fails only for a size below 1
}

// archiveOnce does one round of the work for object storage.
//
// A run moves in three steps. The node that leads uploads it and reads all of it back. Its name is committed.
// Each node then reads all of the object too, and only then replaces its own copy by the index. Each step waits until
// a majority of the set is shown to share the archive.
// An object is deleted only once a committed run supersedes it.
// That stays true for good, so a former leader or a late commit cannot delete what is needed.
func (ar *archiver) archiveOnce(ctx context.Context, lead bool, signs []string) (change *pb.ArchiveChange, err error) {
	ar.working.Lock()
	defer ar.working.Unlock()
	ar.leads.Store(lead)
	ar.otherSets = signs
	ar.retryUnread(ctx)
	l := ar.set.layout.Load()
	names := l.state.GetArchived()
	if ar.set.node.archive == nil || !l.chain.Current {
		if ar.set.node.archive == nil && len(names) > 0 {
			err = errNoArchive
		}
		return nil, ar.set.problems.report(archiving, err)
	}
	archived, superseded := splitArchived(names)
	err = ar.claimArchive(archived)
	for _, a := range archived {
		err = cmp.Or(err, ar.adopt(ctx, a.Info, lead))
	}
	if lead {
		uploaded, failed := ar.uploadNext(ctx, archived)
		if failed != nil {
			uploaded, ar.collector.uploadFailed = ar.uploadSmallest(ctx), true
		} else if uploaded == "" {
			uploaded, failed = ar.nextStray(ctx, names)
		}
		if uploaded != "" {
			change = &pb.ArchiveChange{Add: []*pb.ArchivedRun{{Name: uploaded}}}
		}
		// An upload may have failed for lack of the very space that the collector frees.
		err = cmp.Or(err, failed)
		failed = ar.collect(ctx, names, archived)
		if failed == nil && len(superseded) > 0 && ar.collector.listedAt == nil { // to see that what it has deleted is gone
			failed = ar.collect(ctx, names, archived)
		}
		if superseded = ar.collected(names, superseded); failed == nil && len(superseded) > 0 {
			change = &pb.ArchiveChange{Add: change.GetAdd(), Remove: superseded}
		}
		err = cmp.Or(err, failed, ar.deleteLateVersions(ctx))
	}
	if err = ar.set.problems.report(archiving, err); change != nil {
		return change, nil
	}
	return nil, err
}

var errNoArchive = errors.New("the cluster keeps old runs in object storage, and this node was started without --archive")

type noArchive struct{}

func (noArchive) ReadAt([]byte, int64) (int, error) { return 0, errNoArchive }

// objectPrefix keeps the sets' objects apart. Those of set 0 have none.
func objectPrefix(set wire.SetID) string {
	if set == 0 {
		return ""
	}
	return fmt.Sprintf("set%d-", set)
}

func (ar *archiver) objectPrefix() string { return objectPrefix(ar.set.id) }

func (ar *archiver) objectName(info run.Info) string {
	return ar.objectPrefix() + catalog.Run{Info: info}.File()
}

func (ar *archiver) object(ctx context.Context, info run.Info, how access) io.ReaderAt {
	if ar.set.node.archive == nil {
		return noArchive{}
	}
	return ar.set.node.archive.Reader(ctx, ar.objectName(info), info.Bytes, how == scan)
}

// splitArchived splits the committed runs into those that count and those that others supersede.
func splitArchived(names []string) (archived catalog.Runs, superseded []string) {
	var all []run.Info
	for _, name := range names {
		if info, ok := run.ParseName(name); ok {
			all = append(all, info)
		}
	}
	slices.SortFunc(all, run.Compare)
	for _, info := range slices.Compact(all) {
		if n := len(archived); n > 0 && archived[n-1].Supersedes(info) {
			superseded = append(superseded, info.Name())
		} else {
			archived = append(archived, catalog.Run{Info: info, Archived: true})
		}
	}
	return archived, superseded
}

// CountingRuns returns those of a set's committed runs that no other supersedes.
func CountingRuns(committed []string) catalog.Runs {
	archived, _ := splitArchived(committed)
	return archived
}

// improves reports whether a local run should take an archived one's place in object storage.
func improves(local, archived run.Info) bool {
	return local.Supersedes(archived) && (local.Level > archived.Level || local.Events < archived.Events)
}

// adopt replaces the local runs that an archived one covers by its index.
func (ar *archiver) adopt(ctx context.Context, info run.Info, leading bool) error {
	r, ok := ar.set.runs().Next(info.After)
	if r.Info == info && r.Archived {
		return ar.putBackEmpty(ctx, r)
	} else if ok && (r.Level > info.Level || r.Archived && !info.Supersedes(r.Info) || leading && improves(r.Info, info)) {
		return nil
	}
	err := ar.fetchIndex(ctx, info)
	if r.Info == info && errors.Is(err, errUnsound) {
		if err = ar.putBack(ctx, r); err == nil {
			err = ar.fetchIndex(ctx, info)
		}
	}
	return err
}

func (ar *archiver) fetchIndex(ctx context.Context, info run.Info) error {
	if len(ar.set.runs().Overlap(info.After, info.Through)) < len(ar.set.catalog.Runs().Overlap(info.After, info.Through)) {
		return nil // runs that may be of another history are in the way
	}
	ar.set.learn(run.Cut{Index: info.Through, Digest: info.Digest})
	object := ar.object(ctx, info, scan)
	draft, err := ar.set.catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		r, err := run.Open(info, object)
		if err == nil {
			_, err = io.Copy(dst, io.NewSectionReader(object, r.IndexOffset(), info.Bytes-r.IndexOffset()))
		}
		return catalog.Run{Info: info, Archived: true}, err
	})
	if err == nil {
		if err = draft.Verify(ctx); err == nil {
			ar.opened.add(info)
			return ar.set.install(draft)
		}
		draft.Discard()
	}
	ar.set.node.archive.Forget()
	if _, ofRun := errors.AsType[*run.Error](err); ofRun && ctx.Err() == nil {
		return unsound(err)
	}
	return err
}

// uploadNext uploads the oldest run that is due, and returns its name.
func (ar *archiver) uploadNext(ctx context.Context, archived catalog.Runs) (uploaded string, _ error) {
	err := ar.set.attempt(ctx, func(*layout) error {
		for _, r := range ar.set.settled() {
			a, rewritten := archived.Next(r.After)
			if r.Archived || r.Level < archiveLevel || rewritten && !improves(r.Info, a.Info) {
				continue
			} else if r.Events == 0 && len(archived) == 0 && len(ar.otherSets) == 0 {
				continue // the cluster's first upload decides which place is the archive, and this one can wait
			} else if !ar.set.erasure.mayShare(ar.set.layout.Load().state.GetErasure().GetDisks(), r) {
				return nil // the node has come back with an old disk
			}
			h, err := ar.set.header(r)
			// What takes an object's place is due at any age, since an erasure may wait for that object to go.
			if err != nil || !rewritten && h.EndMilli > ar.set.serviceTime()-ar.set.cfg.KeepLocal.Milliseconds() {
				return err
			}
			if err := ar.upload(ctx, r); err != nil {
				return err
			}
			uploaded = r.Name()
			return nil
		}
		return nil
	})
	return uploaded, err
}

// upload sees to it that the set's archive holds a run. It never writes over an object that reads back sound: the name may
// be committed without this node's knowing, and then the others have dropped their copies.
func (ar *archiver) upload(ctx context.Context, r catalog.Run) error {
	if err := ar.checkDestination(ctx, r); err != nil {
		return err
	}
	err := ar.checkHolds(ctx, r.Info)
	if errors.Is(err, errUnsound) {
		if err = ar.markBefore(ctx, r.Info); err == nil {
			err = ar.put(ctx, r)
		}
		if err == nil {
			err = ar.checkHolds(ctx, r.Info)
		}
	}
	if err == nil { // the archive may have been swapped since the first check
		err = ar.checkDestination(ctx, r)
	}
	if err != nil {
		return err
	}
	return ar.mark(ctx, r.Info)
}

func (ar *archiver) put(ctx context.Context, r catalog.Run) error {
	h, err := ar.set.catalog.Hold(r)
	if err != nil {
		return err
	}
	defer h.Release()
	// Another leader may have stored this very run already, and damaged bytes must not replace it.
	if err := h.Verify(ctx, h.File); err != nil {
		return err
	}
	store, name, data := ar.set.node.archive, ar.objectName(r.Info), io.NewSectionReader(ar.guardUpload(ctx, r, h.File), 0, r.Bytes)
	if r.Events == 0 {
		return store.PutClaimed(ctx, name, data)
	}
	return store.PutRevocable(ctx, name, data, func(note string) (string, error) { return ar.checkBegunHere(ctx, note) })
}

// collector is what the node that leads knows of the objects that are no longer needed.
type collector struct {
	listedAt []string         // the ledger at the last listing
	needless map[string]int64 // since which service time, by name
	// listedMilli is the service time of the last listing.
	listedMilli int64
	// uploadFailed says that an upload has failed since, perhaps for lack of the space that a broken one has taken.
	uploadFailed bool
	// late has the needless objects from before an erasure that the ledger did not name, until their versions are gone.
	late map[string]bool
}

// collect deletes the objects that committed runs have made needless, whoever uploaded them.
func (ar *archiver) collect(ctx context.Context, committed []string, archived catalog.Runs) error {
	c, now := &ar.collector, ar.set.serviceTime()
	// The runs' indexes show what they replace, so the listing waits for those.
	fetched := !slices.ContainsFunc(archived, func(a catalog.Run) bool { r, _ := ar.set.runs().Next(a.After); return !r.Covers(a.Extent) })
	erased, grace := ar.set.layout.Load().state.GetErasure().GetDone(), min(deleteGrace, ar.set.cfg.KeepLocal)
	lookAgain := (c.uploadFailed || erased != 0 && len(committed) > 0) && (time.Duration(now-c.listedMilli)*time.Millisecond).Abs() >= max(grace, leastListingPause)
	if fetched && (lookAgain || !slices.Equal(committed, c.listedAt)) {
		names, err := ar.set.node.archive.List(ctx)
		if err != nil {
			return err
		}
		needless := map[string]int64{}
		for _, name := range names {
			info, ours := ar.parseObject(name)
			if ours && isProbe(info) && !ar.needsProbe(info) {
				needless[name] = cmp.Or(c.needless[name], now+probeGrace.Milliseconds()) // its node may still be using it
			}
			// Other names with a committed run's stem are left over from broken uploads.
			if a, ok := archived.Next(info.After); ours && ok && name != ar.objectName(a.Info) && (a.Info == info || ar.replaces(a.Info, info)) {
				if _, seen := c.needless[name]; !seen && info.After < erased && !slices.Contains(committed, info.Name()) {
					c.late[name] = true
				}
				needless[name] = cmp.Or(c.needless[name], now)
			} else if ours && c.uploadFailed && name != ar.objectName(info) && ar.holdsLocally(info) {
				needless[name] = cmp.Or(c.needless[name], now)
			}
		}
		c.listedAt, c.listedMilli, c.needless, c.uploadFailed = committed, now, needless, false
		if ar.spareLastCopies(names, archived) {
			c.listedAt = nil // the successor may be put back
		}
	}
	for name, since := range c.needless {
		if now-since >= grace.Milliseconds() {
			if err := ar.set.deleteObject(ctx, name); err != nil {
				return err
			}
			delete(c.needless, name)
			if info, _ := ar.parseObject(name); slices.Contains(committed, info.Name()) {
				c.listedAt = nil // a store may go on listing it
			}
		}
	}
	return nil
}

// holdsLocally reports whether a run, or one that has taken its place, is on this node's disk.
func (ar *archiver) holdsLocally(info run.Info) bool {
	r, ok := ar.set.settled().Next(info.After)
	return ok && !r.Archived && (r.Info == info || ar.replaces(r.Info, info))
}

// collected returns those of the superseded runs that the collector has seen to. The ledger names the others until then,
// or else their objects would pass for late ones.
func (ar *archiver) collected(committed, superseded []string) []string {
	return slices.DeleteFunc(superseded, func(name string) bool {
		info, _ := run.ParseName(name)
		_, waits := ar.collector.needless[ar.objectName(info)]
		return waits || !slices.Equal(committed, ar.collector.listedAt)
	})
}

// spareLastCopies takes the objects whose successors a listing lacks off the collector's list, and reports whether there were any.
func (ar *archiver) spareLastCopies(names []string, archived catalog.Runs) (spared bool) {
	for name := range ar.collector.needless {
		info, _ := ar.parseObject(name)
		if a, _ := archived.Next(info.After); info.Events > 0 && a.Events > 0 && name == ar.objectName(info) && !slices.Contains(names, ar.objectName(a.Info)) {
			delete(ar.collector.needless, name)
			spared = true
		}
	}
	return spared
}

// replaces reports whether a committed run makes an object needless. Log indexes do not show that, since an object that
// only lost entries named may have the same ones, and hold the last copy of their events. So it must end at a cut of
// this history. A run of format version 1 has no digest.
func (ar *archiver) replaces(committed, object run.Info) bool {
	if !committed.Supersedes(object) {
		return false
	} else if object.Digest == 0 || object.Through == committed.Through {
		return object.Digest == 0 || object.Digest == committed.Digest
	}
	r, _ := ar.set.runs().Next(object.Through - 1)
	h, err := ar.set.catalog.Hold(r)
	if err != nil {
		return false
	}
	defer h.Release()
	return slices.ContainsFunc(h.Cuts(), func(c run.Cut) bool { return c.Index == object.Through && c.Digest == object.Digest })
}
