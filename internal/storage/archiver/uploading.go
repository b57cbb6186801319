package archiver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/storage/run"
)

const (
	// One upload spends most of its time waiting for the store. See journal/into-the-archive.md.
	uploadsAtOnce = 3
	// A round begins no more uploads after this long, since their commit and any erasure wait for its end.
	uploadsFor = 5 * time.Second
)

// lastUploads is how the uploads of the last round have ended.
type lastUploads struct {
	// offered were given out for their commit, which the ledger may not show yet. If that has failed, a later round finds their objects.
	offered []run.Info
	// failed has the next round send one run at a time, since unfinished uploads may fill a small archive.
	failed bool
}

// upload is one of a round's. It is stored only after the one before it, so that each object begins where an earlier one ends.
type upload struct {
	catalog.Run
	// byPeer says that a peer has stored it, and afterPeer that it must wait for a peer to store the run before it.
	byPeer, afterPeer bool
	// sent is closed once the object is stored, or will not be.
	sent   chan struct{}
	stored bool
	err    error
}

var errOutOfTurn = errors.New("the run before it was not uploaded")

// uploadDue uploads the runs that are due, oldest first. For the node that leads, it also checks those that its peers have uploaded.
// It then returns the names of those that may be committed, even if another has failed.
func (ar *Archiver) uploadDue(ctx context.Context, archived catalog.Runs, lead bool) (names []string, err error) {
	var uploads []*upload
	var tasks sync.WaitGroup
	var failed atomic.Bool
	passed, began, room := ar.uploads.offered, ar.cfg.Clock.Now(), make(chan struct{}, uploadsAtOnce)
	if !lead {
		passed = ar.sending.list()
	}
	if ar.uploads.failed {
		room = make(chan struct{}, 1)
	}
	for turn := func() error { return nil }; ; {
		if room <- struct{}{}; failed.Load() || len(uploads) > 0 && ar.cfg.Clock.Now().Sub(began) >= uploadsFor {
			break
		}
		var u *upload
		if err = ar.set.Attempt(ctx, func() (err error) {
			u, err = ar.nextDue(ar.sendersNow(ctx, archived), passed, lead)
			return err
		}); u == nil {
			break
		}
		inTurn := turn
		if u.sent = make(chan struct{}); !u.byPeer {
			turn = u.awaitStored
		}
		uploads, passed = append(uploads, u), append(passed, u.Info)
		tasks.Go(func() {
			if u.err = ar.carryOut(ctx, u, inTurn, lead); u.err != nil {
				failed.Store(true)
			}
			<-room
		})
	}
	tasks.Wait()
	ar.uploads = lastUploads{failed: failed.Load()}
	for _, u := range slices.Backward(uploads) {
		if u.err == nil && u.stored && lead {
			names, ar.uploads.offered = append(names, u.Name()), append(ar.uploads.offered, u.Info)
		} else if !errors.Is(u.err, errOutOfTurn) {
			err = cmp.Or(u.err, err)
		}
	}
	slices.Reverse(names)
	return names, err
}

func (u *upload) awaitStored() error {
	if <-u.sent; !u.stored {
		return errOutOfTurn
	}
	return nil
}

// carryOut is Upload in its turn, but a follower leaves the reading to the node that leads. A run that has been replaced meanwhile waits for the next round.
func (ar *Archiver) carryOut(ctx context.Context, u *upload, awaitTurn func() error, lead bool) error {
	if u.stored = u.byPeer; u.byPeer {
		return ar.checkSent(ctx, u.Info)
	} else if !lead {
		ar.sending.begin(ar.set.ServiceMilli(), u.Bytes)
	}
	inTurn := archive.InTurn(ctx, func() error {
		if err := awaitTurn(); err != nil || !u.afterPeer {
			return err
		}
		return ar.awaitPeer(ctx, u.After)
	})
	var unchecked bool
	err := ar.set.Attempt(ctx, func() (err error) {
		if ar.cfg.Catalog.Has(u.Run) {
			unchecked, err = ar.putUnlessHeld(inTurn, u.Run)
			u.stored = err == nil
		}
		return err
	})
	if close(u.sent); u.stored && !lead {
		ar.sending.add(ar.set.ServiceMilli(), u.Info)
	} else if u.stored && unchecked {
		err = ar.CheckHolds(ctx, u.Info)
	}
	return err
}

