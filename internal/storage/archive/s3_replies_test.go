package archive

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

func archiveBehind(t *testing.T, serve http.HandlerFunc) *Archive {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	bucket, err := OpenBucket("s3://history?region=here&endpoint="+server.URL, "")
	if err != nil {
		t.Fatal(err)
	}
	return New(bucket, clock.System{})
}

func TestAnErrorWithStatus200DoesNotEndAListing(t *testing.T) {
	for _, wrong := range []string{`<?xml version="1.0"?><Error><Code>InternalError</Code></Error>`, "<html><body>Try later</body></html>"} {
		var failures atomic.Int32
		a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
			if query := r.URL.Query(); query.Has("list-type") && !query.Has("continuation-token") {
				fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken><Contents><Key>a</Key></Contents></ListBucketResult>")
			} else if failures.Add(-1) >= 0 {
				fmt.Fprint(w, wrong)
			} else {
				fmt.Fprint(w, "<ListBucketResult><Contents><Key>b</Key></Contents></ListBucketResult>")
			}
		})
		failures.Store(1)
		if names, err := a.List(t.Context()); err != nil || !slices.Equal(names, []string{"a", "b"}) {
			t.Errorf("with one reply of %s, the listing gave %v, %v", wrong, names, err)
		}
		failures.Store(1000)
		all := func(string) bool { return true }
		if _, err := a.List(t.Context()); err == nil || a.AbortUploads(t.Context(), all) == nil || a.DeleteVersions(t.Context(), all) == nil {
			t.Errorf("%s passed for a listing", wrong)
		}
	}
}

func TestAReplyThatIgnoresItsRangeIsAskedForAgain(t *testing.T) {
	var ignored atomic.Bool
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if !ignored.Swap(true) {
			r.Header.Del("Range")
		}
		http.ServeContent(w, r, "", time.Unix(1, 0), strings.NewReader("0123456789"))
	})
	got := make([]byte, 3)
	if _, err := a.Reader(t.Context(), "run", 10, false).ReadAt(got, 4); err != nil || string(got) != "456" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestAShortObjectIsToldFromAShortReply(t *testing.T) {
	for _, stored := range []string{"", "1234", "123456789"} {
		a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
			if len(stored) < 5 {
				w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
				return
			}
			http.ServeContent(w, r, "", time.Unix(1, 0), strings.NewReader(stored))
		})
		if _, err := a.Reader(t.Context(), "run", 10, false).ReadAt(make([]byte, 5), 5); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("an object of %d bytes gave %v", len(stored), err)
		}
	}
}

func TestPutNewReplacesNothingWhereTheStoreCanTell(t *testing.T) {
	for refusal, wantReplaced := range map[int]bool{http.StatusPreconditionFailed: false, http.StatusNotImplemented: true} {
		var replaced atomic.Bool
		a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
			if _, _ = io.Copy(io.Discard, r.Body); r.Header.Get("If-None-Match") == "*" {
				w.WriteHeader(refusal)
			} else {
				replaced.Store(true)
			}
		})
		if err := a.PutNew(t.Context(), "run", section([]byte("new"))); err != nil || replaced.Load() != wantReplaced {
			t.Errorf("after status %d it gave %v, and replaced the object: %v", refusal, err, replaced.Load())
		}
	}
}

func TestAnErrorWithStatus200IsNoSuccess(t *testing.T) {
	for _, wrong := range []string{`<Error><Code>InternalError</Code></Error>`, "<html><body>Try later</body></html>", "Try later"} {
		b := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			fmt.Fprint(w, wrong)
		}).bucket.(*s3)
		ctx, data := t.Context(), section([]byte("events"))
		_, begun := b.beginParts(ctx, "run")
		_, sent := b.putPart(ctx, "run", "upload", 1, data)
		for what, err := range map[string]error{"an upload": b.Put(ctx, "run", data), "a deletion": b.Delete(ctx, "run"), "a beginning": begun, "a part": sent,
			"a join": b.joinParts(ctx, "run", "upload", []string{"tag"}), "an abort": b.abortParts(ctx, "run", "upload")} {
			if err == nil {
				t.Errorf("%q passed for %s", wrong, what)
			}
		}
		if copied, _ := b.copyIntoUpload(ctx, "run", "upload", "claim"); copied {
			t.Errorf("%q passed for a copy", wrong)
		}
	}
}
