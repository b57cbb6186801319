package operations

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// meddling is a bucket that lets a test take the place of each upload, and change what each read gives.
type meddling struct {
	archive.Bucket
	put func(name string, data []byte, store func() error) error
	got func(data []byte) error
}

func (m meddling) Put(ctx context.Context, name string, src *io.SectionReader) error {
	data, err := io.ReadAll(src)
	store := func() error {
		return m.Bucket.Put(ctx, name, io.NewSectionReader(strings.NewReader(string(data)), 0, int64(len(data))))
	}
	if err != nil || m.put == nil {
		return errors.Join(err, store())
	}
	return m.put(name, data, store)
}

func (m meddling) Get(ctx context.Context, name string, b []byte, offset int64) error {
	if err := m.Bucket.Get(ctx, name, b, offset); err != nil || m.got == nil {
		return err
	}
	return m.got(b)
}

func (m meddling) in(folder *disk.Mem) backup.Repository {
	r := inMemory(folder)
	m.Bucket = archive.Folder{FS: folder}
	r.Objects = archive.New(m, impatientClock{})
	return r
}

// before runs meanwhile ahead of the first upload whose name ends in suffix.
func before(suffix string, meanwhile func()) meddling {
	var once sync.Once
	return meddling{put: func(name string, _ []byte, store func() error) error {
		if strings.HasSuffix(name, suffix) {
			once.Do(meanwhile)
		}
		return store()
	}}
}

