package storage

import (
	"bytes"
	"crypto/rand"
	"fmt"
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

	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sets"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

// fakeS3 is a bucket for uploads of one part. Like MinIO, it lists those only for an object's whole name.
type fakeS3 struct {
	mu      sync.Mutex
	objects map[string][]byte
	uploads map[string]*fakeUpload
	// lag is how many listings leave a new object out, and missed how many have left each out.
	lag    int
	missed map[string]int
	// refusesCopies is its answer if it cannot copy an object into an upload.
	refusesCopies int
	// listsByPrefix has it list uploads as Amazon does.
	listsByPrefix bool
}

type fakeUpload struct {
	name string
	part []byte
}

func newFakeS3() *fakeS3 {
	return &fakeS3{objects: map[string][]byte{}, uploads: map[string]*fakeUpload{}, missed: map[string]int{}}
}

func (s *fakeS3) serve(w http.ResponseWriter, r *http.Request, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, query := path.Base(r.URL.Path), r.URL.Query()
	missing := func(code string) {
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
	switch id := query.Get("uploadId"); {
	case query.Has("versions"):
		fmt.Fprint(w, "<ListVersionsResult></ListVersionsResult>")
	case query.Has("list-type"):
		fmt.Fprint(w, "<ListBucketResult>")
		for name := range s.objects {
			if s.missed[name]++; s.missed[name] > s.lag {
				fmt.Fprintf(w, "<Contents><Key>c/%s</Key></Contents>", name)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case query.Has("uploads") && r.Method == http.MethodGet:
		fmt.Fprint(w, "<ListMultipartUploadsResult>")
		for id, u := range s.uploads {
			if prefix := query.Get("prefix"); "c/"+u.name == prefix || s.listsByPrefix && strings.HasPrefix("c/"+u.name, prefix) {
				fmt.Fprintf(w, "<Upload><Key>c/%s</Key><UploadId>%s</UploadId></Upload>", u.name, id)
			}
		}
		fmt.Fprint(w, "</ListMultipartUploadsResult>")
	case query.Has("uploads"):
		id = rand.Text()
		s.uploads[id] = &fakeUpload{name: name}
		fmt.Fprintf(w, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
	case id != "" && s.uploads[id] == nil:
		missing("NoSuchUpload")
	case id != "" && r.Header.Get("X-Amz-Copy-Source") != "":
		if source := s.objects[path.Base(r.Header.Get("X-Amz-Copy-Source"))]; s.refusesCopies != 0 {
			w.WriteHeader(s.refusesCopies)
			fmt.Fprint(w, "<Error><Code>InvalidRequest</Code></Error>")
		} else if source == nil {
			missing("NoSuchKey")
		} else {
			fmt.Fprint(w, "<CopyPartResult><ETag>copied</ETag></CopyPartResult>")
		}
	case id != "" && r.Method == http.MethodPut:
		s.uploads[id].part = body
	case id != "" && r.Method == http.MethodPost:
		s.objects[name] = s.uploads[id].part
		delete(s.uploads, id)
		fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>b</Bucket></CompleteMultipartUploadResult>")
	case id != "":
		delete(s.uploads, id)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut:
		s.objects[name] = body
	case r.Method == http.MethodDelete:
		delete(s.objects, name)
		w.WriteHeader(http.StatusNoContent)
	case s.objects[name] == nil:
		missing("NoSuchKey")
	default:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(s.objects[name]))
	}
}

// withEvents returns the names of the objects and the unfinished uploads that hold events.
func (s *fakeS3) withEvents() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(name string) bool { return !objectHasEvents(name) })
	for _, u := range s.uploads {
		if len(u.part) > 1 {
			names = append(names, u.name)
		}
	}
	return names
}

// bucketBehind returns a bucket each of whose requests goes where route says, once all of it has been sent.
func bucketBehind(t *testing.T, route func(*http.Request) *fakeS3) archive.Bucket {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			route(r).serve(w, r, body)
		}
	}))
	t.Cleanup(server.Close)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "") // so that no body is signed
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path.Join(t.TempDir(), "none"))
	bucket, err := archive.OpenBucket("s3://bucket?region=test&endpoint="+server.URL, "c")
	must(t, err)
	return bucket
}

// endsUpload reports whether a request would give an object with events its name.
func endsUpload(r *http.Request) bool {
	inParts := r.URL.Query().Has("uploadId")
	return objectHasEvents(r.URL.Path) && (inParts && r.Method == http.MethodPost || !inParts && r.Method == http.MethodPut)
}

