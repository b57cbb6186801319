package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// exactS3 lists unfinished uploads only for an object's whole name, as MinIO does. It takes no part.
type exactS3 struct {
	mu               sync.Mutex
	objects, uploads map[string]bool
	onPart           func()
}

func (s *exactS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	key, query := strings.TrimPrefix(r.URL.Path, "/bucket/"), r.URL.Query()
	switch {
	case query.Has("uploads") && r.Method == http.MethodPost:
		s.uploads[key] = true
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>")
	case query.Has("uploads") && s.uploads[query.Get("prefix")]:
		fmt.Fprintf(w, "<ListMultipartUploadsResult><Upload><Key>%s</Key><UploadId>u</UploadId></Upload></ListMultipartUploadsResult>", query.Get("prefix"))
	case query.Has("uploads"):
		fmt.Fprint(w, "<ListMultipartUploadsResult></ListMultipartUploadsResult>")
	case query.Has("partNumber"):
		s.onPart()
		w.WriteHeader(http.StatusServiceUnavailable)
	case query.Has("uploadId"):
		delete(s.uploads, key)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut:
		s.objects[key] = true
	case r.Method == http.MethodDelete:
		delete(s.objects, key)
		w.WriteHeader(http.StatusNoContent)
	default:
		fmt.Fprint(w, "<ListBucketResult>")
		for key := range s.objects {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	}
}

func TestAnUploadThatWasCutShortIsListedAndCanBeDeleted(t *testing.T) {
	uploading, crash := context.WithCancel(t.Context())
	s := &exactS3{objects: map[string]bool{}, uploads: map[string]bool{}, onPart: crash}
	server := httptest.NewServer(s)
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket, err := OpenBucket("s3://bucket/prefix?region=test&endpoint="+server.URL, "c")
	if err != nil {
		t.Fatal(err)
	}
	a := New(bucket, clock.System{})
	if a.Put(uploading, "large.run", section(make([]byte, partSize+1))) == nil {
		t.Fatal("the upload ended")
	}
	names, err := a.List(t.Context())
	for _, name := range names {
		err = errors.Join(err, a.Delete(t.Context(), name))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || len(names) != 1 || len(s.uploads)+len(s.objects) > 0 {
		t.Errorf("deleting %v left the uploads %v and the objects %v: %v", names, s.uploads, s.objects, err)
	}
}
