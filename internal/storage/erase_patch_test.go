package storage

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/testing/lab/bucket"
)

const erasedStream = 1

// secret is each event of that stream. It does not compress, so a search finds it.
var secret = func() []byte {
	b := make([]byte, 64)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(b)
	return b
}()

// patchable is a set of one whose objects each have a few events of that stream among many others.
type patchable struct {
	*node
	store  archive.Bucket
	record *record
}

func newPatchable(t testing.TB, fs disk.FS, store archive.Bucket, objects, kib int) *patchable {
	p := &patchable{newNode(t, newHistory(1, 2), fs, Options{FanIn: 2, Bucket: store, SmallGroup: 8 << 10, PatchedBytes: 2 << 20}), store, new(record)}
	noise := rand.NewChaCha8([32]byte{})
	p.history.windowWeight = 1 << 40
	for range 2 * objects {
		p.history.bundle(1, func() (wire.ShardID, [][]byte) { return erasedStream, [][]byte{secret} })
		for left := kib << 9; left > 0; left -= 1 << 20 {
			events := make([]byte, min(left, 1<<20))
			_, _ = noise.Read(events)
			p.history.bundle(1, func() (wire.ShardID, [][]byte) { return 0, slices.Collect(slices.Chunk(events, 2<<10)) })
		}
		p.history.cut()
		p.settle()
		must(t, p.tryArchive(p.record, true))
	}
	if len(p.record.runs) != objects {
		t.Fatalf("it has archived %v", p.record.runs)
	}
	return p
}

// reachArchive trims the stream, and takes an erasure to its step in the archive.
func (p *patchable) reachArchive() { p.reachArchiveWith(func(err error) { must(p.t, err) }) }

func (p *patchable) reachArchiveWith(judge func(error)) {
	p.history.trim(erasedStream, 1<<60)
	p.history.cut()
	p.history.bundle(1, func() (wire.ShardID, [][]byte) { return 0, [][]byte{{1}} })
	p.history.cut()
	p.settle()
	_, cut := p.history.cutsThrough(p.applied.Load())
	_, index := p.history.cutsThrough(cut - 1)
	p.voter.erasure = &pb.ErasureState{Index: index, Cut: cut, Sealed: cut}
	p.eraseDisk()
	p.voter.erasure = &pb.ErasureState{Index: index, Cut: cut, Disks: index}
	judge(p.tryArchive(p.record, true))
}

func (p *patchable) tryErase(ctx context.Context) error {
	return p.call().Tidy(ctx, p.history.at(p.sealed), JobErase, Trims{First: p.history.first, Erase: p.voter.erasure.GetIndex(), Lead: true, Streams: 2})
}

func (p *patchable) hasEnded() bool {
	return p.report().GetArchiveErased() == p.voter.erasure.GetIndex()
}

// finish lets rounds fail on the way.
func (p *patchable) finish() {
	p.until("the erasure ends in the archive", func() bool {
		_, _ = p.tryErase(p.t.Context()), p.tryArchive(p.record, true)
		return p.hasEnded()
	})
}

func (p *patchable) object(name string) []byte {
	info, _ := p.archiver.ParseObject(name)
	b := make([]byte, info.Bytes)
	must(p.t, p.store.Get(p.t.Context(), name, b, 0))
	return b
}

func (p *patchable) objects() []string {
	names, err := p.store.List(p.t.Context())
	must(p.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".run") })
}

func (p *patchable) withSecret() []string {
	return slices.DeleteFunc(p.objects(), func(name string) bool { return !bytes.Contains(p.object(name), secret) })
}

func (p *patchable) checkErased() {
	p.t.Helper()
	if p.check(); p.dirtyRuns() > 0 || len(p.withSecret()) > 0 {
		p.t.Errorf("%d runs have trimmed events, and these objects: %v", p.dirtyRuns(), p.withSecret())
	}
}

func (p *patchable) damage(name string) {
	b := p.object(name)
	b[len(b)/2] ^= 1
	must(p.t, p.store.Put(p.t.Context(), name, io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))))
}

func hasEventsHere(r catalog.Run) bool { return isDue(r) && r.Events > 10 }