// nextDue returns the oldest run that is due, or nil. It leaves out some that are on their way to a commit.
func (ar *Archiver) nextDue(peers senders, passed []run.Info, lead bool) (*upload, error) {
	settled, archived := ar.set.Settled(), peers.archived
	for _, info := range peers.sent {
		if parts := settled.Overlap(info.After, info.Through); lead && !slices.Contains(passed, info) && len(parts) > 0 && parts.Joined(info.Level) == info.Extent {
			return &upload{Run: catalog.Run{Info: info}, byPeer: true}, nil
		}
	}
	for _, r := range settled {
		if r.Archived || r.Level < Level || slices.Contains(passed, r.Info) {
			continue
		}
		a, rewritten := archived.Next(r.After)
		if rewritten && !improves(r.Info, a.Info) || !lead && !isNew(r.Info, archived) || peers.seeTo(r.Info, lead) {
			continue
		} else if !ar.set.MayShare(ar.state().GetErasure().GetDisks(), r) {
			ar.sending.rest(ar.set.ServiceMilli())
			break // the node has come back with an old disk
		}
		h, err := ar.header(r)
		if err != nil {
			return nil, err
		}
		before, _ := archived.Next(r.After - 1)
		age := time.Duration(ar.set.ServiceMilli()-h.EndMilli) * time.Millisecond
		switch {
		// What takes an object's place is due at any age, since an erasure may wait for that object to go.
		case rewritten || slices.ContainsFunc(ar.unsound, r.Supersedes):
		case age < ar.cfg.KeepLocal:
			return nil, nil
		case r.After == catalog.Origin || before.Through == r.After || anyEndsAt(passed, r.After):
		case !lead && peers.leadUpTo(r.After, passed):
			return &upload{Run: r, afterPeer: true}, nil
		case age < ar.cfg.KeepLocal+outOfTurnWait:
			return nil, nil
		}
		return &upload{Run: r}, nil
	}
	return nil, nil
}

func anyEndsAt(runs []run.Info, index uint64) bool {
	return slices.ContainsFunc(runs, func(r run.Info) bool { return r.Through == index })
}

// outOfTurnWait is how much longer a run waits if the one before it has yet to be merged and archived. An object that begins where
// a committed one ends can be used even if the disks are lost before its own commit. See journal/bugs/accept-loss-refuses-an-uncommitted-object.md.
const outOfTurnWait = time.Minute

// Upload sees to it that the archive holds a run.
func (ar *Archiver) Upload(ctx context.Context, r catalog.Run) error {
	sent, err := ar.putUnlessHeld(ctx, r)
	if sent && err == nil {
		err = ar.CheckHolds(ctx, r.Info)
	}
	return err
}

// putUnlessHeld never writes over an object that reads back sound: the name may be committed without this node's
// knowing, and then the others have dropped their copies. What it has sent is yet to be checked.
func (ar *Archiver) putUnlessHeld(ctx context.Context, r catalog.Run) (sent bool, _ error) {
	if err := ar.checkAnswers(ctx); err != nil {
		return false, err
	}
	if err := ar.checkShared(ctx); err != nil {
		return false, err
	}
	if err := ar.CheckHolds(ctx, r.Info); !errors.Is(err, errUnsound) {
		return false, err
	}
	return true, ar.Put(ctx, r)
}

// Put is the step of Upload that sends the bytes.
func (ar *Archiver) Put(ctx context.Context, r catalog.Run) error {
	ar.compared.Delete(r.Info)
	h, err := ar.cfg.Catalog.Hold(r)
	if err != nil {
		return err
	}
	defer h.Release()
	// Another leader may have stored this very run already, and damaged bytes must not replace it.
	if err := h.Verify(ctx, h.File); err != nil {
		return err
	}
	to, err := ar.cfg.Places.current()
	if err != nil {
		return err
	}
	bytes := ar.guardUpload(ctx, h.File, func(erased uint64) bool { return ar.set.MayShare(erased, r) })
	name, data := ar.ObjectName(r.Info), io.NewSectionReader(bytes, 0, r.Bytes)
	if r.Events == 0 {
		return to.PutClaimed(ctx, name, data)
	}
	beside, err := ar.objectToUploadBeside(ctx, to)
	if err != nil {
		return err
	}
	return to.put(ctx, ar.cfg.Clock, name, data, beside, func(names []string) error { return ar.checkOwn(to, names) })
}

func (ar *Archiver) header(r catalog.Run) (run.Header, error) {
	h, err := ar.cfg.Catalog.Hold(r)
	if err != nil {
		return run.Header{}, err
	}
	defer h.Release()
	return h.Header(), nil
}
