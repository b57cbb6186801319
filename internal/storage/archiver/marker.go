package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A marker shows a bucket to be the set's archive even if it has lost its runs. Any one upload may land in a wrong bucket, so a marker
// is two objects with one random number. The second is written only once the first has been listed in the right bucket, and so no other has both.
// An operator, who can see which bucket it is, makes a marker of one object. See journal/bugs/stray-marker-and-run-make-a-wrong-bucket-pass.md.
//
// Each node keeps the number of the first marker that it sees on its disk. From then on it takes no bucket for the archive, and
// vouches for none to a peer, that has neither that marker nor an operator's.

const firstHalf, secondHalf = ".1", ".2"

// markerFile has the number of the marker that the node knows.
const markerFile = "archive-marker"

// operatorsMarker stands for the marker that has no number.
const operatorsMarker = 1

// knownMarker is the marker of the bucket that this node takes for the archive.
type knownMarker struct {
	// number is 0 until the node has seen one, and saved is as in markerFile.
	number, saved atomic.Uint64
	saving        sync.Mutex
}

func (k *knownMarker) load(folder disk.FS) {
	k.saved.Store(disk.ReadNumber(folder, markerFile))
	k.number.Store(k.saved.Load())
}

// save may fail, since archiving must be able to free a full disk. Each later sight of the marker tries again.
func (k *knownMarker) save(folder disk.FS) {
	k.saving.Lock()
	defer k.saving.Unlock()
	if number := k.number.Load(); number != k.saved.Load() && disk.WriteNumber(folder, markerFile, number) == nil {
		k.saved.Store(number)
	}
}

// markerName is the name of an operator's marker, and begins those of the set's own.
func (ar *Archiver) markerName() string { return ar.objectPrefix() + "marker" }

func (ar *Archiver) markerHalves(number uint64) []string {
	stem := fmt.Sprintf("%s.%d", ar.markerName(), number)
	return []string{stem + firstHalf, stem + secondHalf}
}