func TestAnErasurePatchesObjectsWithNoCopyOnTheDisk(t *testing.T) {
	t.Parallel()
	const objects = 20
	few := newPatchable(t, newMem(1), archive.Folder{FS: newMem(9)}, objects, 50)
	few.reachArchive()
	if before := len(few.objects()); few.tryErase(t.Context()) != nil || len(few.objects()) != before+objects {
		t.Errorf("one round has patched %d small objects", len(few.objects())-before)
	}
	p := newPatchable(t, newMem(1), archive.Folder{FS: newMem(9)}, objects, 200)
	p.reachArchive()
	before := len(p.objects())
	if must(t, p.tryErase(t.Context())); len(p.withSecret()) != objects || len(p.objects()) != before+16 || p.countRuns(hasEventsHere) > 0 {
		t.Fatalf("the first round has made %d objects and %d local runs", len(p.objects())-before, p.countRuns(hasEventsHere))
	}
	if done := p.report().GetArchiveErasingPercent(); done > 0 {
		t.Errorf("before any commit, %d%% are said to be done", done)
	}
	must(t, p.tryArchive(p.record, true))
	if must(t, p.tryErase(t.Context())); p.hasEnded() || !slices.Contains([]uint32{79, 80}, p.report().GetArchiveErasingPercent()) {
		t.Errorf("with four objects to go, the node reports %v", p.report())
	}
	p.finish()
	p.checkErased()
}

func TestAnErasureEndsWhateverBecomesOfAPatch(t *testing.T) {
	t.Parallel()
	commit := func(p *patchable) {
		change, err := p.call().Archive(p.t.Context(), true)
		must(p.t, err)
		p.record.runs = append(p.record.runs, change.GetAdd()[0].GetName())
	}
	restart := func(p *patchable, _ string) { p.shut(); p.open() }
	remove := func(p *patchable, made string) { must(p.t, p.store.Delete(p.t.Context(), made)) }
	for name, fault := range map[string]func(p *patchable, made string){
		"its node restarts":               restart,
		"it is damaged, and then that":    func(p *patchable, made string) { p.damage(made); restart(p, made) },
		"it is removed":                   remove,
		"it is removed after its commit":  func(p *patchable, made string) { commit(p); remove(p, made) },
		"its node restarts after that":    func(p *patchable, made string) { commit(p); restart(p, made) },
		"its node does not lead for once": func(p *patchable, _ string) { must(p.t, p.tryArchive(p.record, false)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, made := withOnePatchIn(t, archive.Folder{FS: newMem(9)})
			fault(p, made)
			p.finish()
			p.checkErased()
		})
	}
}

func withOnePatchIn(t *testing.T, store archive.Bucket) (_ *patchable, name string) {
	p := newPatchable(t, newMem(1), store, 1, 100)
	p.reachArchive()
	before := p.objects()
	must(t, p.tryErase(t.Context()))
	made := slices.DeleteFunc(p.objects(), func(name string) bool { return slices.Contains(before, name) })
	if len(made) != 1 {
		t.Fatalf("it has made %v", made)
	}
	return p, made[0]
}

func TestAnObjectStaysWhileItsPatchIsDamaged(t *testing.T) {
	t.Parallel()
	p, made := withOnePatchIn(t, archive.Folder{FS: newMem(9)})
	p.damage(made)
	for range 3 {
		_, _ = p.tryArchive(p.record, true), p.tryErase(t.Context())
	}
	if p.hasEnded() || len(p.withSecret()) != 1 || !slices.Contains(p.record.runs, strings.TrimSuffix(made, ".run")) {
		t.Fatalf("the ledger has %v, and the archive %v", p.record.runs, p.objects())
	}
	p.damage(made) // which undoes that
	p.finish()
	p.checkErased()
}

