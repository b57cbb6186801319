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
	// sent is closed once the object is stored, or will not be.
	sent   chan struct{}
	stored bool
	err    error
}

var errOutOfTurn = errors.New("the run before it was not uploaded")

// uploadDue uploads the runs that are due, oldest first. It returns the names of those that may be committed, even if another has failed.
func (ar *Archiver) uploadDue(ctx context.Context, archived catalog.Runs) (names []string, err error) {
	var uploads []*upload
	var tasks sync.WaitGroup
	var failed atomic.Bool
	passed, began, room := ar.uploads.offered, ar.cfg.Clock.Now(), make(chan struct{}, uploadsAtOnce)
	if ar.uploads.failed {
		room = make(chan struct{}, 1)
	}
	for turn := func() error { return nil }; ; {
		if room <- struct{}{}; failed.Load() || len(uploads) > 0 && ar.cfg.Clock.Now().Sub(began) >= uploadsFor {
			break
		}
		u, due := &upload{sent: make(chan struct{})}, false
		if err = ar.set.Attempt(ctx, func() (err error) {
			u.Run, due, err = ar.nextDue(archived, passed)
			return err
		}); !due {
			break
		}
		inTurn := turn
		uploads, passed, turn = append(uploads, u), append(passed, u.Info), u.awaitStored
		tasks.Go(func() {
			if u.err = ar.carryOut(ctx, u, inTurn); u.err != nil {
				failed.Store(true)
			}
			<-room
		})
	}
	tasks.Wait()
	ar.uploads = lastUploads{failed: failed.Load()}
	for _, u := range slices.Backward(uploads) {
		if u.err == nil && u.stored {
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

// carryOut is Upload in its turn. It leaves a run that has been replaced meanwhile to the next round.
func (ar *Archiver) carryOut(ctx context.Context, u *upload, awaitTurn func() error) error {
	var unchecked bool
	err := ar.set.Attempt(ctx, func() (err error) {
		if ar.cfg.Catalog.Has(u.Run) {
			unchecked, err = ar.putUnlessHeld(archive.InTurn(ctx, awaitTurn), u.Run)
			u.stored = err == nil
		}
		return err
	})
	if close(u.sent); err == nil && unchecked && u.stored {
		err = ar.CheckHolds(ctx, u.Info)
	}
	return err
}

// nextDue returns the oldest run that is due, but for some that are on their way to a commit.
func (ar *Archiver) nextDue(archived catalog.Runs, passed []run.Info) (_ catalog.Run, due bool, _ error) {
	for _, r := range ar.set.Settled() {
		if r.Archived || r.Level < Level || slices.Contains(passed, r.Info) {
			continue
		}
		a, rewritten := archived.Next(r.After)
		if rewritten && !improves(r.Info, a.Info) {
			continue
		} else if !ar.set.MayShare(ar.state().GetErasure().GetDisks(), r) {
			break // the node has come back with an old disk
		}
		h, err := ar.header(r)
		// What takes an object's place is due at any age, since an erasure may wait for that object to go.
		replaces := rewritten || slices.ContainsFunc(ar.unsound, r.Supersedes)
		return r, err == nil && (replaces || h.EndMilli <= ar.set.ServiceMilli()-ar.dueAge(r, archived, passed).Milliseconds()), err
	}
	return catalog.Run{}, false, nil
}

// outOfTurnWait is how much longer a run waits if the one before it has yet to be merged and archived. An object that begins where
// a committed one ends can be used even if the disks are lost before its own commit. See journal/bugs/accept-loss-refuses-an-uncommitted-object.md.
const outOfTurnWait = time.Minute

func (ar *Archiver) dueAge(r catalog.Run, archived catalog.Runs, passed []run.Info) time.Duration {
	endsThere := func(before run.Info) bool { return before.Through == r.After }
	if before, _ := archived.Next(r.After - 1); r.After == catalog.Origin || endsThere(before.Info) || slices.ContainsFunc(passed, endsThere) {
		return ar.cfg.KeepLocal
	}
	return ar.cfg.KeepLocal + outOfTurnWait
}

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
