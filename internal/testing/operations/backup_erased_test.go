package operations

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// erasedIn reports whether a repository holds an event, and whether it marks any backup as one that may hold erased events.
func erasedIn(t *testing.T, folder *disk.Mem, event []byte) (held, marked bool) {
	t.Helper()
	for _, name := range folder.Files() {
		data, err := disk.ReadFile(folder, name)
		check(t, err)
		held = held || bytes.Contains(data, event[8:40])
	}
	all, err := inMemory(folder).List(t.Context())
	check(t, err)
	return held, slices.ContainsFunc(all, func(b backup.Listed) bool { return b.Erased })
}

func (c cluster) eraseSecret() {
	succeeds(c.t, c.command("trim", "secret", "--all"))
	succeeds(c.t, c.command("erase"))
}

func TestErasedEventsOfAnUnfinishedBackupAreMarkedUntilTheyAreGone(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	secret := putNoise(t, c.client(), "secret", 1, 4<<10)
	putNoise(t, c.client(), "kept", 10, 4<<10)
	whole := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	unfinished := meddling{put: func(name string, _ []byte, store func() error) error {
		if strings.HasSuffix(name, ".state") {
			return errors.New("the command was killed")
		}
		return store()
	}}
	if _, err := unfinished.in(whole).Add(deadline(t), c.ID, false, []backup.Source{c.source(nil)}); err == nil {
		t.Fatal("the backup ended")
	}
	c.eraseSecret()
	c.mustAdd(inMemory(whole), false)
	mustPrune(t, inMemory(whole), 7)
	for changes, stopped := 0, true; stopped; changes++ {
		folder := whole.Clone()
		folder.StopAfter(changes)
		_, _ = inMemory(folder).Prune(t.Context(), 1)
		stopped = folder.Stopped()
		folder.Crash()
		if held, marked := erasedIn(t, folder, secret); held && !marked || !stopped && (held || marked) {
			t.Fatalf("after %d changes of a prune, the event is held: %v, and a backup is marked: %v", changes, held, marked)
		}
	}
}

func TestAPruneRemovesEventsWhoseErasureARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{})
	secret, folder := putNoise(t, c.client(), "secret", 1, 4<<10), disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	putNoise(t, c.client(), "kept", 10, 4<<10)
	c.mustAdd(inMemory(folder), false)
	succeeds(t, c.command("trim", "secret", "--all"))
	goBack := c.image()
	succeeds(t, c.command("erase"))
	goBack(c.Servers...)
	c.vouch("--longest-lease", "0s")
	c.healthy()
	c.mustAdd(inMemory(folder), false)
	if _, marked := erasedIn(t, folder, secret); !marked {
		t.Error("no backup is marked")
	}
	mustPrune(t, inMemory(folder), 1)
	if held, marked := erasedIn(t, folder, secret); held || marked {
		t.Errorf("after the prune, the event is held: %v, and a backup is marked: %v", held, marked)
	}
}

func TestASlowPruneBringsNoErasedEventBack(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	secret := putNoise(t, c.client(), "secret", 1, 1<<10)
	folder, _ := c.chainOf(2)
	c.eraseSecret()
	c.mustAdd(inMemory(folder), false)
	overtaken := false
	mustPrune(t, before(".run", func() {
		mustPrune(t, inMemory(folder), 1)
		overtaken = true
	}).in(folder), 2)
	if held, marked := erasedIn(t, folder, secret); held || marked || !overtaken {
		t.Errorf("the event is held: %v, a backup is marked: %v, and the prune was overtaken: %v", held, marked, overtaken)
	}
	restorable(t, folder)
}

// The repository has no backup of the old cluster from after the erasure, so only the restored one can tell of it.
func TestARestoredClusterRemembersAnErasureForItsBackups(t *testing.T) {
	t.Parallel()
	bucket := &versionedBucket{current: map[string][]byte{}, old: map[string][]byte{}}
	server := httptest.NewServer(bucket)
	defer server.Close()
	repository := "s3://backups?region=test&endpoint=" + server.URL
	c := start(t, local.Config{Servers: 1})
	secret := putNoise(t, c.client(), "secret", 1, 4<<10)
	succeeds(t, c.command("backup", "--to", repository, "--new-folder"))
	c.eraseSecret()
	for range 2 {
		c = restore(t, c.backup(), freePort(t), nil, "--above", "1")
	}
	succeeds(t, c.command("backup", "--to", repository, "--full"))
	succeeds(t, c.command("backup", "--to", repository))
	if all := c.listBackups(repository); !all[0].BeforeErasure || all[1].BeforeErasure || all[2].BeforeErasure {
		t.Errorf("the backups are %+v", all)
	}
	if succeeds(t, c.command("backups", "prune", repository, "--keep", "2")); bucket.holds(secret) || c.listBackups(repository)[0].BeforeErasure {
		t.Error("the bucket still holds an erased event, or a backup is still marked")
	}
}

func TestRestoringAnOlderBackupUnmarksNone(t *testing.T) {
	t.Parallel()
	repository := filepath.Join(t.TempDir(), "backups")
	c := start(t, local.Config{Servers: 1})
	putNoise(t, c.client(), "secret", 1, 4<<10)
	c.eraseSecret()
	succeeds(t, c.command("backup", "--to", repository, "--new-folder"))
	older := c.backup()
	putNoise(t, c.client(), "secret", 1, 4<<10)
	succeeds(t, c.command("backup", "--to", repository))
	c.eraseSecret()
	succeeds(t, c.command("backup", "--to", repository))
	c = restore(t, older, freePort(t), nil, "--above", "1")
	succeeds(t, c.command("backup", "--to", repository, "--full"))
	if all := c.listBackups(repository); !all[0].BeforeErasure || !all[1].BeforeErasure || all[2].BeforeErasure || all[3].BeforeErasure {
		t.Errorf("the backups are %+v", all)
	}
}