// wholeMarkers returns the numbers of the set's own markers of which a listing has both halves.
func (ar *Archiver) wholeMarkers(names []string) (numbers []uint64) {
	prefix := ar.markerName() + "."
	for _, name := range names {
		if rest, isMarker := strings.CutPrefix(name, prefix); isMarker && strings.HasSuffix(rest, firstHalf) {
			number, err := strconv.ParseUint(strings.TrimSuffix(rest, firstHalf), 10, 64)
			if err == nil && slices.Contains(names, ar.markerHalves(number)[1]) {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers
}

// listsMarker reports whether a listing has a marker that this node accepts. The node then knows that one.
func (ar *Archiver) listsMarker(names []string) bool {
	known, whole, byOperator := ar.marker.number.Load(), ar.wholeMarkers(names), slices.Contains(names, ar.markerName())
	seen := known
	switch {
	case slices.Contains(whole, known):
	case len(whole) > 0 && (known == 0 || byOperator):
		seen = whole[0]
	case byOperator:
		seen = operatorsMarker
	default:
		return false
	}
	if !ar.marker.number.CompareAndSwap(known, seen) {
		return ar.listsMarker(names)
	}
	ar.marker.save(ar.cfg.FS)
	return true
}

// knowsMarker reports whether the archive is a bucket, and this node has seen its marker.
func (ar *Archiver) knowsMarker() bool {
	return ar.marker.number.Load() != 0 && !ar.cfg.Store.IsFolder()
}

// knownMarkerName returns an object of the marker that this node knows, or "".
func (ar *Archiver) knownMarkerName() string {
	switch known := ar.marker.number.Load(); known {
	case 0:
		return ""
	case operatorsMarker:
		return ar.markerName()
	default:
		return ar.markerHalves(known)[1]
	}
}

// checkMarkerIn fails if a listing is of another bucket than the one that this node knows.
func (ar *Archiver) checkMarkerIn(names []string) error {
	if !ar.listsMarker(names) && ar.knowsMarker() {
		return ar.errNoMarker()
	}
	return nil
}

// checkMarker is checkMarkerIn for the archive as it is now. It spares the listing if it can read the known marker.
func (ar *Archiver) checkMarker(ctx context.Context) error {
	store, known := ar.cfg.Store, ar.marker.number.Load()
	unread := func(name string) bool { return ar.readFirstByte(ctx, name) != nil }
	if store.IsFolder() || known > operatorsMarker && known == ar.marker.saved.Load() && !slices.ContainsFunc(ar.markerHalves(known), unread) {
		return nil
	}
	names, err := store.List(ctx)
	if err != nil {
		return err
	}
	return ar.checkMarkerIn(names)
}

func (ar *Archiver) errNoMarker() error {
	return fmt.Errorf("the archive lacks the set's marker: check that it is the right one. If it is, create an object named %q under the cluster's id in it", ar.markerName())
}

// mark leaves a marker in a bucket that has just been found to hold a run, and to have no marker. It then has a majority see it.
func (ar *Archiver) mark(ctx context.Context, held run.Info) error {
	if ar.knowsMarker() || ar.cfg.Store.IsFolder() {
		return nil
	}
	ar.firstHeld.CompareAndSwap(nil, &held)
	if err := ar.writeMarker(ctx, func(half string) error { return ar.checkListed(ctx, held, half) }); err != nil {
		return err
	}
	return ar.askMajorityToFind(ctx, held)
}

// markBefore sees to it that a bucket has a marker, which a majority has seen, before it is sent a run with events.
// So the set never leaves behind a bucket that has some, unless an operator says so.
func (ar *Archiver) markBefore(ctx context.Context, next run.Info) error {
	if next.Events == 0 || ar.knowsMarker() || ar.cfg.Store.IsFolder() {
		return nil
	}
	check := func(written ...string) error {
		archived := Counting(ar.state().GetArchived())
		names, err := ar.listWith(ctx, written...)
		if err != nil {
			return err
		} else if len(archived) == 0 && len(ar.otherSets) > 0 && !ar.listsOtherSet(names) {
			return errOtherArchive
		}
		if err = ar.checkOwn(names, archived, next); err == nil && len(archived) == 0 && !ar.knowsMarker() {
			err = ar.keepToFirstPlace(ctx, names)
		}
		return err
	}
	err := check()
	if err == nil && !ar.knowsMarker() {
		err = ar.writeMarker(ctx, func(half string) error { return check(half) })
	}
	if err != nil {
		return err
	} else if !ar.knowsMarker() {
		return errors.New("the two halves of a new marker went to different buckets")
	}
	if first := ar.firstHeld.Load(); first != nil && isProbe(*first) {
		_ = ar.deleteObject(ctx, ar.ObjectName(*first)) // or else the collector does
	}
	return ar.checkShared(ctx)
}

// keepToFirstPlace fails unless a listing has the first object that this process has read back. If there is none yet, it makes a probe for that.
func (ar *Archiver) keepToFirstPlace(ctx context.Context, names []string) error {
	if first := ar.firstHeld.Load(); first != nil {
		if !slices.Contains(names, ar.ObjectName(*first)) {
			return ar.errNoMarker()
		}
		return nil
	}
	probe, data, err := newProbe(ctx)
	if err != nil {
		return err
	} else if err := ar.cfg.Store.PutOnce(ctx, ar.ObjectName(probe), data); err != nil {
		return err
	} else if _, err := ar.listWith(ctx, ar.ObjectName(probe)); err != nil {
		return err
	}
	ar.firstHeld.CompareAndSwap(nil, &probe)
	return nil
}

// needsProbe reports whether a probe is all by which this process knows its bucket.
func (ar *Archiver) needsProbe(probe run.Info) bool {
	first := ar.firstHeld.Load()
	return first != nil && *first == probe && !ar.knowsMarker()
}

// writeMarker writes a new marker. check must fail unless it finds a half in the right bucket.
func (ar *Archiver) writeMarker(ctx context.Context, check func(half string) error) error {
	text := strings.NewReader("Driftproof keeps old runs here. Do not delete this object.\n")
	for _, name := range ar.markerHalves(rand.Uint64() | 1<<63) { //nolint:gosec // it need only be new
		if err := ar.cfg.Store.PutOnce(ctx, name, io.NewSectionReader(text, 0, text.Size())); err != nil {
			return err
		} else if err := check(name); err != nil {
			return err
		}
	}
	return nil
}

// checkFirstPlace keeps a set that has committed no run to the bucket in which this process has read its first one back.
func (ar *Archiver) checkFirstPlace(ctx context.Context) error {
	first := ar.firstHeld.Load()
	if first == nil || !errors.Is(ar.Find(ctx, *first), fs.ErrNotExist) {
		return nil
	}
	names, err := ar.cfg.Store.List(ctx)
	if err == nil && !ar.listsMarker(names) {
		err = ar.errNoMarker()
	}
	return err
}