func TestAnUploadThatWasAllButSentFailsAfterAnErasure(t *testing.T) {
	for _, wakesEarly := range []bool{false, true} {
		var armed atomic.Bool
		store, r, paused, wake, ended := newFakeS3(), new(record), make(chan struct{}), make(chan struct{}), make(chan error, 1)
		resume := sync.OnceValue(func() error { close(wake); return <-ended })
		bucket := bucketBehind(t, func(r *http.Request) *fakeS3 {
			if endsUpload(r) && armed.CompareAndSwap(true, false) {
				close(paused)
				<-wake
			} else if wakesEarly && r.URL.Query().Has("uploads") && strings.HasSuffix(r.URL.Query().Get("prefix"), ".run") {
				_ = resume() // between the erasure's listing and its abort
			}
			return store
		})
		nodes := setWith(t, newHistory(3, 40), bucket, bucket, bucket)
		removed, leader, v := nodes[0], nodes[1], nodes[0].voter
		old := removed.runs()[0]
		armed.Store(true)
		go func() { ended <- removed.archiver.Put(t.Context(), old) }()
		<-paused

		v.members = nodes[1:]
		v.beginErasure()
		leader.eraseDisk()
		nodes[2].eraseDisk()
		e := v.erasure
		v.erasure = &pb.ErasureState{Index: e.Index, Cut: e.Cut, Disks: e.Index}
		v.until("the erasure ends in the archive", func() bool {
			if leader.eraseOnce(true); leader.report().GetArchiveErased() == e.Index {
				return true
			}
			must(t, leader.tryArchive(r, true))
			return false
		})
		if err := resume(); slices.Contains(store.withEvents(), removed.archiver.ObjectName(old.Info)) {
			t.Errorf("waking early: %v, the upload gave %v, and the erased run is in the archive", wakesEarly, err)
		}
	}
}

func TestAPausedUploadThatIsDeletedHoldsUpNoErasure(t *testing.T) {
	var armed atomic.Bool
	store, r := newFakeS3(), new(record)
	bucket := bucketBehind(t, func(r *http.Request) *fakeS3 {
		if store.mu.Lock(); armed.Load() && r.Method == http.MethodGet {
			maps.DeleteFunc(store.objects, func(name string, _ []byte) bool {
				return objectHasEvents(name) || strings.HasSuffix(name, ".uploading")
			})
		}
		store.mu.Unlock()
		return store
	})
	n := setWith(t, newHistory(3, 40), bucket)[0]
	must(t, n.archiver.Upload(t.Context(), n.runs()[0]))
	if armed.Store(true); n.archiver.Upload(t.Context(), n.runs()[0]) == nil {
		t.Fatal("an upload that was deleted has passed")
	}
	armed.Store(false)
	must(t, n.tryArchive(r, true))
	n.eraseDiskFirst()
	n.eraseArchive(r)
	n.check()
}

func TestAWrongBucketTakesNoEventsWheneverItIsSwappedIn(t *testing.T) {
	var requests, swapAt atomic.Int64
	proper, wrong, r, h := newFakeS3(), newFakeS3(), new(record), newHistory(1, 40)
	n := setWith(t, h, bucketBehind(t, func(*http.Request) *fakeS3 {
		if at := swapAt.Load(); at > 0 && requests.Add(1) >= at {
			return wrong
		}
		return proper
	}))[0]
	must(t, n.tryArchive(r, true))
	h.grow(400)
	n.settle()
	due := n.runs()[slices.IndexFunc(n.runs(), isDue)]
	for at := int64(1); !slices.Contains(proper.withEvents(), n.archiver.ObjectName(due.Info)); at++ {
		requests.Store(0)
		swapAt.Store(at)
		if err := n.archiver.Upload(t.Context(), due); len(wrong.withEvents()) > 0 {
			t.Fatalf("from request %d on, the wrong bucket took %v (%v)", at, wrong.withEvents(), err)
		}
	}
}

func TestAWrongBucketTakesNoEventsThoughItGetsEveryRequestOfAnUpload(t *testing.T) {
	var armed atomic.Bool
	proper, wrong, r, h := newFakeS3(), newFakeS3(), new(record), newHistory(1, 40)
	n := setWith(t, h, bucketBehind(t, func(r *http.Request) *fakeS3 {
		if query := r.URL.Query(); armed.Load() && (query.Has("uploads") || query.Has("uploadId")) {
			return wrong
		}
		return proper
	}))[0]
	must(t, n.tryArchive(r, true))
	h.grow(400)
	n.settle()
	due := n.runs()[slices.IndexFunc(n.runs(), isDue)]
	armed.Store(true)
	if err := n.archiver.Upload(t.Context(), due); err == nil || len(wrong.withEvents()) > 0 {
		t.Fatalf("the wrong bucket took %v (%v)", wrong.withEvents(), err)
	}
	armed.Store(false)
	must(t, n.archiver.Upload(t.Context(), due))
}

