package archiver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// An address may have folders of the cluster that the log does not name: an operator's copy, or the place of a move that the log has lost.
// Their objects may be last copies, or hold erased events. So each command about the archive takes them over, and neither a loss nor
// an erasure is final while there is one. See journal/searching-before-a-loss.md.

// otherFolder is such a folder, with its listing.
type otherFolder struct {
	place
	names []string
}

func (f otherFolder) String() string {
	return fmt.Sprintf("the folder %s at %q", folderName(f.GetFolder()), f.GetAddress())
}

func folderName(number uint32) string { return archive.FolderName("CLUSTER_ID", number) }

func hasEvents(name string) bool {
	info, _, isRun := parseAnyObject(name)
	return isRun && info.Events > 0
}

// otherFolders returns, in order, the folders at an address that have events, and in which the nodes do not look.
func (p *Places) otherFolders(ctx context.Context, known *pb.ArchivePlaces, address string) (others []otherFolder, _ error) {
	if p.cfg.Open == nil { // the node has been given one bucket
		return nil, nil
	}
	current := sets.CurrentPlace(known)
	open := func(number uint32) (place, error) {
		at := &pb.ArchivePlace{Address: address, Folder: number}
		if address == current.GetAddress() {
			at.Aliases = current.GetAliases()
		}
		return p.open(at)
	}
	first, err := open(0)
	if err != nil {
		return nil, err
	}
	numbers, err := first.LaterFolders(ctx)
	if err != nil {
		return nil, err
	}
	for _, number := range slices.Sorted(slices.Values(append(numbers, 0))) {
		if slices.ContainsFunc(append(sets.LeftPlaces(known), current), func(at *pb.ArchivePlace) bool { return at.GetFolder() == number && at.GetAddress() == address }) {
			continue
		}
		var f otherFolder
		if f.place, err = open(number); err == nil {
			f.names, err = f.List(ctx)
		}
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(f.names, hasEvents) {
			others = append(others, f)
		}
	}
	return others, nil
}

// isOwn reports whether a folder is shown to be this cluster's, and not that of another founding with the same id. It must have
// a claim that the log knows, or a run that meets a committed one at a cut.
func (f otherFolder) isOwn(known *pb.ArchivePlaces, committed []*pb.ArchivedRun) bool {
	cuts := map[run.Cut]bool{}
	for _, r := range committed {
		info, _ := run.ParseName(r.GetName())
		cuts[run.Cut{Index: info.Through, Digest: info.Digest}] = info.Digest != 0
	}
	return slices.ContainsFunc(known.GetPlaces(), func(at *pb.ArchivePlace) bool { return slices.Contains(f.names, claimName(at)) }) ||
		slices.ContainsFunc(f.names, func(name string) bool {
			info, _, _ := parseAnyObject(name)
			return cuts[run.Cut{Index: info.Through, Digest: info.Digest}] || cuts[run.Cut{Index: info.After, Digest: info.AfterDigest}]
		})
}

// TakeOver returns the folder that the archive is to have at an address, and the cluster's other folders there, as places that it has
// left. Each gets a claim of its own, since a copy may have none. The caller commits them.
func (p *Places) TakeOver(ctx context.Context, known *pb.ArchivePlaces, committed []*pb.ArchivedRun, address string) (target uint32, left []*pb.ArchivePlace, _ error) {
	current := sets.CurrentPlace(known)
	if target = current.GetFolder(); current != nil && address != current.GetAddress() {
		target++
	}
	others, err := p.otherFolders(ctx, known, address)
	for _, f := range others {
		if f.isOwn(known, committed) {
			target = max(target, f.GetFolder()) // the current place is always the one with the highest number
		}
	}
	others = slices.DeleteFunc(others, func(f otherFolder) bool { return f.GetFolder() == target })
	for _, f := range others {
		if !f.isOwn(known, committed) {
			return 0, nil, fmt.Errorf("%v has runs that may be of another cluster with the same id: if they are this one's, move them into the folder %s there, "+
				"and otherwise move that folder away", f, folderName(target))
		}
	}
	for _, f := range others {
		f.Claim = newClaim()
		if err := f.PutMark(ctx, claimName(f.ArchivePlace), false); err != nil {
			return 0, nil, err
		}
		left = append(left, f.ArchivePlace)
	}
	return target, left, err
}

