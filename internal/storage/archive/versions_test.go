package archive

import (
	"crypto/md5" //nolint:gosec // as in S3
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func TestVersionsThatMayNotBeListedAreNotTakenForGone(t *testing.T) {
	for _, versioning := range []string{"never", "turned on after the last upload", "suspended"} {
		for _, listing := range []string{"", "<Contents><Key>old</Key></Contents>"} {
			var puts atomic.Int32
			a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
				switch query := r.URL.Query(); {
				case query.Has("versions"):
					w.WriteHeader(http.StatusForbidden)
					fmt.Fprint(w, "<Error><Code>AccessDenied</Code></Error>")
				case query.Has("list-type"):
					fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", listing)
				case r.Method == http.MethodPut:
					puts.Add(1)
				case r.Method == http.MethodDelete:
					w.Header().Set("X-Amz-Delete-Marker", fmt.Sprint(versioning != "never"))
					w.WriteHeader(http.StatusNoContent)
				default:
					w.Header().Set("X-Amz-Version-Id", "null")
				}
			})
			for range 3 {
				if err := a.DeleteVersions(t.Context(), func(string) bool { return true }); (err == nil) != (versioning == "never") {
					t.Errorf("versioning %s, listing %q: %v", versioning, listing, err)
				}
			}
			if versioning != "never" && puts.Load() > 1 {
				t.Errorf("%d probes are left as old versions", puts.Load())
			}
		}
	}
}

func TestASubfolderIsNoObject(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>a</Key></Contents><CommonPrefixes><Prefix>archive/</Prefix></CommonPrefixes></ListBucketResult>")
	})
	if names, err := a.List(t.Context()); err != nil || !slices.Equal(names, []string{"a"}) {
		t.Errorf("the listing gave %v, %v", names, err)
	}
}

func TestEveryUploadCarriesItsChecksum(t *testing.T) {
	const text = "a run"
	sum := md5.Sum([]byte(text)) //nolint:gosec // as in S3
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); !strings.Contains(string(body), text) || r.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(sum[:]) {
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	data := func() *io.SectionReader { return io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))) }
	if err := a.Put(t.Context(), "whole", data()); err != nil {
		t.Error(err)
	}
	if _, err := a.bucket.(multipart).putPart(t.Context(), "in parts", "upload", 1, data()); err != nil {
		t.Error(err)
	}
}

// Garage has no versioning, and still gives each new object an id.
func TestAnIDInTheReplyToAnUploadIsNoSignOfVersioning(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		switch {
		case r.URL.Query().Has("versions"):
			w.WriteHeader(http.StatusNotImplemented)
			fmt.Fprint(w, "<Error><Code>NotImplemented</Code></Error>")
		case r.Method == http.MethodPut:
			w.Header().Set("X-Amz-Version-Id", "5f3a")
		case r.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		}
	})
	if err := a.DeleteVersions(t.Context(), func(string) bool { return true }); err != nil {
		t.Error(err)
	}
}

func TestAnEmptyObjectIsSentWithItsLength(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength < 0 {
			w.WriteHeader(http.StatusLengthRequired)
		}
	})
	if err := a.Put(t.Context(), "empty", io.NewSectionReader(strings.NewReader(""), 0, 0)); err != nil {
		t.Error(err)
	}
}

// MinIO with suspended versioning names the delete marker only to one who looks for the object afterward.
func TestADeleteMarkerThatShowsOnlyLaterIsASignOfVersioning(t *testing.T) {
	var deleted atomic.Bool
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		switch {
		case r.URL.Query().Has("versions"):
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprint(w, "<Error><Code>AccessDenied</Code></Error>")
		case r.Method == http.MethodDelete:
			deleted.Store(true)
			w.WriteHeader(http.StatusNoContent)
		case r.Method == http.MethodHead && deleted.Load():
			w.Header().Set("X-Amz-Delete-Marker", "true")
			w.WriteHeader(http.StatusNotFound)
		}
	})
	if err := a.DeleteVersions(t.Context(), func(string) bool { return true }); err == nil || !strings.Contains(err.Error(), "keeps old versions") {
		t.Errorf("it gave %v", err)
	}
}