// Each of an upload's requests goes to one bucket or the other, in every pattern of up to three switches.
func TestAWrongBucketThatCannotCopyPartsTakesNoEvents(t *testing.T) {
	for _, status := range []int{http.StatusNotImplemented, http.StatusOK} {
		var requests atomic.Int64
		var switches atomic.Pointer[[3]int64]
		var wrong atomic.Pointer[fakeS3]
		proper := newFakeS3()
		proper.refusesCopies, proper.listsByPrefix = status, true
		bucket := bucketBehind(t, func(*http.Request) *fakeS3 {
			if at, s := requests.Add(1), switches.Load(); s != nil && (at >= s[0] && at < s[1] || at >= s[2]) {
				return wrong.Load()
			}
			return proper
		})
		n := setWith(t, newHistory(1, 40), bucket)[0]
		due := n.runs()[0]
		requests.Store(0)
		must(t, n.archiver.Put(t.Context(), due))
		// The same upload, with no pauses between its tries.
		store, claim := archive.New(bucket, hurried{}), fmt.Sprintf("claim.%016x.open", sets.CurrentPlace(n.places).GetClaim())
		upload := func() error {
			return store.PutRevocable(t.Context(), due.File(), io.NewSectionReader(strings.NewReader("events"), 0, 6), claim, func(written string) error {
				if names, err := store.List(t.Context()); err != nil || !slices.Contains(names, written) || !slices.Contains(names, claim) {
					return errOutage
				}
				return nil
			})
		}
		for all, s := requests.Load(), [3]int64{1}; s[0] < all; s[0]++ {
			for s[1] = s[0] + 1; s[1] < all; s[1]++ {
				for s[2] = s[1] + 1; s[2] < all; s[2]++ {
					other := newFakeS3()
					other.refusesCopies, other.listsByPrefix = status, true
					wrong.Store(other)
					switches.Store(new(s))
					requests.Store(0)
					if err := upload(); len(other.withEvents()) > 0 {
						t.Fatalf("with the status %d and switches at %v, the wrong bucket took %v (%v)", status, s, other.withEvents(), err)
					}
				}
			}
		}
		switches.Store(nil)
		if must(t, n.tryArchive(new(record), true)); n.countRuns(isDue) > 0 {
			t.Errorf("with the status %d, %d runs are left", status, n.countRuns(isDue))
		}
	}
}

// hurried is a clock whose short pauses take no time.
type hurried struct{ clock.System }

func (h hurried) AfterFunc(d time.Duration, f func()) clock.Timer {
	if d <= time.Second {
		d = 0
	}
	return h.System.AfterFunc(d, f)
}

// Whichever bucket takes the first events is the archive from then on, even for another leader. So no erasure ends without it.
func TestABucketThatHasTakenTheFirstEventsIsNeverLeftBehind(t *testing.T) {
	for at, took := int64(1), false; !took; at++ {
		var requests atomic.Int64
		first, second := newFakeS3(), newFakeS3()
		bucket := bucketBehind(t, func(*http.Request) *fakeS3 {
			if requests.Add(1) <= at {
				return first
			}
			return second
		})
		nodes := setWith(t, newHistory(3, 40), bucket, bucket, bucket)
		run := nodes[0].runs()[0]
		requests.Store(0)
		_ = nodes[0].archiver.Upload(t.Context(), run)
		requests.Store(at)
		took = slices.Contains(first.withEvents(), nodes[0].archiver.ObjectName(run.Info))
		for i, n := range nodes {
			if took && (n.archiver.Upload(t.Context(), run) == nil || n.tryEndErasure() == nil) {
				t.Fatalf("the first bucket took events in %d requests, and node %d takes the second for the archive", at, i)
			}
		}
	}
}

func TestABucketThatListsNewObjectsLateTakesRunsAndOneMarker(t *testing.T) {
	store, r := newFakeS3(), new(record)
	store.lag = 2
	n := setWith(t, newHistory(1, 40), bucketBehind(t, func(*http.Request) *fakeS3 { return store }))[0]
	var err error
	for range (store.lag + 2) * n.countRuns(isDue) {
		err = n.tryArchive(r, true) // it fails until a run is listed
	}
	store.mu.Lock()
	others := len(store.objects) - len(r.runs)
	store.mu.Unlock()
	if err != nil || n.countRuns(isDue) > 0 || others != 2 {
		t.Fatalf("%d runs are left, and the bucket has %d other objects (%v)", n.countRuns(isDue), others, err)
	}
	n.check()
}
