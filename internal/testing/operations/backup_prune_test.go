package operations

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// These tests use a repository in memory, whose power can be cut after any number of changes.

// impatientClock skips the pauses between tries of a request that keeps failing.
type impatientClock struct{ clock.System }

func (c impatientClock) AfterFunc(d time.Duration, f func()) clock.Timer {
	if d <= time.Second {
		d = 0
	}
	return c.System.AfterFunc(d, f)
}

func inMemory(folder *disk.Mem) backup.Repository {
	return backup.Repository{Objects: archive.New(archive.Folder{FS: folder}, impatientClock{}),
		Scratch: func() (backup.Scratch, error) { return disk.NewMem(nil).Create("scratch") }}
}

func (c cluster) addTo(folder *disk.Mem, meanwhile func()) (backup.Added, error) {
	return inMemory(folder).Add(deadline(c.t), c.ID, false, []backup.Source{c.source(meanwhile)})
}

// source calls meanwhile, if it is not nil, once the server has begun to answer.
func (c cluster) source(meanwhile func()) backup.Source {
	return func(_ context.Context, has backup.Reach, read func(io.Reader) error) error {
		var stream []byte
		eventually(c.t, func() error { // the last call may still be ending
			resp, err := http.Post("http://"+c.Servers[0].Door+has.Target(), "", nil)
			check(c.t, err)
			defer resp.Body.Close()
			return backup.ReadAnswer(resp, resp.Body, func(r io.Reader) (err error) { stream, err = io.ReadAll(r); return err })
		})
		if meanwhile != nil {
			meanwhile()
		}
		return read(bytes.NewReader(stream))
	}
}

// restorable checks every backup in full, and returns the bounds of each one's streams.
func restorable(t *testing.T, folder *disk.Mem) map[backup.ID]string {
	t.Helper()
	all, err := inMemory(folder).List(t.Context())
	check(t, err)
	held := map[backup.ID]string{}
	for _, listed := range all {
		b, err := inMemory(folder).Open(t.Context(), listed.ID.String())
		check(t, err)
		check(t, b.Whole())
		for id := range wire.ShardID(b.Shards) {
			held[listed.ID] += fmt.Sprintln(b.State.Bounds(id))
		}
	}
	return held
}

// churn appends to two streams, and trims one of them to its last few events.
func churn(t *testing.T, client *driftproof.Client) {
	put(t, client, "kept", 2)
	putNoise(t, client, "trimmed", 20, 1<<10)
	info, err := client.Describe(deadline(t), "trimmed")
	check(t, err)
	_, err = client.Admin().Trim(deadline(t), "trimmed", info.Next-15)
	check(t, err)
}

func (c cluster) chainOf(backups int) (folder *disk.Mem, ids []backup.ID) {
	folder = disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	client := c.client()
	for range backups {
		churn(c.t, client)
		added, err := c.addTo(folder, nil)
		check(c.t, err)
		ids = append(ids, added.ID)
	}
	return folder, ids
}

func TestAPowerCutAtAnyStepOfABackupOrAPruneHarmsNoOtherBackup(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	whole, ids := c.chainOf(6)
	want := restorable(t, whole)
	churn(t, c.client())
	add := func(folder *disk.Mem) error { _, err := c.addTo(folder, nil); return err }
	prune := func(folder *disk.Mem) error { _, err := inMemory(folder).Prune(t.Context(), 2); return err }
	for _, step := range []struct {
		run  func(*disk.Mem) error
		kept []backup.ID
	}{{add, ids}, {prune, ids[4:]}} {
		for changes, stopped := 0, true; stopped; changes++ {
			folder := whole.Clone()
			folder.StopAfter(changes)
			err := step.run(folder)
			if stopped = folder.Stopped(); !stopped {
				check(t, err)
			}
			folder.Crash()
			got := restorable(t, folder)
			for _, id := range ids {
				if held, listed := got[id]; held != want[id] && (listed || slices.Contains(step.kept, id)) {
					t.Fatalf("after %d changes, backup %v holds %q, and it held %q", changes, id, held, want[id])
				}
			}
			check(t, prune(folder))
			restorable(t, folder)
		}
	}
}

// A slow backup builds on runs that a prune replaces before it ends.
func TestABackupOutlivesAPruneOfWhatItBuildsOn(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, _ := c.chainOf(7)
	churn(t, c.client())
	before := folder.Files()
	added, err := c.addTo(folder, func() {
		_, err := inMemory(folder).Prune(t.Context(), 1)
		check(t, err)
	})
	check(t, err)
	left := slices.DeleteFunc(before, func(name string) bool { return !slices.Contains(folder.Files(), name) })
	if held := restorable(t, folder); len(held) != 2 || held[added.ID] == "" || len(left) > 2 {
		t.Errorf("the backups are %v, and of the earlier files %v are left", held, left)
	}
}

func TestARepositoryStopsGrowingUnderRetention(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, _ := c.chainOf(20)
	_, err := inMemory(folder).Prune(t.Context(), 1)
	check(t, err)
	all, err := inMemory(folder).List(t.Context())
	if check(t, err); all[0].Bytes > 25<<10 || len(folder.Files()) > 8 {
		t.Errorf("16 KiB of events are kept, in %d bytes of these files: %v", all[0].Bytes, folder.Files())
	}
	restorable(t, folder)
}

