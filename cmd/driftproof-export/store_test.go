//go:build integration

package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/driftproof/driftproof"
	lab "github.com/driftproof/driftproof/internal/testing/lab/bucket"
)

// mock is a bucket that takes only single requests, and has the faults of real ones.
type mock struct {
	ignores    string // a header
	checksOnce bool   // as a request begins
	// before sees each request first, and reports whether it has answered.
	before func(http.ResponseWriter, *http.Request) bool
	// checked is called between a write's first test of its condition and its body.
	checked func()

	mu      sync.Mutex
	objects map[string][]byte
}

func (m *mock) serve(t *testing.T) (location string) {
	m.objects = map[string][]byte{}
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	return "s3://lake?region=us-east-1&endpoint=" + server.URL
}

func (m *mock) open(t *testing.T) store {
	for _, variable := range lab.Env() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	to, err := openStore(t.Context(), m.serve(t))
	check(t, err)
	return to
}

func (m *mock) refuses(r *http.Request) bool {
	data, exists := m.objects[r.URL.Path]
	r.Header.Del(m.ignores)
	tag := r.Header.Get("If-Match") // as for Ceph 16, it must have no quotes
	return exists && r.Header.Get("If-None-Match") == "*" || tag != "" && tag != fmt.Sprintf("%x", sha256.Sum256(data))
}

func (m *mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if m.before != nil && m.before(w, r) {
		return
	}
	m.mu.Lock()
	refused := m.refuses(r)
	if m.mu.Unlock(); m.checked != nil && r.Method == http.MethodPut {
		m.checked()
	}
	body, _ := io.ReadAll(r.Body)
	m.mu.Lock()
	defer m.mu.Unlock()
	switch data, exists := m.objects[r.URL.Path]; {
	case r.Method == http.MethodPost:
		w.WriteHeader(http.StatusNotImplemented)
	case r.Method == http.MethodDelete:
		delete(m.objects, r.URL.Path)
	case r.Method == http.MethodPut && (refused || !m.checksOnce && m.refuses(r)):
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodPut:
		m.objects[r.URL.Path] = body
	case !exists:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	default:
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sha256.Sum256(data)))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	}
}

func TestCopiesThatStartTogetherRefuseAStoreThatLetsALateWriteThrough(t *testing.T) {
	for want, m := range map[string]*mock{"obey If-None-Match": {ignores: "If-None-Match"}, "obey If-Match": {ignores: "If-Match"}, "<nil>": {}} {
		to := m.open(t)
		var copies sync.WaitGroup
		for range 4 {
			copies.Go(func() {
				if err := checkConditions(t.Context(), to); !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("it gave %v, and not %s", err, want)
				}
			})
		}
		if copies.Wait(); len(m.objects) > 0 {
			t.Errorf("the check has left %d objects", len(m.objects))
		}
	}
}

// The mock takes up both requests before it finishes either, however starved it is. So every check must notice.
func TestAStoreThatTestsTheConditionOnlyAsARequestBeginsIsRefused(t *testing.T) {
	for range 5 {
		var begun atomic.Int32
		both, release := context.WithTimeout(t.Context(), time.Minute)
		to := (&mock{checksOnce: true, checked: func() {
			if begun.Add(1) == 2 {
				release()
			}
			<-both.Done()
		}}).open(t)
		err := checkConditions(t.Context(), to)
		if release(); !strings.Contains(fmt.Sprint(err), "obey If-None-Match") || errors.Is(both.Err(), context.DeadlineExceeded) {
			t.Fatalf("it gave %v, and the wait for the second request ended with %v", err, both.Err())
		}
	}
}

// overwriting lets every writer create a name.
type overwriting struct{ folder }

func (s overwriting) create(ctx context.Context, name string, data *io.SectionReader) error {
	return s.write(ctx, name, data, func(temporary string) error { return s.root.Rename(temporary, name) })
}

func TestAStoreThatReplacesFilesIsRefused(t *testing.T) {
	_, to := newFolder(t)
	if err := checkConditions(t.Context(), overwriting{to.(folder)}); !strings.Contains(fmt.Sprint(err), "obey If-None-Match") {
		t.Errorf("it gave %v", err)
	}
}

