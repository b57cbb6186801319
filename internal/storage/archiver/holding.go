package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// askMajorityToFind fails unless enough peers to make a majority with this node find a run's object.
func (ar *Archiver) askMajorityToFind(ctx context.Context, info run.Info) error {
	return ar.askMajority(ctx, "too few other nodes find what this one puts in the archive, so check that all have the same archive, and have it mounted",
		func(ctx context.Context, peer *pb.Member) error { return ar.set.AskToFind(ctx, peer, info) })
}

// askMajority fails, in the words of tooFew, unless ask succeeds with enough peers to make a majority with this node.
func (ar *Archiver) askMajority(ctx context.Context, tooFew string, ask func(context.Context, *pb.Member) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := ar.set.Peers()
	answers := make(chan error, len(peers))
	for _, peer := range peers {
		go func() { answers <- ask(ctx, peer) }()
	}
	var reasons []string
	for needed := (len(peers) + 1) / 2; needed > 0; {
		if err := <-answers; err == nil {
			needed--
		} else if ctx.Err() != nil {
			return ctx.Err()
		} else if reasons = append(reasons, err.Error()); len(reasons) > len(peers)/2 {
			return fmt.Errorf("%s (%s)", tooFew, strings.Join(reasons, "; "))
		}
	}
	return nil
}

// Find checks that this node can open a run's object.
func (ar *Archiver) Find(ctx context.Context, info run.Info) error {
	_, err := run.Open(info, ar.Object(ctx, info, oneStream))
	return err
}

// FindForPeer is Find, but only in the cluster's own archive. A node of the release before also asks for its probes, before any is attached.
func (ar *Archiver) FindForPeer(ctx context.Context, info run.Info) error {
	if err := ar.Find(ctx, info); err != nil {
		return err
	}
	if err := ar.checkAnswers(ctx); !errors.Is(err, errNotAttached) {
		return err
	}
	return nil
}

// checkAnswers fails unless the cluster's own archive answers at the address.
func (ar *Archiver) checkAnswers(ctx context.Context) error {
	at, err := ar.cfg.Places.current()
	if err != nil {
		return err
	}
	return ar.checkUploadsGo(ctx, at)
}

// CheckAnswersSoon fails within seconds unless the archive is there. A read takes a minute to find out that it is silent.
func (ar *Archiver) CheckAnswersSoon(ctx context.Context) error {
	ctx, cancel := clock.WithTimeout(ctx, ar.cfg.Clock, 2*leftPatience)
	defer cancel()
	return ar.checkAnswers(ctx)
}

// errUnsound marks an object that this node could not read whole, for whatever reason.
var errUnsound = errors.New("the archive's copy does not read back")

func unsound(cause error) error {
	return fmt.Errorf("%w: %v", errUnsound, cause) //nolint:errorlint // the local run of that name is not to blame
}

// Verify reads all of a run's object afresh, and checks every checksum. It begins with the block that failed last
// time, so that a damaged object is not read through at every try.
func (ar *Archiver) Verify(ctx context.Context, info run.Info) error {
	if err := ar.verify(ctx, info); err != nil {
		return cmp.Or(ctx.Err(), unsound(err))
	}
	return nil
}

// ReadBack is Verify for an archived run. If that is one of the node's, a fault of its object goes into the status.
func (ar *Archiver) ReadBack(ctx context.Context, r catalog.Run) error {
	err := ar.verify(ctx, r.Info)
	failed, ok := errors.AsType[*run.Error](err)
	if ok && (failed.InBlock || IsDamage(err) || errors.Is(err, fs.ErrNotExist)) && ctx.Err() == nil && ar.cfg.Catalog.Has(r) {
		ar.NoteUnread(r, failed)
	}
	return err
}

func (ar *Archiver) verify(ctx context.Context, info run.Info) error {
	pieces := ar.Object(ctx, info, oneStream)
	stored, err := run.Open(info, pieces)
	if offset, failed := ar.failedBlocks.Get(info); failed && err == nil {
		err = stored.VerifyBlock(pieces, offset)
	}
	if err == nil {
		object := ar.Bulk(ctx, info)
		if stored, err = run.Open(info, object); err == nil {
			err = stored.Verify(ctx, object)
		}
	}
	if err == nil {
		ar.failedBlocks.Remove(info)
		return nil
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	if failed, ok := errors.AsType[*run.Error](err); ok && failed.InBlock {
		ar.failedBlocks.Add(info, failed.Offset)
	}
	ar.noteIfInIndex(err)
	return err
}

// CheckHolds fails unless a run's object can be trusted with the only copy of its events: a majority of the set finds it,
// this node has just read all of it, one listing shows it beside the cluster's claim, and it is synced. The cheap checks come first.
func (ar *Archiver) CheckHolds(ctx context.Context, info run.Info) error {
	return ar.checkHoldsBy(ctx, info, func() error { return ar.Verify(ctx, info) })
}

func (ar *Archiver) checkHoldsBy(ctx context.Context, info run.Info, verify func() error) error {
	if err := ar.Find(ctx, info); err != nil {
		return unsound(err)
	}
	if err := ar.askMajorityToFind(ctx, info); err != nil {
		return err
	}
	if err := ar.checkShared(ctx); err != nil {
		return err
	}
	if err := verify(); err != nil {
		return err
	}
	return ar.checkListedAndSynced(ctx, ar.ObjectName(info))
}

// checkListedAndSynced fails unless one listing shows an object beside the cluster's claim, and it is synced.
func (ar *Archiver) checkListedAndSynced(ctx context.Context, name string) error {
	at, err := ar.placeThatLists(ctx, name)
	if err != nil {
		return err
	}
	return at.Sync(name)
}

func (ar *Archiver) placeThatLists(ctx context.Context, name string) (place, error) {
	places, err := ar.cfg.Places.holding()
	for i, at := range slices.Backward(places) { // so a place that was left need not answer for a new upload
		if names, err := ar.listPlace(ctx, at, i < len(places)-1, archive.Around(name)); err != nil || slices.Contains(names, name) {
			return at, err
		}
	}
	return place{}, cmp.Or(err, errNotListed(name))
}
