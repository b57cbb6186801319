package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func answerEmpty(w http.ResponseWriter, r *http.Request) {
	if _, _ = io.Copy(io.Discard, r.Body); r.URL.Query().Has("list-type") {
		fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
	}
}

func TestABusyStoreIsWaitedFor(t *testing.T) {
	var refusals atomic.Int32
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if refusals.Add(-1) >= 0 {
			refuse(w, http.StatusServiceUnavailable, "SlowDown")
		} else {
			answerEmpty(w, r)
		}
	})
	a.clock = noPauses{}
	for what, call := range map[string]func() error{
		"a listing":  func() error { _, err := a.List(t.Context()); return err },
		"an upload":  func() error { return a.Put(t.Context(), "run", section([]byte("x"))) },
		"a deletion": func() error { return a.Delete(t.Context(), "run") },
	} {
		refusals.Store(patientTries - 1)
		if err := call(); err != nil {
			t.Errorf("%s gave %v", what, err)
		}
	}
	refusals.Store(patientTries)
	if _, err := a.Reader(t.Context(), "run", 1, false).ReadAt(make([]byte, 1), 0); err == nil || refusals.Load() != patientTries-quickTries {
		t.Errorf("a client's read gave %v, with %d refusals left", err, refusals.Load())
	}
}

func TestAConditionThatIsRefusedWithStatus400IsLeftOut(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-None-Match") != "" {
			refuse(w, http.StatusBadRequest, "NotImplemented")
		}
	})
	if err := a.PutNew(t.Context(), "run", section([]byte("x"))); err != nil {
		t.Error(err)
	}
}

func TestAURLWithNoRegionTakesTheStores(t *testing.T) {
	for _, inHeader := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.Header.Get("Authorization"), "/north/s3/") {
				answerEmpty(w, r)
			} else if inHeader {
				w.Header().Set("X-Amz-Bucket-Region", "north")
				refuse(w, http.StatusMovedPermanently, "PermanentRedirect")
			} else {
				w.WriteHeader(http.StatusBadRequest)
				fmt.Fprint(w, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>north</Region></Error>")
			}
		}))
		defer server.Close()
		t.Setenv("AWS_ACCESS_KEY_ID", "id")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
		bucket, err := OpenBucket("s3://history?endpoint="+server.URL, "")
		if err == nil {
			_, err = New(bucket, noPauses{}).List(t.Context())
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func TestKeysThatWereNotFoundAreNamedAsTheCause(t *testing.T) {
	var asked atomic.Int32
	metadata := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Add(1) }))
	defer metadata.Close()
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential=good/") {
			refuse(w, http.StatusForbidden, "AccessDenied")
		} else {
			answerEmpty(w, r)
		}
	})
	file := filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_SHARED_CREDENTIALS_FILE": file,
		"AWS_EC2_METADATA_SERVICE_ENDPOINT": metadata.URL, "AWS_CONTAINER_CREDENTIALS_FULL_URI": metadata.URL, "AWS_ENDPOINT_URL": metadata.URL} {
		t.Setenv(name, value)
	}
	for _, step := range []struct{ text, cause string }{
		{"", "AWS_SECRET_ACCESS_KEY"},
		{"[default]\naws_access_key_id = good\n", file},
		{"[default]\naws_access_key_id = old\naws_secret_access_key = s\n", "AccessDenied"},
		{"[default]\nAWS_ACCESS_KEY_ID = good\nAWS_SECRET_ACCESS_KEY = s\n", ""},
	} {
		if step.text != "" {
			if err := os.WriteFile(file, []byte(step.text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := a.List(t.Context()); (err == nil) != (step.cause == "") || !strings.Contains(fmt.Sprint(err), step.cause) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("with the file %q, a listing gave %v", step.text, err)
		}
	}
	if asked.Load() > 0 {
		t.Error("another address was asked")
	}
}

func TestKeysThatHaveExpiredAreReadAgain(t *testing.T) {
	a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Authorization"), "Credential=old/") {
			refuse(w, http.StatusBadRequest, "ExpiredToken")
		} else {
			answerEmpty(w, r)
		}
	})
	file := filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_SHARED_CREDENTIALS_FILE": file} {
		t.Setenv(name, value)
	}
	for _, key := range []string{"old", "new"} {
		if err := os.WriteFile(file, []byte("[default]\naws_access_key_id = "+key+"\naws_secret_access_key = s\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := a.List(t.Context()); (err == nil) != (key == "new") {
			t.Errorf("with the %s keys, a listing gave %v", key, err)
		}
	}
}

func TestDeletingAnObjectThatTheStoreSaysIsGoneSucceeds(t *testing.T) {
	for code, succeeds := range map[string]bool{"NoSuchKey": true, "NoSuchBucket": false} {
		a := archiveBehind(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusNotFound, code) })
		if err := a.Delete(t.Context(), "run"); (err == nil) != succeeds {
			t.Errorf("after %s, the deletion gave %v", code, err)
		}
	}
}