func TestALargeFileGoesInOneRequestWithItsCondition(t *testing.T) {
	m := new(mock)
	to, data := m.open(t), make([]byte, 17<<20)
	check(t, to.create(t.Context(), "file", sectionOf(data)))
	if err := to.create(t.Context(), "file", sectionOf(data[1:])); !errors.Is(err, errTaken) || len(m.objects) != 1 || len(m.objects["/lake/file"]) != len(data) {
		t.Errorf("the second write gave %v, and there are %d objects", err, len(m.objects))
	}
}

func TestAProxysOwn404IsNoMissingFile(t *testing.T) {
	to := (&mock{before: func(w http.ResponseWriter, r *http.Request) bool { http.NotFound(w, r); return true }}).open(t)
	if _, err := readSmall(t.Context(), to, "file"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("it gave %v", err)
	}
}

func TestAFolderThatHangsIsLeftBehind(t *testing.T) {
	dir, to := newFolder(t)
	pipe := filepath.Join(dir, "pipe") // opening it waits for a writer
	check(t, syscall.Mkfifo(pipe, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := readSmall(ctx, to, "pipe"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it gave %v", err)
	}
	writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
	check(t, err)
	check(t, writer.Close())
}

func TestOfManyWritersToAFolderOnlyOneReplacesAText(t *testing.T) {
	_, to := newFolder(t)
	check(t, to.create(t.Context(), "count", sectionOf([]byte("."))))
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for added := 0; added < 25 && !t.Failed(); {
				old, err := readSmall(t.Context(), to, "count")
				if err == nil {
					err = to.swap(t.Context(), "count", old, append(old, '.'))
				}
				if err == nil {
					added++
				} else if !errors.Is(err, errTaken) {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if text, err := readSmall(t.Context(), to, "count"); err != nil || len(text) != 101 {
		t.Errorf("100 swaps have added %d: %v", len(text)-1, err)
	}
}

var ours = owner{Cluster: "c", Group: "out", Shares: 1}

func newFolder(t *testing.T) (string, store) {
	dir := t.TempDir()
	to, err := openStore(t.Context(), dir)
	check(t, err)
	return dir, to
}

func open(t *testing.T, to store) *series {
	t.Helper()
	s, err := openSeries(t.Context(), to, ours, 0)
	check(t, err)
	return s
}

func add(t *testing.T, s *series, position string) error {
	d, err := newDraft()
	check(t, err)
	defer d.close()
	check(t, d.add(driftproof.FeedPage{Events: []driftproof.Event{{Shard: "s", Seq: 1}}, Position: []byte(position)}))
	return s.add(t.Context(), d)
}

func wantTwoFiles(t *testing.T, to store, position string) {
	t.Helper()
	if got := open(t, to).latest; got.File != 2 || string(got.Position) != position {
		t.Errorf("the series ends with file %d at %q", got.File, got.Position)
	}
}

func takeAway(t *testing.T, to store, files ...int) {
	for _, file := range files {
		check(t, to.remove(t.Context(), fmt.Sprintf("share=0/%012d.parquet", file)))
	}
}

func TestOnlyTheFirstOfTwoHoldersWritesAFileAndTheBookmarkOutlastsIt(t *testing.T) {
	dir, to := newFolder(t)
	check(t, claim(t.Context(), to, ours, false, true))
	first, second, third := open(t, to), open(t, to), open(t, to)
	check(t, add(t, first, "a"))
	if add(t, second, "b") == nil {
		t.Error("two holders have written the first file")
	}
	check(t, add(t, first, "c"))
	takeAway(t, to, 1)
	if add(t, third, "d") == nil || len(parquetFiles(t, dir)) != 1 {
		t.Error("a holder has written a file again that was taken away")
	}
	wantTwoFiles(t, to, "c")

	// A bookmark that is lost is not taken for a new share's, and can be written by hand.
	bookmark := filepath.Join(dir, first.bookmarkName())
	check(t, os.Remove(bookmark))
	for _, text := range []string{`{"file": 2}`, `{"file": 1}`} {
		if _, err := openSeries(t.Context(), to, ours, 0); err == nil {
			t.Error("the share goes on with no position")
		}
		check(t, os.WriteFile(bookmark, []byte(text), 0o600))
	}
	wantTwoFiles(t, to, "c")
}

// pausing runs a function before it first replaces a file.
type pausing struct {
	store
	meanwhile func()
}

func (s *pausing) swap(ctx context.Context, name string, old, text []byte) error {
	if meanwhile := s.meanwhile; meanwhile != nil {
		s.meanwhile = nil
		meanwhile()
	}
	return s.store.swap(ctx, name, old, text)
}

func TestAHolderThatWasPausedLeavesTheBookmarkAtTheLastFile(t *testing.T) {
	_, folder := newFolder(t)
	for _, to := range []store{folder, new(mock).open(t)} {
		check(t, claim(t.Context(), to, ours, false, true))
		if add(t, open(t, &pausing{to, func() { check(t, add(t, open(t, to), "b")); takeAway(t, to, 1, 2) }}), "a") == nil {
			t.Error("the paused holder goes on after its own file, though another follows that")
		}
		wantTwoFiles(t, to, "b")
	}
}

func TestAWriteOfTheBookmarkThatArrivesLateChangesNothing(t *testing.T) {
	late := make(chan *http.Request, 1)
	m := &mock{before: func(w http.ResponseWriter, r *http.Request) bool {
		if tag := r.Header.Get("If-Match"); tag == "" || tag[0] == '"' || len(late) > 0 {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		held := httptest.NewRequest(r.Method, r.URL.String(), bytes.NewReader(body))
		held.Header = r.Header.Clone()
		late <- held
		w.WriteHeader(http.StatusGatewayTimeout)
		return true
	}}
	to := m.open(t)
	check(t, claim(t.Context(), to, ours, false, true))
	s := open(t, to)
	check(t, errors.Join(add(t, s, "a"), add(t, s, "b")))
	if len(late) == 0 {
		t.Fatal("no write of the bookmark had a condition")
	}
	held := <-late
	late <- held
	m.ServeHTTP(httptest.NewRecorder(), held)
	takeAway(t, to, 1, 2)
	wantTwoFiles(t, to, "b")
}

func TestTheNextHolderClearsAwayAKilledCopysTemporaryFile(t *testing.T) {
	dir, to := newFolder(t)
	check(t, claim(t.Context(), to, ours, false, true))
	left := filepath.Join(dir, "share=0", temporaries, "KILLED"+temporaries)
	check(t, os.WriteFile(left, nil, 0o600))
	check(t, add(t, open(t, to), "a"))
	if all, err := os.ReadDir(filepath.Dir(left)); err != nil || len(all) > 0 {
		t.Errorf("%v is left: %v", all, err)
	}
}

// Spark skips the pages that an index rules out.
func TestNoColumnIndexRulesOutAValueThatItsPageHas(t *testing.T) {
	d, err := newDraft()
	check(t, err)
	defer d.close()
	for _, data := range [][]byte{[]byte("loaded"), bytes.Repeat([]byte{0xff}, 1<<20)} {
		check(t, d.add(driftproof.FeedPage{Events: []driftproof.Event{{Shard: "s", Seq: 1, Subject: "parcel", Data: data}}, Position: []byte("a")}))
		check(t, d.writer.Flush())
	}
	data, err := d.finish()
	check(t, err)
	file, err := parquet.OpenFile(data, data.Size(), parquet.SkipPageIndex(true))
	check(t, err)
	for _, group := range file.RowGroups() {
		for _, column := range group.ColumnChunks() {
			index, err := column.ColumnIndex()
			if errors.Is(err, parquet.ErrMissingColumnIndex) {
				continue
			}
			check(t, err)
			pages := column.Pages()
			page, err := pages.ReadPage()
			check(t, errors.Join(err, pages.Close()))
			least, most, _ := page.Bounds()
			if column.Type().Compare(index.MinValue(0), least) > 0 || column.Type().Compare(index.MaxValue(0), most) < 0 {
				t.Errorf("the index of column %d says %v to %v", column.Column(), index.MinValue(0), index.MaxValue(0))
			}
		}
	}
	if rows, err := parquet.Read[row](data, data.Size()); err != nil || len(rows) != 2 || data.Size() > 1<<16 {
		t.Errorf("the file has %d rows and %d bytes: %v", len(rows), data.Size(), err)
	}
}