func named(folder *disk.Mem, suffix string) []string {
	return slices.DeleteFunc(folder.Files(), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func (c cluster) mustAdd(r backup.Repository, full bool, sources ...backup.Source) backup.Added {
	c.t.Helper()
	if len(sources) == 0 {
		sources = append(sources, c.source(nil))
	}
	added, err := r.Add(deadline(c.t), c.ID, full, sources)
	check(c.t, err)
	return added
}

func mustPrune(t *testing.T, r backup.Repository, keep int) {
	t.Helper()
	_, err := r.Prune(t.Context(), keep)
	check(t, err)
}

func TestBackupsAreOrderedByTheirCutsAcrossAFullOne(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, _ := c.chainOf(1)
	inOrder := func(earlier, later backup.ID) {
		t.Helper()
		if earlier.Index >= later.Index || earlier.Compare(later) >= 0 {
			t.Errorf("backup %v does not count as newer than %v", later, earlier)
		}
		mustPrune(t, inMemory(folder), 1)
		if held := restorable(t, folder); held[later] == "" {
			t.Errorf("the prune left %v, and not %v", held, later)
		}
	}
	// The full one has taken its cut, and has stored nothing of it.
	var timers backup.Added
	full := c.mustAdd(inMemory(folder), true, c.source(sync.OnceFunc(func() { timers = c.mustAdd(inMemory(folder), false) })))
	inOrder(full.ID, timers.ID)

	// The other has chosen its chain, and has not yet taken its cut.
	overtake := sync.OnceFunc(func() { full = c.mustAdd(inMemory(folder), true) })
	timers = c.mustAdd(inMemory(folder), false, func(ctx context.Context, has backup.Reach, read func(io.Reader) error) error {
		overtake()
		return c.source(nil)(ctx, has, read)
	})
	inOrder(full.ID, timers.ID)
}

func TestABackupThatAPruneHasPassedTakesANewCut(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, _ := c.chainOf(1)
	slow := c.mustAdd(before(".state", func() {
		c.mustAdd(inMemory(folder), false)
		mustPrune(t, inMemory(folder), 1)
	}).in(folder), false)
	if held := restorable(t, folder); held[slow.ID] == "" {
		t.Errorf("backup %v was added, and the backups are %v", slow.ID, held)
	}
}

func TestABackupDoesNotBuildOnADamagedRun(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, _ := c.chainOf(2)
	check(t, folder.Corrupt(named(folder, ".run")[0], 100, 8))
	c.mustAdd(inMemory(folder), false)
	mustPrune(t, inMemory(folder), 1)
	restorable(t, folder)
}

func TestABackupOfWhatIsNewReadsNoEarlierRunAndNoticesAMissingOne(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, _ := c.chainOf(2)
	oldest, repository := named(folder, ".run")[0], inMemory(folder)
	repository.NewOnly = true
	check(t, folder.Corrupt(oldest, 100, 8))
	if added := c.mustAdd(repository, false); added.Damage != nil {
		t.Errorf("it has read an earlier run: %v", added.Damage)
	}
	check(t, folder.Remove(oldest))
	c.mustAdd(repository, false)
	mustPrune(t, inMemory(folder), 1)
	restorable(t, folder)
}

func TestABackupStoresAgainWhatWasStoredWrongly(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	churn(t, c.client())
	folder := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	var seen sync.Map
	c.mustAdd(meddling{put: func(name string, data []byte, store func() error) error {
		if _, again := seen.LoadOrStore(name, true); !again {
			data[len(data)/2]++
		}
		return store()
	}}.in(folder), false)
	restorable(t, folder)
}

func TestAPruneDeletesNoSoundBackupForADamagedOne(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	for _, full := range []bool{false, true} {
		whole, _ := c.chainOf(1)
		earlier := whole.Files()
		churn(t, c.client())
		c.mustAdd(inMemory(whole), full)
		for _, name := range slices.Concat(named(whole, ".run"), named(whole, ".state")) {
			if slices.Contains(earlier, name) {
				continue
			}
			emptied, flipped := whole.Clone(), whole.Clone()
			check(t, disk.Replace(emptied, name, func(io.Writer) error { return nil }))
			check(t, flipped.Corrupt(name, 20, 1))
			for _, folder := range []*disk.Mem{emptied, flipped} {
				if _, err := inMemory(folder).Prune(t.Context(), 1); err == nil || !slices.Equal(folder.Files(), whole.Files()) {
					t.Errorf("with damage in %s, a prune gave %v, and left %v", name, err, folder.Files())
				}
			}
		}
	}
}

func TestAPruneThatEndsAfterABadUploadHarmsNoBackup(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, ids := c.chainOf(2)
	want := restorable(t, folder)[ids[1]]
	var away atomic.Bool
	_, err := meddling{
		put: func(name string, data []byte, store func() error) error {
			if strings.HasSuffix(name, ".run") {
				data[0]++
				away.Store(true)
			}
			return store()
		},
		got: func([]byte) error {
			if away.Load() {
				return errors.New("the bucket is away")
			}
			return nil
		},
	}.in(folder).Prune(t.Context(), 1)
	if err == nil {
		t.Fatal("the prune rewrote no run")
	}
	later := folder.Clone()
	newest := c.mustAdd(inMemory(later), false)
	mustPrune(t, inMemory(later), 1)
	if restorable(t, later)[newest.ID] == "" || newest.ID.Chain != 1 {
		t.Errorf("backup %v is not in the first chain, or is gone", newest.ID)
	}
	for prunes := range 3 {
		if restorable(t, folder)[ids[1]] != want {
			t.Errorf("after %d more prunes, the backup has changed", prunes)
		}
		mustPrune(t, inMemory(folder), 1)
	}
}

func TestASlowerPrunesBadUploadReplacesNoSoundRun(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, ids := c.chainOf(2)
	want := restorable(t, folder)[ids[1]]
	var away atomic.Bool
	var faster sync.Once
	_, err := meddling{
		put: func(name string, data []byte, store func() error) error {
			if strings.HasSuffix(name, ".run") {
				faster.Do(func() { mustPrune(t, inMemory(folder), 1) })
				data[0]++
				away.Store(true)
			}
			return store()
		},
		got: func([]byte) error {
			if away.Load() {
				return errors.New("the bucket is away")
			}
			return nil
		},
	}.in(folder).Prune(t.Context(), 1)
	if err == nil || restorable(t, folder)[ids[1]] != want {
		t.Errorf("the slower prune gave %v, or the backup has changed", err)
	}
}

func TestARestoreChecksTheBytesThatItWrites(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	putNoise(t, c.client(), "s", 20, 1<<10)
	folder := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	var failing atomic.Bool
	r := meddling{got: func(data []byte) error {
		if failing.Load() {
			data[0]++
		}
		return nil
	}}.in(folder)
	c.mustAdd(r, false)
	b, err := r.Open(t.Context(), "")
	check(t, err)
	failing.Store(true)
	r.Objects.Forget() // as in a backup that is larger than the cache
	if made := disk.NewMem(nil); b.Unpack(made, 1) == nil || len(made.Files()) > 0 {
		t.Errorf("the restore did not notice, or left %v", made.Files())
	}
}

// A command that takes a new cut asks again before the server has noticed that the last stream was dropped.
func TestABackupWaitsForOneThatIsEnding(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	putNoise(t, c.client(), "s", 64, 512<<10) // more than the sockets hold
	ask := func() *http.Response {
		resp, err := http.Post("http://"+c.Servers[0].Door+backup.Path, "", nil)
		check(t, err)
		return resp
	}
	dropped := ask()
	time.AfterFunc(200*time.Millisecond, func() { _ = dropped.Body.Close() })
	resp := ask()
	defer resp.Body.Close()
	check(t, backup.ReadAnswer(resp, resp.Body, func(stream io.Reader) error { _, err := backup.Check(stream); return err }))
}
