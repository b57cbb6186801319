package operations

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// atQuota refuses every upload, even an empty one, until something has been deleted.
type atQuota struct {
	archive.Bucket
	freed atomic.Bool
}

func (b *atQuota) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if !b.freed.Load() {
		return syscall.EDQUOT
	}
	return b.Bucket.Put(ctx, name, data)
}

func (b *atQuota) Delete(ctx context.Context, name string) error {
	b.freed.Store(true)
	return b.Bucket.Delete(ctx, name)
}

func TestARepositoryAtItsQuotaCanBePruned(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, ids := c.chainOf(4)
	want := restorable(t, folder)[ids[3]]
	full := inMemory(folder)
	full.Objects = archive.New(&atQuota{Bucket: archive.Folder{FS: folder}}, impatientClock{})
	pruned, err := full.Prune(t.Context(), 1)
	check(t, err)
	if held := restorable(t, folder); len(held) != 1 || held[ids[3]] != want || pruned.Bytes < 40<<10 {
		t.Errorf("the prune did %+v, and left %v", pruned, held)
	}
}

func TestAPruneFreesARunThatIsTrimmedInARegularPattern(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	client, folder := c.client(), disk.NewMem(nil)
	// An evenly spaced sample of four would fall on the middle of each quarter, where a small stream is kept.
	const streams = 12
	isKept := func(i int) bool { return i%3 == 1 }
	for i := range streams {
		size := 50 << 10
		if isKept(i) {
			size = 20 << 10
		}
		putNoise(t, client, fmt.Sprint("s", i), 1, size)
	}
	_, err := c.addTo(folder, nil)
	check(t, err)
	for i := range streams {
		if !isKept(i) {
			_, err = client.Admin().Trim(deadline(t), fmt.Sprint("s", i), 2)
			check(t, err)
		}
	}
	_, err = c.addTo(folder, nil)
	check(t, err)
	pruned, err := inMemory(folder).Prune(t.Context(), 1)
	check(t, err)
	if restorable(t, folder); pruned.Bytes < 300<<10 {
		t.Errorf("the prune did %+v", pruned)
	}
}

// takesNoUpload calls beforeRun before it deletes a run.
type takesNoUpload struct {
	archive.Bucket
	beforeRun func()
}

func (takesNoUpload) Put(context.Context, string, *io.SectionReader) error { return syscall.EDQUOT }

func (b takesNoUpload) Delete(ctx context.Context, name string) error {
	if strings.HasSuffix(name, ".run") {
		b.beforeRun()
	}
	return b.Bucket.Delete(ctx, name)
}

func TestARepositoryThatTakesNoUploadLosesItsEarlierChains(t *testing.T) {
	t.Parallel()
	c := start(t, local.Config{Servers: 1})
	client, folder := c.client(), disk.NewMem(nil)
	putNoise(t, client, "s", 1, 50<<10)
	_, err := c.addTo(folder, nil)
	check(t, err)
	names := folder.Files()
	state := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".state") })]
	stored, err := disk.ReadFile(folder, state)
	check(t, err)
	kept, err := inMemory(folder).Add(deadline(t), c.ID, true, []backup.Source{c.source(nil)})
	check(t, err)

	full := inMemory(folder)
	// The older backup's state arrives only now, as that of a slow one would.
	full.Objects = archive.New(takesNoUpload{archive.Folder{FS: folder}, sync.OnceFunc(func() {
		if err := disk.Replace(folder, state, func(w io.Writer) error { _, err := w.Write(stored); return err }); err != nil {
			t.Error(err)
		}
	})}, impatientClock{})
	pruned, err := full.Prune(t.Context(), 1)
	if held := restorable(t, folder); len(held) != 1 || held[kept.ID] == "" || pruned.Bytes < 50<<10 || !strings.Contains(fmt.Sprint(err), "still takes no upload") {
		t.Errorf("the prune did %+v, and left %v: %v", pruned, held, err)
	}
}
