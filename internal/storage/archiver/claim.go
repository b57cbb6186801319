package archiver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// An address does not say what answers at it: a mount point with nothing mounted, or a store that has come up without its volume,
// takes uploads too. So a place has a claim, which is two marks with a random name. They are written once, before the log
// names them, and never again. The first says that the place is the cluster's. The second lets uploads in, and a move deletes it first.

func claimName(at *pb.ArchivePlace) string { return fmt.Sprintf("claim.%016x", at.GetClaim()) }
func openName(at *pb.ArchivePlace) string  { return claimName(at) + ".open" }

func newClaim() uint64 { return rand.Uint64() } //nolint:gosec // it need only be new

// lacks says why nothing is done at a place.
func (p place) lacks(name string) error {
	return fmt.Errorf("the archive at %q lacks the cluster's claim: check that it is the right one, and is mounted. "+
		"If it is, and has lost its objects, create the object %q in the cluster's folder there", p.GetAddress(), name)
}

// listIn returns a listing that has the claim and all the objects in some ranges, or in the whole place if it is given none.
// So that routine work costs the same at any age, only erasures, moves and searches for what is lost give none.
func (p place) listIn(ctx context.Context, ranges ...archive.Range) ([]string, error) {
	if p.ArchivePlace == nil || len(ranges) == 0 { // a place with no claim is known by its objects
		return p.List(ctx)
	}
	return p.ListRanges(ctx, append(slices.Clip(ranges), archive.Around(claimName(p.ArchivePlace)))...)
}

// checkClaimed fails unless a listing is of this place.
func (p place) checkClaimed(names []string) error {
	if name := claimName(p.ArchivePlace); !slices.Contains(names, name) {
		return p.lacks(name)
	}
	return nil
}

// checkOpen fails unless a listing is of this place, and the archive has not left it.
func (p place) checkOpen(names []string) error {
	if err := p.checkClaimed(names); err != nil || slices.Contains(names, openName(p.ArchivePlace)) {
		return err
	}
	return fmt.Errorf("the archive has been moved away from %q: if the cluster has forgotten that, run `driftproof archive move` again. "+
		"If it never was, create the object %q in the cluster's folder there", p.GetAddress(), openName(p.ArchivePlace))
}

// findOpen is checkOpen for the place as it is now. It spares the listing if it can.
func (p place) findOpen(ctx context.Context) error {
	if err := p.Find(ctx, openName(p.ArchivePlace)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names, err := p.listIn(ctx, archive.Around(openName(p.ArchivePlace)))
	if err != nil {
		return err
	}
	return p.checkOpen(names)
}

// A store may list a new object late. A node waits this long for that, with pauses that double. If that was not enough,
// it waits twice as long the next time, but only while the archive has not left the place.
const longestListingLag, firstRelistPause, lastRelistPause = 2 * time.Minute, 20 * time.Millisecond, 2 * time.Second

// listWith returns a listing that has an object which was just written. It waits for that, unless the object does not exist:
// its name may be random, so the next round could only begin again with another.
func (p place) listWith(ctx context.Context, c clock.Clock, written string) ([]string, error) {
	var waited time.Duration
	patience := 2 * time.Duration(p.ListingLag.Load())
	for pause := firstRelistPause; ; waited, pause = waited+pause, min(2*pause, lastRelistPause) {
		names, err := p.listIn(ctx, archive.Around(written))
		if err != nil || slices.Contains(names, written) {
			return names, err
		} else if errors.Is(p.Find(ctx, written), fs.ErrNotExist) {
			return nil, errNotListed(written)
		} else if waited >= longestListingLag && (waited >= patience || p.checkOpen(names) != nil) {
			p.ListingLag.Store(int64(waited))
			return nil, errNotListed(written)
		} else if err := clock.Sleep(ctx, c, pause); err != nil {
			return nil, err
		}
	}
}

func errNotListed(name string) error {
	return fmt.Errorf("the archive does not list %s: check that it is the right one, and is mounted", name)
}

// put sends an object with events, but only into an upload that is shown to lie beside another object. check must fail unless
// a listing is of the right place. Two requests may reach two places, so one listing must show both that and the upload.
func (p place) put(ctx context.Context, c clock.Clock, name string, data *io.SectionReader, beside string, check func(names []string) error) error {
	return p.PutRevocable(ctx, name, data, beside, p.checkListed(ctx, c, check))
}

// checkListed returns a function that checks the first listing to show an object.
func (p place) checkListed(ctx context.Context, c clock.Clock, check func(names []string) error) func(written string) error {
	return func(written string) error {
		names, err := p.listWith(ctx, c, written)
		if err != nil {
			return err
		}
		return check(names)
	}
}

// checkUploadsGo fails unless the set may send objects to a place.
func (ar *Archiver) checkUploadsGo(ctx context.Context, to place) error {
	if to.ArchivePlace != nil {
		return to.findOpen(ctx)
	}
	names, err := to.List(ctx)
	if err != nil {
		return err
	}
	return ar.checkOwn(to, names)
}

// checkOwn fails unless a listing is of the place to which the set sends objects.
func (ar *Archiver) checkOwn(at place, names []string) error {
	if at.ArchivePlace != nil {
		return at.checkOpen(names)
	} else if !ar.hasEarlierObjects() {
		if why := ar.cfg.Places.Noted(); why != nil {
			return fmt.Errorf("%w: %v", errNotAttached, why) //nolint:errorlint // it is only a reason
		}
		return fmt.Errorf("%w: `driftproof archive status` says why", errNotAttached)
	}
	return ar.checkEarlierObjects(names, at.IsFolder())
}

var errNotAttached = errors.New("the archive is not attached yet")

// listOwn is listIn for all the places that may have objects, and fails unless each is the cluster's, though it may have lost every run.
func (ar *Archiver) listOwn(ctx context.Context, ranges ...archive.Range) (all []string, _ error) {
	places, err := ar.cfg.Places.holding()
	for i, at := range places {
		names, err := ar.listPlace(ctx, at, i < len(places)-1, ranges...)
		if err != nil {
			return nil, err
		}
		all = append(all, names...)
	}
	slices.Sort(all)
	return slices.Compact(all), err
}

// listPlace does the same for one place, which the archive may have left.
func (ar *Archiver) listPlace(ctx context.Context, at place, left bool, ranges ...archive.Range) ([]string, error) {
	names, err := at.listIn(ctx, ranges...)
	if err != nil {
		return nil, err
	} else if left {
		return names, at.checkClaimed(names)
	}
	return names, ar.checkOwn(at, names)
}

// List returns the names of all objects, in whichever places answer at the archive's addresses.
func (ar *Archiver) List(ctx context.Context) (all []string, _ error) {
	places, err := ar.cfg.Places.holding()
	for _, at := range places {
		names, err := at.List(ctx)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a folder that is gone has none
			return nil, err
		}
		all = append(all, names...)
	}
	return all, err
}
