package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Source asks one server for a backup without the runs that the caller has, and gives the stream to read.
type Source func(ctx context.Context, has Reach, read func(io.Reader) error) error

// Added describes a backup that has been added to a repository.
type Added struct {
	ID ID
	Manifest
	// Bytes is how much was stored for it.
	Bytes int64
	// First says that the repository held no backup before.
	First bool
	// Diverged says that it had to begin a new chain, since the cluster's history does not go on from the last.
	Diverged bool
	// Damage, unless nil, is what it found in the last chain, and why it began a new one.
	Damage error
}

const (
	// maxRestarts bounds how often a backup begins again when no server has failed.
	maxRestarts = 16
	// A try that has stored this much is not held against the backup. A first one may take a day, and meet many failures.
	goodProgress = 1 << 30
)

// inheritedErasure says that only an earlier chain has had an erasure, which a restore or a vouch made the cluster forget.
// It comes before all of the backup's own chain, so a prune deletes the old versions of the earlier ones.
const inheritedErasure = state.Origin

// Add takes a backup of a cluster, from the first source that gives it. It copies only the runs that the newest
// chain lacks, or with full begins a new chain. The runs that it stores count for the next call even if it fails.
// It succeeds only once it has read all that the backup needs from the repository, or with NewOnly has found the earlier files listed.
func (r Repository) Add(ctx context.Context, cluster string, full bool, sources []Source) (Added, error) {
	l, err := r.list(ctx)
	if err != nil {
		return Added{}, err
	}
	latest := l.latest
	a := &adding{inspector: r.inspector(), Added: Added{ID: ID{Chain: latest.Chain, Cluster: cluster}, First: len(l.states) == 0}}
	if full || latest.Chain == 0 {
		a.ID.Chain++
	} else if latest.Cluster != cluster {
		return Added{}, otherCluster(latest, cluster)
	}
	if n := len(l.states); n > 0 {
		// If its manifest cannot be read, there may have been one.
		if last, err := r.manifest(ctx, l.states[n-1]); err != nil || last.Erasure > 0 {
			a.inherited = inheritedErasure
		}
	}
	for try, failures, restarts := 0, 0, 0; ; try++ {
		before := a.Bytes
		switch err = a.try(ctx, l, sources[try%len(sources)]); {
		case err == nil || ctx.Err() != nil:
			return a.Added, err
		case errors.Is(err, errDiverged) && !a.Diverged:
			a.ID.Chain, a.Diverged = a.ID.Chain+1, true
		case a.Damage == nil && (errors.Is(err, errDamagedRun) || errors.Is(err, errUnreadRun) && a.ID.Chain == latest.Chain && a.answers(ctx)):
			a.ID.Chain, a.Damage = a.ID.Chain+1, err
		case errors.Is(err, errDamagedRun) || errors.Is(err, ErrUnchecked) || errors.Is(err, errLostTrim):
			return a.Added, err
		case a.Bytes-before >= goodProgress:
			failures, restarts = 0, 0
		case errors.Is(err, errOvertaken) || errors.Is(err, errSuperseded):
			restarts++
		default:
			failures++
		}
		if failures == len(sources) || restarts == maxRestarts {
			return a.Added, err
		}
		if l, err = r.list(ctx); err != nil {
			return a.Added, err
		}
		if l.latest.Chain > a.ID.Chain {
			if l.latest.Cluster != cluster {
				return a.Added, otherCluster(l.latest, cluster)
			}
			a.ID.Chain = l.latest.Chain
		}
	}
}

// answers tells an outage from a failure to read one object.
func (r Repository) answers(ctx context.Context) bool {
	_, err := r.list(ctx)
	return err == nil
}

func otherCluster(latest ID, cluster string) error {
	return fmt.Errorf("its backups are of cluster %s, not %s: name another place. If this cluster has replaced that one, add --full, "+
		"and a prune will count that one's backups as older", latest.Cluster, cluster)
}

// errSuperseded ends a try whose backup would be listed in the wrong place, or not at all.
var errSuperseded = errors.New("other backups and prunes keep overtaking it")

// ErrUnchecked says that a backup has been stored and may be listed, but is not known to be sound.
var ErrUnchecked = errors.New("the files that it needs could not all be read")

// errOvertaken refuses a run that lacks events which were trimmed only after the backup's index. Any backup may come to
// use a run, so it must have all that its name says. A new try has a later index, and keeps what this one has stored.
var errOvertaken = errors.New("trims keep freeing events before they have been copied")

// errLostTrim says that the cluster's runs have freed events that its state keeps.
var errLostTrim = errors.New("the cluster has lost events")