func TestADamagedRepositoryIsRefusedAndNotPruned(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	whole, _ := c.chainOf(3)
	for _, name := range whole.Files() {
		if strings.HasSuffix(name, ".state") && name != whole.Files()[len(whole.Files())-1] {
			continue // the newest backup needs no other's state
		}
		data, err := disk.ReadFile(whole, name)
		check(t, err)
		for _, offset := range []int{0, len(data) / 2, len(data) - 1} {
			folder := whole.Clone()
			check(t, folder.Corrupt(name, int64(offset), 1))
			if _, err := inMemory(folder).Open(t.Context(), ""); err == nil {
				t.Errorf("damage at offset %d of %s was not found", offset, name)
			}
		}
	}

	check(t, whole.Remove(whole.Files()[0]))
	files := whole.Files()
	if _, err := inMemory(whole).Prune(t.Context(), 1); err == nil || !slices.Equal(whole.Files(), files) {
		t.Errorf("a prune gave %v, and left %v of %v", err, whole.Files(), files)
	}
	// The next backup copies what is missing.
	_, err := c.addTo(whole, nil)
	check(t, err)
	_, err = inMemory(whole).Prune(t.Context(), 1)
	check(t, err)
	restorable(t, whole)
}

func TestAPruneRemovesTheFirstUploadOfAChainThatGotNoFurther(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, _ := c.chainOf(1)
	leftover := strings.Replace(folder.Files()[0], "v1.000001", "v1.000002", 1) + ".ABC.tmp"
	_, err := folder.Create(leftover)
	check(t, err)
	_, err = c.addTo(folder, nil)
	check(t, err)
	_, err = inMemory(folder).Prune(t.Context(), 1)
	if check(t, err); slices.Contains(folder.Files(), leftover) {
		t.Errorf("%s is left, and may hold erased events", leftover)
	}
}

// garbling is a folder or a scratch space that changes the first byte of each file as it is written.
type garbling struct{ disk.FS }

type garbledFile struct{ disk.File }

func (g garbling) Create(name string) (disk.File, error) {
	f, err := g.FS.Create(name)
	return garbledFile{f}, err
}

func (f garbledFile) WriteAt(b []byte, offset int64) (int, error) {
	if b = slices.Clone(b); offset == 0 && len(b) > 0 {
		b[0]++
	}
	return f.File.WriteAt(b, offset)
}

// Every backup prefers a rewritten run to the old one, and the next prune deletes the old one.
func TestAPruneWhoseRewriteIsDamagedHarmsNoBackup(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	churn(t, c.client())
	_, err := c.addTo(folder, nil)
	check(t, err)
	churn(t, c.client())
	newest, err := c.addTo(folder, nil)
	check(t, err)
	want := restorable(t, folder)[newest.ID]
	for name, spoil := range map[string]func(*backup.Repository, *disk.Mem){
		"in the scratch file": func(r *backup.Repository, _ *disk.Mem) {
			r.Scratch = func() (backup.Scratch, error) { return garbling{disk.NewMem(nil)}.Create("scratch") }
		},
		"in the repository": func(r *backup.Repository, folder *disk.Mem) {
			r.Objects = archive.New(archive.Folder{FS: garbling{folder}}, impatientClock{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			folder := folder.Clone()
			r := inMemory(folder)
			spoil(&r, folder)
			if _, err := r.Prune(t.Context(), 1); err == nil {
				t.Error("the prune did not notice")
			}
			_, err := inMemory(folder).Prune(t.Context(), 1)
			if check(t, err); restorable(t, folder)[newest.ID] != want {
				t.Error("the backup has changed")
			}
		})
	}
}

// A slow backup may store its state after a later one has ended, and after a prune has listed the repository.
func TestABackupThatAPruneHasOvertakenIsNotLeftDamaged(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, ids := c.chainOf(3)
	slow := slices.DeleteFunc(folder.Files(), func(name string) bool { return !strings.HasSuffix(name, ".state") })[1]
	check(t, folder.Rename(slow, "on-its-way"))
	_, err := inMemory(folder).Prune(t.Context(), 1)
	check(t, err)
	check(t, folder.Rename("on-its-way", slow))
	if held := restorable(t, folder); len(held) != 1 || held[ids[2]] == "" {
		t.Errorf("the backups are %v", held)
	}
	_, err = inMemory(folder).Prune(t.Context(), 2)
	if check(t, err); slices.Contains(folder.Files(), slow) {
		t.Errorf("%s is left", slow)
	}
}

func TestAPruneSparesASlowBackupThatWillBeOneToKeep(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, ids := c.chainOf(2)
	want := restorable(t, folder)
	slow := slices.DeleteFunc(folder.Files(), func(name string) bool { return !strings.HasSuffix(name, ".state") })[0]
	check(t, folder.Rename(slow, "on-its-way"))
	_, err := inMemory(folder).Prune(t.Context(), 2)
	check(t, err)
	check(t, folder.Rename("on-its-way", slow))
	if held := restorable(t, folder); held[ids[0]] != want[ids[0]] || held[ids[1]] != want[ids[1]] {
		t.Errorf("the backups are %v, and should be %v", held, want)
	}
}
