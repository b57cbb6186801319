package storage

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/testing/lab/bucket"
)

// heldBack is a bucket in which a stored object may be unreadable until another has been stored.
type heldBack struct {
	archive.Bucket
	mu     sync.Mutex
	stored []string
	waits  map[string]string
}

func (b *heldBack) Put(ctx context.Context, name string, data *io.SectionReader) error {
	err := b.Bucket.Put(ctx, name, data)
	b.mu.Lock()
	defer b.mu.Unlock()
	if objectHasEvents(name) {
		b.stored = append(b.stored, name)
	}
	return err
}

func (b *heldBack) hold(r, until catalog.Run) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waits = map[string]string{r.File(): until.File()}
}

func (b *heldBack) isHeld(name string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	until, waits := b.waits[name]
	return waits && slices.Contains(b.stored, name) && !slices.Contains(b.stored, until)
}

func (b *heldBack) Get(ctx context.Context, name string, p []byte, offset int64) error {
	for b.isHeld(name) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return b.Bucket.Get(ctx, name, p, offset)
}

func TestARunIsReadBackWhileTheNextIsSent(t *testing.T) {
	t.Parallel()
	bucket := &heldBack{Bucket: archive.Folder{FS: newMem(9)}}
	n := setWith(t, newHistory(1, 40), bucket)[0]
	runs := n.runs()
	bucket.hold(runs[0], runs[1])
	change, err := n.call().Archive(t.Context(), true)
	if err != nil || len(change.GetAdd()) < 2 || !slices.IsSorted(bucket.stored) {
		t.Errorf("a round gave %v, %v, and has stored %v", change, err, bucket.stored)
	}
}

func TestUploadsDoNotWaitForTheAdoptionOfEarlierRuns(t *testing.T) {
	t.Parallel()
	bucket := &heldBack{Bucket: archive.Folder{FS: newMem(9)}}
	n := setWith(t, newHistory(1, 40), bucket)[0]
	runs := n.runs()
	must(t, n.archiver.Upload(t.Context(), runs[0]))
	n.archived = []string{runs[0].Name()}
	n.poll()
	bucket.hold(runs[0], runs[1])
	if change, err := n.call().Archive(t.Context(), true); err != nil || len(change.GetAdd()) == 0 || !n.runs()[0].Archived {
		t.Errorf("a round gave %v, %v, and has left %v", change, err, n.runs())
	}
}

func TestASpoiledUploadIsNotCommittedWithTheOthersOfItsRound(t *testing.T) {
	t.Parallel()
	bucket, r := &volume{mem: newMem(9)}, new(record)
	n := setWith(t, newHistory(1, 40), bucket)[0]
	bucket.spoilNext = true
	change, _ := n.call().Archive(t.Context(), true) // it fails only if it has nothing to commit
	for _, added := range change.GetAdd() {
		r.runs = append(r.runs, added.GetName())
	}
	if slices.Contains(r.runs, n.runs()[0].Name()) || n.problem() == "" {
		t.Fatalf("%d uploads gave %v, and the problem is %q", bucket.uploads, r.runs, n.problem())
	}
	must(t, n.tryArchive(r, true))
	if n.check(); n.countRuns(isDue) > 0 {
		t.Errorf("the node is left with %v", n.runs())
	}
}

func TestNoRunIsStoredBeforeTheOneBeforeIt(t *testing.T) {
	for _, setting := range bucket.Env() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	mock := bucket.New(0)
	var refused atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("uploadId") && r.Method == http.MethodPost && path.Base(r.URL.Path) == refused.Load() {
			w.WriteHeader(http.StatusForbidden)
		} else {
			mock.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	store, err := archive.OpenBucket("s3://archive?region=us-east-1&endpoint="+server.URL, "test")
	must(t, err)
	n, r := setWith(t, newHistory(1, 40), store)[0], new(record)
	runs := n.runs()
	refused.Store(runs[1].File())
	change, _ := n.call().Archive(t.Context(), true) // it has something to commit
	stored := slices.DeleteFunc(slices.Collect(maps.Keys(mock.Objects())), isClaim)
	if len(change.GetAdd()) != 1 || len(stored) != 1 || path.Base(stored[0]) != runs[0].File() {
		t.Fatalf("a round gave %v, and has stored %v", change, stored)
	}
	refused.Store("")
	must(t, n.tryArchive(r, true))
	if n.check(); n.countRuns(isDue) > 0 {
		t.Errorf("the node is left with %v", n.runs())
	}
}