// CheckNoOtherFolder fails if the archive's address has events of the cluster where the nodes do not look, or cannot be searched.
func (p *Places) CheckNoOtherFolder(ctx context.Context) error {
	known := p.Known()
	if known == nil {
		return nil
	}
	current, err := p.open(sets.CurrentPlace(known))
	if err != nil {
		return err
	}
	others, err := p.otherFolders(ctx, known, current.GetAddress())
	if err != nil {
		return err
	} else if len(others) > 0 {
		return fmt.Errorf("%v has runs that the cluster does not use: run `driftproof archive move` with that address, which takes them over", others[0])
	}
	return current.findOpen(ctx)
}

// gonePatience is how long a place must be silent to count as gone. A request is sent three times in that time, as one of a read is.
const gonePatience = 45 * time.Second

// CheckOutOfReach fails if a place that the archive has left still gives events that have not moved. Every object counts, since the log may
// have lost its commit. But a damaged one never moves, so it stops counting once others have taken its place. committed has the CountingObjects of all sets.
func (p *Places) CheckOutOfReach(ctx context.Context, left, current *pb.ArchivePlace, committed []string) error {
	to, err := p.open(current)
	if err != nil {
		return err
	}
	moved, err := to.List(ctx)
	if err != nil {
		return err
	} else if err := to.checkOpen(moved); err != nil {
		return err
	}
	from, err := p.open(left)
	if err != nil || p.isSilent(ctx, from, gonePatience) {
		return ctx.Err() // it is out of reach
	}
	names, err := from.List(ctx)
	if err != nil && from.Find(ctx, claimName(left)) == nil { // or else it is out of reach
		return fmt.Errorf("%q still answers, but cannot be listed, so it may have events that have not been moved: %w", left.GetAddress(), err)
	}
	missing := withEvents(lacking(committed, moved))
	for _, name := range names {
		info, whole, _ := parseAnyObject(name)
		if !whole || !hasEvents(name) || isProbe(info) || slices.Contains(moved, name) {
			continue
		}
		const unmoved = "%q still answers, and has %s, which has not been moved: wait for the move, "
		if checkNotNeeded(name, missing) != nil {
			if _, err := run.Open(info, from.Reader(ctx, name, info.Bytes, oneStream)); err == nil || IsDamage(err) {
				return fmt.Errorf(unmoved+"or if that object is damaged, run `driftproof set accept-loss`", left.GetAddress(), name)
			}
		} else if p.wasCopied(to, name) {
			continue
		} else if err := from.verify(ctx, name, info); err == nil {
			return fmt.Errorf(unmoved+"and see `driftproof archive status`", left.GetAddress(), name)
		} else if IsDamage(err) && !isCovered(name, committed) {
			return fmt.Errorf("%q still answers, and has %s, which is damaged and may hold the last copy of some events: copy it into the folder %s at %q",
				left.GetAddress(), name, folderName(current.GetFolder()), current.GetAddress())
		}
	}
	return ctx.Err()
}

// isCovered reports whether all of an object's part of the log lies in committed objects of its set. Those of a set come in order.
func isCovered(name string, committed []string) bool {
	object, _, _ := parseAnyObject(name)
	reached := object.After
	for _, other := range committed {
		if info, _, _ := parseAnyObject(other); setPrefix.FindString(other) == setPrefix.FindString(name) && info.After <= reached {
			reached = max(reached, info.Through)
		}
	}
	return reached >= object.Through
}