func TestAFollowerEvictsTheIndexesOfPatchesDuringAnErasure(t *testing.T) {
	t.Parallel()
	p := newPatchable(t, newMem(1), archive.Folder{FS: newMem(9)}, 2, 100)
	p.shut()
	p.options.IndexCache = 1
	p.open()
	p.reachArchive()
	follower := newNode(t, p.history, newMem(2), p.options)
	follower.commit(p.places.GetPlaces()...)
	follower.settle()
	follower.voter.erasure = p.voter.erasure
	must(t, p.tryErase(t.Context()))
	must(t, p.tryArchive(p.record, true))
	must(t, follower.tryArchive(p.record, false))
	follower.until("it has evicted them", func() bool {
		return follower.countRuns(func(r catalog.Run) bool { return r.Events > 10 && (!r.Archived || follower.isCached(r)) }) == 0
	})
	follower.check()
}

// meteredStore is the lab's mock of S3, behind a hook.
type meteredStore struct {
	*bucket.Bucket
	uploaded atomic.Int64
	// refuses may also change the request.
	refuses func(*http.Request) bool
}

func (m *meteredStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if m.refuses != nil && m.refuses(r) {
		w.WriteHeader(http.StatusNotImplemented)
		return
	}
	m.uploaded.Add(max(r.ContentLength, 0))
	m.Bucket.ServeHTTP(w, r)
}

func (m *meteredStore) open(t testing.TB) archive.Bucket {
	for _, setting := range bucket.Env() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	store, err := archive.OpenBucket("s3://archive?region=us-east-1&endpoint="+server.URL, "cluster")
	must(t, err)
	return store
}

func TestAStoreDoesWhatItCanOfAPatch(t *testing.T) {
	const mib, copiedRange = 1 << 20, "X-Amz-Copy-Source-Range"
	// Of an object's two parts, the first has nothing to erase.
	for name, c := range map[string]struct {
		refuses        func(*http.Request) bool
		uploads, reads int64
	}{
		"it copies and sums":  {nil, 1, 1},
		"it has no checksums": {func(r *http.Request) bool { return r.Header.Get("X-Amz-Checksum-Type") != "" }, 1, 1 + 2*17},
		"it copies no range":  {func(r *http.Request) bool { return r.Header.Get(copiedRange) != "" }, 0, 0},
		"it copies the wrong bytes": {func(r *http.Request) bool {
			if r.Header.Get(copiedRange) != "" {
				r.Header.Set(copiedRange, "bytes=1-16777216")
			}
			return false
		}, 1 + 17, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := &meteredStore{Bucket: bucket.New(0), refuses: c.refuses}
			p := newPatchable(t, newMem(1), m.open(t), 1, 17<<10)
			p.reachArchive()
			uploaded, read := m.uploaded.Load(), m.Gets().Bytes
			must(t, p.tryErase(t.Context()))
			if rewritten := p.countRuns(hasEventsHere) > 0; rewritten != (c.uploads == 1+17) {
				t.Errorf("the object was written again: %v", rewritten)
			}
			p.finish()
			// The index lies in a chunk of up to 2 MiB, which is fetched several times.
			if uploaded, read = (m.uploaded.Load()-uploaded)/mib, (m.Gets().Bytes-read)/mib; c.uploads > 0 && uploaded != c.uploads || c.reads > 0 && (read < c.reads || read > c.reads+8) {
				t.Errorf("the erasure has uploaded %d MiB, and read %d", uploaded, read)
			}
			p.checkErased()
		})
	}
}

// The store's checksum is of the bytes that it was given, and stays right when those rot.
func TestAPatchThatWasThereAlreadyIsReadThrough(t *testing.T) {
	m, hidden := &meteredStore{Bucket: bucket.New(0)}, atomic.Value{}
	m.refuses = func(r *http.Request) bool {
		if r.Method == http.MethodPut {
			hidden.Store("")
		}
		return r.Method == http.MethodGet && path.Base(r.URL.Path) == hidden.Load()
	}
	p, made := withOnePatchIn(t, m.open(t))
	m.Objects()["cluster/"+made][0] ^= 1
	must(t, p.tryArchive(p.record, false))
	must(t, p.tryArchive(&record{runs: slices.Clone(p.record.runs)}, true))
	hidden.Store(made)
	p.finish()
	p.checkErased()
}