// adding is a backup on its way into a repository.
type adding struct {
	*inspector
	mu sync.Mutex // guards Bytes and overtaken while runs are stored
	Added
	// overtaken is the trimmed span that ended the last try, if one did.
	overtaken run.Span
	// inherited is inheritedErasure or 0.
	inherited uint64
}

func (a *adding) try(ctx context.Context, l *listing, source Source) error {
	// A chain counts as newer than all of the last. So it shows itself before its first cut, and each try looks for a later chain after its own.
	if l.latest.Chain > 0 && l.latest.Chain < a.ID.Chain {
		if err := a.putMark(ctx, ID{Chain: a.ID.Chain, Cluster: a.ID.Cluster}, begunSuffix); err != nil {
			return err
		}
	}
	t := &taking{adding: a, tips: l.tips(a.ID), listed: l}
	var has Reach
	for _, tip := range t.tips {
		has = append(has, tip.Index)
	}
	defer t.close()
	if err := source(ctx, has, func(stream io.Reader) error { return t.receive(ctx, stream) }); err != nil {
		return err
	}
	if err := a.withListing(ctx, func(l *listing) error { return t.checkNew(ctx, l) }); err != nil {
		return err
	}
	if err := cmp.Or(a.Objects.Sync(), a.putChecked(ctx, object{ID: a.ID, Info: run.Info{Bytes: t.state.size}}, t.state)); err != nil {
		return err
	}
	a.Bytes += t.state.size
	t.dropCut(ctx)
	return a.checkAll(ctx)
}

