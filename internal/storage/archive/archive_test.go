package archive

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestBadLocationsAreRefused(t *testing.T) {
	for _, location := range []string{"gs://bucket", "s3://", "s3://key:secret@bucket", "s3://bucket?endpont=x", "s3://bucket?endpoint=127.0.0.1:9",
		"s3://bucket?endpoint=http://127.0.0.1:9/path"} {
		if _, err := OpenBucket(location, "c"); err == nil || strings.Contains(err.Error(), "secret@") {
			t.Errorf("%s gave %v", location, err)
		}
	}
}

func TestReadsSurviveErrorsAndShortBodies(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), chunkSize/4)
	var calls atomic.Int32
	var hang atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch n := calls.Add(1) % 3; {
		case hang.Load():
			<-r.Context().Done()
		case r.URL.Path != "/bucket/prefix/c/object":
			refuse(w, http.StatusNotFound, "NoSuchKey")
		case n == 1:
			w.WriteHeader(http.StatusServiceUnavailable)
		case n == 2:
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.WriteHeader(http.StatusPartialContent)
			_, _ = w.Write([]byte("012"))
		default:
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data))
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket, err := OpenBucket("s3://bucket/prefix?region=test&endpoint="+server.URL, "c")
	if err != nil {
		t.Fatal(err)
	}
	manual := new(clock.Manual)
	a := New(bucket, manual)
	for _, scan := range []bool{false, true} {
		got := make([]byte, chunkSize+100)
		if _, err := a.Reader(t.Context(), "object", int64(len(data)), scan).ReadAt(got, 7); err != nil || !bytes.Equal(got, data[7:][:len(got)]) {
			t.Errorf("scan %v: got other bytes, or %v", scan, err)
		}
	}
	if _, err := io.ReadAll(a.Reader(t.Context(), "other", 10, false)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing object gave %v", err)
	}

	hang.Store(true)
	failed := make(chan error)
	go func() {
		_, err := io.ReadAll(a.Reader(t.Context(), "object", 10, false))
		failed <- err
	}()
	for {
		select {
		case err := <-failed:
			if err == nil {
				t.Error("a read of a silent bucket succeeded")
			}
			return
		case <-time.After(time.Millisecond):
			manual.Advance(callTimeout)
		}
	}
}