// Ceph ignores If-None-Match when it joins parts. The late request is a former leader's, whose store has misread the old object.
func TestALateRequestDoesNotReplaceAPatchThatHasReadBack(t *testing.T) {
	m := &meteredStore{Bucket: bucket.New(0)}
	send := func(method, target string) string {
		reply := httptest.NewRecorder()
		m.Bucket.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), method, target, strings.NewReader("spoiled")))
		return reply.Body.String()
	}
	var late atomic.Value
	m.refuses = func(r *http.Request) bool {
		if r.Header.Del("If-None-Match"); r.Method == http.MethodPost && r.Header.Get("X-Amz-Checksum-Type") != "" && r.URL.Query().Has("uploads") {
			_, id, _ := strings.Cut(send(http.MethodPost, r.URL.Path+"?uploads"), "<UploadId>")
			id, _, _ = strings.Cut(id, "<")
			late.Store(r.URL.Path + "?uploadId=" + id)
			send(http.MethodPut, r.URL.Path+"?partNumber=1&uploadId="+id)
		}
		return false
	}
	p, _ := withOnePatchIn(t, m.open(t))
	must(t, p.tryArchive(p.record, true))
	send(http.MethodPost, late.Load().(string))
	p.finish()
	p.checkErased()
}

// The former leader wakes after it has found no object, and begins its upload only once the patch is there.
func TestALateUploadDoesNotReplaceAPatch(t *testing.T) {
	m, hidden := &meteredStore{Bucket: bucket.New(0)}, atomic.Value{}
	var joins atomic.Int32
	m.refuses = func(r *http.Request) bool {
		if r.Header.Del("If-None-Match"); r.Method == http.MethodPut {
			hidden.Store("")
		} else if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") && strings.HasSuffix(r.URL.Path, ".run") {
			joins.Add(1)
		}
		return r.Method == http.MethodGet && path.Base(r.URL.Path) == hidden.Load()
	}
	p, made := withOnePatchIn(t, m.open(t))
	must(t, p.tryArchive(p.record, false))
	must(t, p.tryArchive(&record{runs: slices.Clone(p.record.runs)}, true))
	hidden.Store(made)
	before := joins.Load()
	if must(t, p.tryErase(t.Context())); joins.Load() != before || hidden.Load() != "" {
		t.Errorf("the patch was stored %d times more, and the node has looked only for %q", joins.Load()-before, hidden.Load())
	}
}

// BenchmarkErasure times the erasure of a small stream from two objects of a GiB. The bucket is that of BenchmarkArchiving. Run it with -benchtime 1x.
func BenchmarkErasure(b *testing.B) {
	for name, smallGroup := range map[string]int64{"patched": 8 << 10, "rewritten": 1 << 40} {
		b.Run(name, func(b *testing.B) {
			const objects, kib = 2, 1 << 20
			m := &meteredStore{Bucket: bucket.New(20 * time.Millisecond)}
			store, err := archive.OpenBucket(os.Getenv("DRIFTPROOF_TEST_ARCHIVE"), name+time.Now().Format("150405"))
			if os.Getenv("DRIFTPROOF_TEST_ARCHIVE") == "" {
				store, err = m.open(b), nil
			}
			must(b, err)
			p := newPatchable(b, disk.Dir(b.TempDir()), store, objects, kib)
			p.shut()
			p.options.SmallGroup = smallGroup
			p.open()
			p.reachArchive()
			uploaded, read := m.uploaded.Load(), m.Gets().Bytes
			b.SetBytes(objects * kib << 10)
			for b.Loop() {
				for !p.hasEnded() {
					must(b, p.tryErase(b.Context()))
					must(b, p.tryArchive(p.record, true))
				}
			}
			b.ReportMetric(float64(m.uploaded.Load()-uploaded)/1e6, "MB-uploaded")
			b.ReportMetric(float64(m.Gets().Bytes-read)/1e6, "MB-read")
			if left := p.withSecret(); len(left) > 0 || p.archiver.Verify(b.Context(), p.runs()[0].Info) != nil {
				b.Errorf("the first object does not read back, or these have the stream: %v", left)
			}
			for _, name := range p.objects() {
				must(b, store.Delete(b.Context(), name))
			}
		})
	}
}
