package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// An object's name does not show that it was stored rightly, or that it has stayed so. So no command reports success,
// or deletes anything, on the strength of an object that it has not read.

// putTries bounds how often an object is stored that reads back wrong.
const putTries = 3

// inspector reads a repository's objects for one command, and remembers which were sound.
type inspector struct {
	Repository
	// verdicts has, by name, nil or the damage of each object that has been read.
	verdicts sync.Map
}

func (r Repository) inspector() *inspector { return &inspector{Repository: r} }

// isDamage tells wrong or missing bytes from a failure to read.
func isDamage(err error) bool {
	return errors.Is(err, run.ErrDamaged) || errors.Is(err, ErrDamaged) || errors.Is(err, io.ErrUnexpectedEOF)
}

// verify checks every checksum of a state or a run, unless that has been done.
func (in *inspector) verify(ctx context.Context, o object) error {
	if verdict, known := in.verdicts.Load(o.name()); known {
		err, _ := verdict.(error)
		return err
	}
	return in.verifyAgain(ctx, o)
}

func (in *inspector) verifyAgain(ctx context.Context, o object) error {
	err := in.read(ctx, o)
	if isDamage(err) { // the fault may have been the read's, or the cache may be from before the object was stored again
		in.Objects.Forget()
		err = in.read(ctx, o)
	}
	if err == nil || isDamage(err) {
		in.verdicts.Store(o.name(), err)
	}
	return err
}

func (in *inspector) read(ctx context.Context, o object) error {
	if !o.isState() {
		return storedRun{o.Info, o.set, in.reader(ctx, o, true)}.verify(ctx)
	}
	_, err := Check(in.reader(ctx, o, true))
	if errors.Is(err, errNotABackup) {
		return damaged("%s does not begin as a state does", o.name())
	}
	return err
}

// putChecked stores a state or a run, and reads it back. It replaces only what it has read as damaged, since another
// command may have stored the same name, and deleted what that stands in for.
func (in *inspector) putChecked(ctx context.Context, o object, d *draft) (err error) {
	for try, put := 0, in.Objects.PutNew; try < putTries; try, put = try+1, in.Objects.Put {
		if err = put(ctx, o.name(), io.NewSectionReader(d, 0, d.size)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err = in.verifyAgain(ctx, o); !isDamage(err) {
			return err
		}
	}
	return fmt.Errorf("the repository keeps storing %s wrongly: %w", o.name(), err)
}

// errDamagedRun says that a backup needs a damaged run, for which the repository has no stand-in.
var errDamagedRun = errors.New("reading the backup's history")

// errUnreadRun says that a run could not be read. A store that keeps checksums of its own answers so for a damaged one.
var errUnreadRun = errors.New("reading the backup's history")

func everyRun(object) bool { return true }
func noRun(object) bool    { return false }

// soundPaths is listing.paths without the damaged runs. It reads those that doubts names, any that has a rival, and after damage all.
// A rival is what an interrupted prune or a second backup leaves, and it stands in if the preferred run is damaged.
func (in *inspector) soundPaths(ctx context.Context, l *listing, id ID, sets int, doubts func(object) bool) ([]object, error) {
	var damage error
	for usable := l; ; {
		objects, err := usable.paths(id, sets)
		if err != nil && damage != nil {
			return nil, fmt.Errorf("%w: %w", errDamagedRun, damage)
		} else if err != nil {
			return nil, err
		}
		found := make([]error, len(objects))
		if err := each(objects, runsAtOnce, func(i int, o object) error {
			if damage != nil || doubts(o) || l.hasRival(o) {
				if found[i] = in.verify(ctx, o); !isDamage(found[i]) {
					return found[i]
				}
			}
			return nil
		}); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnreadRun, err)
		}
		if cmp.Or(found...) == nil {
			return objects, nil
		}
		damage, usable = cmp.Or(damage, cmp.Or(found...)), usable.clone()
		for i, o := range objects {
			if found[i] != nil {
				usable.passOver(o)
			}
		}
	}
}

// findRuns gives a backup the runs of soundPaths, and returns their objects.
func (in *inspector) findRuns(ctx context.Context, l *listing, id ID, b *Backup, doubts func(object) bool) ([]object, error) {
	objects, err := in.soundPaths(ctx, l, id, b.State.SetCount(), doubts)
	b.runs = nil
	for _, o := range objects {
		if o.Through == b.Index && o.Digest != b.State.Latest(o.set).Digest {
			return nil, damaged("the runs of set %d are of another history than its state", o.set)
		}
		b.runs = append(b.runs, storedRun{o.Info, o.set, in.reader(ctx, o, true)})
	}
	return objects, err
}
