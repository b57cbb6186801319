package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// probeGrace is how long the collector spares a probe. It is well above the time for which a share's clients cache a listing.
const probeGrace = time.Hour

// lateProbe is a probe that the peers did not find at once. It stays in the archive, and serves for as long as this node finds it.
type lateProbe = atomic.Pointer[run.Info]

var errNoProbe = errors.New("cannot write to the archive")

// checkShared fails unless a majority of the set has the same archive as this node.
//
// The mount point of a share that is not mounted takes uploads too, and reads them back whole. A run has the same name and
// bytes on every node, so a peer that finds it may have found a copy of its own. Only this node can have written a probe.
func (ar *Archiver) checkShared(ctx context.Context) error {
	if len(ar.set.Peers()) == 0 {
		return nil
	}
	probe, data, err := newProbe(ctx)
	if err != nil {
		return err
	}
	store, late := ar.cfg.Store, ar.probe.Load()
	if late != nil {
		if err := ar.Find(ctx, *late); err == nil {
			return ar.askMajorityToFind(ctx, *late)
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		// Whatever the failure, it may be of this object alone, and may last.
		ar.probe.CompareAndSwap(late, nil)
		_ = ar.deleteObject(ctx, ar.ObjectName(*late)) // a store that only fails to show it would gain one in each round
	}
	name, put, makesFolder := ar.ObjectName(probe), store.PutClaimed, false
	if len(ar.state().GetArchived()) == 0 && store.CheckPresent() != nil {
		put, makesFolder = store.Put, true
	}
	if err := put(ctx, name, data); err != nil {
		return fmt.Errorf("%w: %w", errNoProbe, err)
	}
	if err = ar.askMajorityToFind(ctx, probe); err != nil && store.IsRemote() && ar.probe.CompareAndSwap(nil, &probe) {
		return err
	}
	_ = ar.deleteObject(ctx, name) // or else the collector does
	if err != nil && makesFolder {
		store.Unclaim()
	}
	return err
}

// newProbe returns a run with a random name and no events, which lies before every history. A node of any release can look for it.
func newProbe(ctx context.Context) (run.Info, *io.SectionReader, error) {
	var b bytes.Buffer
	extent := run.Extent{Through: catalog.Origin, AfterDigest: rand.Uint64() | 1, Digest: rand.Uint64() | 1} //nolint:gosec // it need only be new
	info, err := run.Write(ctx, &b, run.Contents{Header: run.Header{Extent: extent}, Spans: run.Merge(), Ended: func(func(wire.Range, error) bool) {}})
	return info, io.NewSectionReader(bytes.NewReader(b.Bytes()), 0, int64(b.Len())), err
}

func isProbe(info run.Info) bool { return info.Through == catalog.Origin }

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

// FindForPeer is find, but only in the archive that this node knows for the set's own.
func (ar *Archiver) FindForPeer(ctx context.Context, info run.Info) error {
	if err := ar.Find(ctx, info); err != nil {
		return err
	}
	return ar.checkMarker(ctx)
}

// errUnsound marks an object that this node could not read whole, for whatever reason.
var errUnsound = errors.New("the archive's copy does not read back")

func unsound(cause error) error {
	return fmt.Errorf("%w: %v", errUnsound, cause) //nolint:errorlint // the local run of that name is not to blame
}

// Verify reads all of a run's object afresh, and checks every checksum. It begins with the block that failed last
// time, so that a damaged object is not read through at every try.
func (ar *Archiver) Verify(ctx context.Context, info run.Info) error {
	pieces := ar.Object(ctx, info, oneStream)
	stored, err := run.Open(info, pieces)
	if offset, failed := ar.failedBlocks.Get(info); failed && err == nil {
		err = stored.VerifyBlock(pieces, offset)
	}
	if err == nil {
		ar.cfg.Store.Forget()
		object := ar.Object(ctx, info, scan)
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
	return unsound(err)
}

// CheckHolds fails unless a run's object can be trusted with the only copy of its events: a majority of the set has this
// node's archive and finds it there, this node has just read all of it, and it is the set's own archive.
// The cheap checks come first.
func (ar *Archiver) CheckHolds(ctx context.Context, info run.Info) error {
	if err := ar.Find(ctx, info); err != nil {
		return unsound(err)
	}
	if err := ar.askMajorityToFind(ctx, info); err != nil {
		return err
	}
	if err := ar.checkShared(ctx); err != nil {
		return err
	}
	if err := ar.Verify(ctx, info); err != nil {
		return err
	}
	return ar.checkListed(ctx, info)
}
