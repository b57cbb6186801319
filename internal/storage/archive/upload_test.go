package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// flakyS3 holds one object. It refuses the first tries of each request, and loses the reply that completes an upload.
type flakyS3 struct {
	refusals int
	// abortsAfter is the number of parts after which somebody else aborts the upload, or zero.
	abortsAfter int

	mu             sync.Mutex
	tries          map[string]int
	parts          map[int][]byte
	object         []byte
	begun, aborted int
}

func (s *flakyS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	fail := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
	request := r.Method + r.URL.RawQuery + r.Header.Get("Range")
	switch s.tries[request]++; {
	case strings.HasSuffix(r.URL.Path, noteExt):
		s.tries[request]--
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusNoContent)
		}
	case r.Method == http.MethodDelete:
		s.aborted++
		w.WriteHeader(http.StatusNoContent)
	case r.URL.Query().Has("uploads"):
		s.begun, s.parts = s.begun+1, map[int][]byte{}
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>")
	case s.tries[request] <= s.refusals:
		fail(http.StatusServiceUnavailable, "SlowDown")
	case r.Method == http.MethodPut:
		number, _ := strconv.Atoi(r.URL.Query().Get("partNumber"))
		if s.parts[number] = body; len(s.parts) == s.abortsAfter {
			s.parts = nil
		}
		w.Header().Set("ETag", `"tag"`)
	case r.Method == http.MethodGet && s.object == nil:
		fail(http.StatusNotFound, "NoSuchKey")
	case r.Method == http.MethodGet:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(s.object))
	case s.parts == nil:
		fail(http.StatusNotFound, "NoSuchUpload")
	default:
		for number := range bytes.Count(body, []byte("<Part>")) {
			s.object = append(s.object, s.parts[number+1]...)
		}
		s.parts = nil
		fail(http.StatusBadGateway, "ReplyLost")
	}
}

func (s *flakyS3) start(t *testing.T) *Archive {
	s.tries = map[string]int{}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket, err := OpenBucket("s3://bucket/prefix?region=test&endpoint="+server.URL, "c")
	if err != nil {
		t.Fatal(err)
	}
	return New(bucket, noPauses{})
}

// noPauses is a clock on which the pauses between tries take no time.
type noPauses struct{ clock.System }

func (n noPauses) AfterFunc(d time.Duration, f func()) clock.Timer {
	if d <= longestBusyPause {
		d = 0
	}
	return n.System.AfterFunc(d, f)
}

func section(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func TestRefusedRequestsDoNotRestartAnUploadOrItsReadingBack(t *testing.T) {
	s, data := &flakyS3{refusals: quickTries}, make([]byte, partSize+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	a := s.start(t)
	if err := a.Put(t.Context(), "object", section(data)); err != nil {
		t.Fatal(err)
	}
	got, err := io.ReadAll(a.Reader(t.Context(), "object", int64(len(data)), true))
	if err != nil || !bytes.Equal(got, data) || s.begun != 1 || s.aborted != 0 {
		t.Errorf("read %d of %d bytes (%v), after %d uploads of which %d were aborted", len(got), len(data), err, s.begun, s.aborted)
	}
}

func TestAHopelessUploadIsAborted(t *testing.T) {
	s := &flakyS3{refusals: patientTries}
	err := s.start(t).Put(t.Context(), "object", section(make([]byte, partSize+1)))
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || !strings.Contains(err.Error(), "writing part") || s.aborted != 1 {
		t.Errorf("the upload gave %v, and was aborted %d times", err, s.aborted)
	}
}

func TestAnUploadThatIsAbortedBeforeItsJoinFailsAndDoesNotStartAgain(t *testing.T) {
	s := &flakyS3{abortsAfter: 2}
	err := s.start(t).Put(t.Context(), "object", section(make([]byte, partSize+1)))
	s.mu.Lock()
	defer s.mu.Unlock()
	if !errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "joining the parts") || s.begun != 1 || s.object != nil {
		t.Errorf("%d uploads gave %v, and an object of %d bytes", s.begun, err, len(s.object))
	}
}

func TestAMissingFolderIsNotCreated(t *testing.T) {
	location := filepath.Join(t.TempDir(), "history")
	bucket, _ := OpenBucket(location, "c")
	if err := bucket.Put(t.Context(), "object", section([]byte("x"))); err == nil || !strings.Contains(err.Error(), "mount it") {
		t.Errorf("the upload gave %v", err)
	}
	if _, err := os.Stat(location); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the folder was created: %v", err)
	}
}
