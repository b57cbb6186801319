package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/store/catalog"
	"github.com/driftproof/driftproof/internal/store/run"
)

// deleteGrace keeps a superseded object while the other servers still read from it. It is cut to
// KeepLocal if that is shorter.
const deleteGrace = time.Minute

// Ledger is the replicated record of the runs in object storage.
type Ledger struct {
	// Runs are their names, as committed. The list may be out of date.
	Runs []string
	// Commit changes the record. It is nil unless this server leads.
	Commit func(ctx context.Context, add, remove []string) error
}

// Archive does one round of the work for object storage, and reports whether it uploaded a run, in
// which case there may be more to do. One goroutine calls it.
//
// A run moves in three steps. The leader uploads it and reads all of it back. It commits the run's
// name. Each server then fetches the run's index from the object, which shows that it can reach it,
// and only then drops its own copy. The last two steps each wait until a majority of the servers find
// the object. An object is deleted only once a committed run supersedes it.
// That stays true for good, so a deposed leader or a late commit cannot delete what is needed.
func (s *Store) Archive(ctx context.Context, ledger Ledger) (uploaded bool, err error) {
	if s.archive == nil {
		if len(ledger.Runs) > 0 {
			err = errNoArchive
		}
		return false, s.problems.report(archiving, err)
	}
	archived, superseded := sortLedger(ledger.Runs)
	for _, a := range archived {
		err = cmp.Or(err, s.adopt(ctx, a.Info, ledger.Commit != nil))
	}
	if ledger.Commit != nil {
		var failed error
		if uploaded, failed = s.uploadNext(ctx, archived, ledger); failed == nil {
			failed = s.collect(ctx, archived, superseded, ledger)
		}
		err = cmp.Or(err, failed)
	}
	return uploaded, s.problems.report(archiving, err)
}

var errNoArchive = errors.New("the cluster keeps old runs in object storage, and this server was started without --archive")

type noArchive struct{}

func (noArchive) ReadAt([]byte, int64) (int, error) { return 0, errNoArchive }

func objectName(info run.Info) string { return catalog.Run{Info: info}.File() }

func (s *Store) object(ctx context.Context, info run.Info, how access) io.ReaderAt {
	if s.archive == nil {
		return noArchive{}
	}
	return s.archive.Reader(ctx, objectName(info), info.Bytes, how == scan)
}

// sortLedger splits the committed runs into those that count and those that others supersede.
func sortLedger(names []string) (archived catalog.Runs, superseded []string) {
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

// improves reports whether a local run should take an archived one's place in object storage.
func improves(local, archived run.Info) bool {
	return local.Supersedes(archived) && (local.Level > archived.Level || local.Events < archived.Events)
}

// adopt replaces the local runs that an archived one covers by its index.
func (s *Store) adopt(ctx context.Context, info run.Info, leading bool) error {
	if r, ok := s.catalog.Runs().Next(info.After); ok {
		if r.Level > info.Level || r.Archived && !info.Supersedes(r.Info) || leading && improves(r.Info, info) {
			return nil
		}
		// An earlier leader may have put the object where only it can find it.
		if leading && !r.Archived && r.Info == info && len(s.cfg.Peers()) > 0 && errors.Is(s.find(ctx, info), fs.ErrNotExist) {
			if err := s.upload(ctx, r); err != nil {
				return err
			}
		}
	}
	if slices.ContainsFunc(s.catalog.Runs().Overlap(info.After, info.Through), func(r catalog.Run) bool { return !r.Archived }) {
		if err := s.checkShared(ctx, info); err != nil {
			return err
		}
	}
	object := s.object(ctx, info, scan)
	draft, err := s.catalog.Draft(func(dst io.Writer) (catalog.Run, error) {
		r, err := run.Open(info, object)
		if err == nil {
			_, err = io.Copy(dst, io.NewSectionReader(object, r.IndexOffset(), info.Bytes-r.IndexOffset()))
		}
		return catalog.Run{Info: info, Archived: true}, err
	})
	if err == nil {
		if err = draft.Verify(ctx); err == nil {
			return s.install(draft)
		}
		draft.Discard()
	}
	s.archive.Forget()
	return err
}

// uploadNext archives the oldest run that is due.
func (s *Store) uploadNext(ctx context.Context, archived catalog.Runs, ledger Ledger) (uploaded bool, _ error) {
	err := s.attempt(ctx, func() error {
		for _, r := range s.catalog.Runs() {
			if a, ok := archived.Next(r.After); r.Archived || r.Level < topLevel || ok && !improves(r.Info, a.Info) {
				continue
			}
			h, err := s.header(r)
			if err != nil || h.EndMilli > s.serviceMilli.Load()-s.cfg.KeepLocal.Milliseconds() {
				return err
			}
			if err := s.checkSameArchive(ctx, archived); err != nil {
				return err
			}
			if err := s.upload(ctx, r); err != nil {
				return err
			}
			err = ledger.Commit(ctx, []string{r.Name()}, nil)
			uploaded = err == nil
			return err
		}
		return nil
	})
	return uploaded, err
}

func (s *Store) upload(ctx context.Context, r catalog.Run) error {
	// If only the peers were missing last time, sending it all again would not help.
	if s.find(ctx, r.Info) == nil {
		if err := s.checkShared(ctx, r.Info); err != nil {
			return err
		}
	}
	h, err := s.catalog.Hold(r)
	if err != nil {
		return err
	}
	defer h.Release()
	// Another leader may have stored this very run already, and damaged bytes must not replace it.
	if err := h.Verify(ctx, h.File); err != nil {
		return err
	}
	if err := s.archive.Put(ctx, objectName(r.Info), io.NewSectionReader(h.File, 0, r.Bytes)); err != nil {
		return err
	}
	object := s.object(ctx, r.Info, scan)
	stored, err := run.Open(r.Info, object)
	if err == nil {
		err = stored.Verify(ctx, object)
	}
	if err != nil {
		return fmt.Errorf("reading back the upload: %v", err) //nolint:errorlint // the local run is not to blame
	}
	return s.checkShared(ctx, r.Info)
}

// collector is what the leader knows of the objects that are no longer needed.
type collector struct {
	listedAt []string         // the ledger at the last listing
	needless map[string]int64 // since which service time, by name
}

// collect deletes the objects that committed runs have made needless, whoever uploaded them.
func (s *Store) collect(ctx context.Context, archived catalog.Runs, superseded []string, ledger Ledger) error {
	c, now := &s.collector, s.serviceMilli.Load()
	if !slices.Equal(ledger.Runs, c.listedAt) {
		names, err := s.archive.List(ctx)
		if err != nil {
			return err
		}
		needless := map[string]int64{}
		for _, name := range names {
			stem, _, _ := strings.Cut(name, ".")
			info, isRun := run.ParseName(stem)
			// Other names with a committed run's stem are left over from broken uploads.
			if a, ok := archived.Next(info.After); isRun && ok && name != objectName(a.Info) && (a.Info == info || a.Supersedes(info)) {
				needless[name] = cmp.Or(c.needless[name], now)
			}
		}
		c.listedAt, c.needless = ledger.Runs, needless
	}
	for name, since := range c.needless {
		if now-since >= min(deleteGrace, s.cfg.KeepLocal).Milliseconds() {
			if err := s.archive.Delete(ctx, name); err != nil {
				return err
			}
			delete(c.needless, name)
		}
	}
	if len(superseded) > 0 {
		return ledger.Commit(ctx, nil, superseded)
	}
	return nil
}