// withListing calls check again if a prune has replaced a run since the listing. It fails if a prune has passed the backup.
func (a *adding) withListing(ctx context.Context, check func(*listing) error) (err error) {
	for range maxRestarts {
		var l *listing
		if l, err = a.list(ctx); err != nil {
			return err
		} else if l.oldest.Compare(a.ID) > 0 {
			return errSuperseded
		} else if err = check(l); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return err
}

// checkAll reads the runs that the backup shares with earlier ones. That may take long, so it comes after the state has
// been stored, and the new events can be restored meanwhile. Any damage that it finds is in the last backup too.
func (a *adding) checkAll(ctx context.Context) error {
	check := func(l *listing) error {
		if !slices.ContainsFunc(l.states, func(o object) bool { return o.ID == a.ID }) {
			return fmt.Errorf("the repository does not list its state: %w", fs.ErrNotExist)
		}
		_, err := a.soundPaths(ctx, l, a.ID, a.Sets, func(object) bool { return !a.NewOnly })
		return err
	}
	err := a.withListing(ctx, check)
	if err == nil { // for what has changed meanwhile
		err = a.withListing(ctx, check)
	}
	if err == nil || errors.Is(err, errSuperseded) || errors.Is(err, errDamagedRun) {
		return err
	}
	return fmt.Errorf("backup %v was stored, but %w: %w", a.ID, ErrUnchecked, err)
}

// taking is one try.
type taking struct {
	*adding
	listed *listing // before the server was asked
	cut    string   // the suffix of the mark that names its epoch, or ""
	// tips has where each set's next run must begin.
	tips []run.Cut
	// state becomes the backup's object, and backup is set once it is whole.
	state   *draft
	writer  *Writer
	backup  *Backup
	runs    [sets.Max]*draft
	uploads *errgroup.Group
}

func (t *taking) close() {
	for _, d := range append(t.runs[:], t.state) {
		if d != nil {
			_ = d.Close() // nothing in it is needed any more
		}
	}
}

// receive stores the stream's runs, and keeps its state.
func (t *taking) receive(ctx context.Context, stream io.Reader) error {
	t.uploads, ctx = errgroup.WithContext(ctx)
	t.uploads.SetLimit(writesAtOnce)
	s, err := newScanner(interruptible{ctx, stream})
	if err != nil {
		return err
	} else if s.Cluster != t.ID.Cluster {
		return fmt.Errorf("the server is of cluster %q", s.Cluster)
	} else if s.Sets == 0 {
		return errors.New("the server runs an earlier release, whose backups can only go to a file")
	}
	s.Erasure = max(s.Erasure, t.inherited, min(s.RestoredErasure, inheritedErasure))
	t.Manifest, t.ID.Index = s.Manifest, s.Index
	if t.state, err = t.newDraft(); err != nil {
		return err
	}
	if t.writer, err = NewWriter(t.state, s.Manifest); err != nil {
		return err
	}
	t.uploads.Go(func() error { return t.checkChain(ctx) })
	if err = s.scan(func(r record) error { return t.take(ctx, r) }); err == nil {
		err = t.endState(ctx)
	}
	return cmp.Or(t.uploads.Wait(), err)
}

// checkChain requires that no later chain had begun when the cut was taken.
func (t *taking) checkChain(ctx context.Context) error {
	l, err := t.list(ctx)
	if err == nil && l.latest.Chain > t.ID.Chain {
		return errSuperseded
	}
	return err
}

func (t *taking) take(ctx context.Context, r record) (err error) {
	if r.kind == kindState && t.backup == nil {
		_, err = io.Copy(t.writer, r.body)
		return err
	}
	if err = t.endState(ctx); err == nil && t.runs[r.set] == nil {
		t.runs[r.set], err = t.newDraft()
	}
	if err != nil {
		return err
	}
	d := t.runs[r.set]
	if r.kind == kindPiece {
		_, err = io.Copy(d, r.body)
		return err
	} else if r.kind != kindRunName {
		t.runs[r.set] = nil
		return d.Close()
	}
	for int(r.set) >= len(t.tips) {
		t.tips = append(t.tips, run.Cut{Index: state.Origin})
	}
	// The epochs have agreed, so this is left for an accepted loss to cause, and for a log that went back before version 4.
	if tip := t.tips[r.set]; !goesOnFrom(tip, r.run, d) {
		return fmt.Errorf("%w: set %d has other events through log index %d", errDiverged, r.set, tip.Index)
	}
	t.runs[r.set], t.tips[r.set] = nil, run.Cut{Index: r.run.Through, Digest: r.run.Digest}
	t.uploads.Go(func() error {
		defer d.Close()
		return t.store(ctx, object{ID: t.ID, set: r.set, Info: r.run}, d)
	})
	return nil
}

// goesOnFrom reports whether a run begins at a cut, or has been merged across it.
func goesOnFrom(tip run.Cut, info run.Info, file io.ReaderAt) bool {
	if info.After >= tip.Index {
		return info.After == tip.Index && (info.AfterDigest == tip.Digest || tip.Index == state.Origin)
	}
	r, err := run.Open(info, file)
	return err == nil && slices.ContainsFunc(r.Cuts(), func(c run.Cut) bool { return c.Index == tip.Index && c.Digest == tip.Digest })
}

func (t *taking) endState(ctx context.Context) (err error) {
	if t.backup != nil {
		return nil
	}
	if err = t.writer.Finish(); err != nil {
		return err
	}
	if t.backup, err = load(ctx, io.NewSectionReader(t.state, 0, t.state.size)); err != nil {
		return err
	}
	// This state is later than the last try's runs. So if it lacks their trim, that was among the entries that a vouch gave up.
	if s := t.overtaken; t.backup.firstKept(s.Shard) < s.End {
		return fmt.Errorf("%w: events of %q below %d are on no disk: see `driftproof set accept-loss`", errLostTrim, t.backup.State.AppendName(nil, s.Shard), s.End)
	}
	return t.joinChain(ctx)
}

// store checks a run, and puts it in the repository.
func (t *taking) store(ctx context.Context, o object, d *draft) error {
	if d.size != o.Bytes {
		return damaged("the run %s has %d bytes", o.Name(), d.size)
	}
	var overtaken run.Span
	r, err := storedRun{o.Info, o.set, d}.walk(func(span run.Span) {
		if span.Trimmed && !span.Gap && span.End > t.backup.firstKept(span.Shard) {
			overtaken = span
		}
	})
	if err == nil && overtaken.Trimmed {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.overtaken = overtaken
		return errOvertaken
	}
	if err == nil {
		err = r.Verify(ctx, d)
	}
	if err == nil {
		err = t.putChecked(ctx, o, d)
	}
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.Bytes += o.Bytes
	}
	return err
}

// checkNew requires that the repository has a path of runs for each set, and that those which came after the last backup
// are sound, and have every event since.
func (t *taking) checkNew(ctx context.Context, l *listing) error {
	b, after := t.backup, uint64(0)
	b.earlier, b.Holes = nil, nil
	for _, o := range slices.Backward(l.states) {
		if o.sameChain(t.ID) && o.Index < b.Index {
			if last, err := t.loadState(ctx, o); err == nil { // or else all runs are checked
				b.earlier, after = last.nexts(), o.Index
			}
			break
		}
	}
	if _, err := t.findRuns(ctx, l, t.ID, b, func(o object) bool { return o.Through > after }); err != nil {
		return err
	}
	b.runs = slices.DeleteFunc(b.runs, func(r storedRun) bool { return r.Through <= after })
	if err := b.checkEvents(); err != nil {
		return err
	} else if err := b.checkGapsFollow(after); err != nil {
		return err
	} else if err := b.Whole(); err != nil {
		return fmt.Errorf("%w. See `driftproof set accept-loss`", err)
	}
	return nil
}
