package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"testing"
)

func TestAProxysOwn404IsNoMissingObject(t *testing.T) {
	for _, page := range []string{"", "<html><body>no such route</body></html>"} {
		a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("versions") {
				fmt.Fprint(w, "<ListVersionsResult><DeleteMarker><Key>run</Key><IsLatest>true</IsLatest></DeleteMarker>",
					"<Version><Key>run</Key><VersionId>7</VersionId><IsLatest>true</IsLatest></Version></ListVersionsResult>")
				return
			}
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, page)
		})
		if err := a.Find(t.Context(), "run"); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("with the page %q, a read gave %v", page, err)
		}
		if a.Delete(t.Context(), "run") == nil {
			t.Errorf("with the page %q, a deletion has succeeded", page)
		}
		if old, err := a.OldVersions(t.Context()); err == nil {
			t.Errorf("with the page %q, the old versions are %v", page, old)
		}
	}
}

func TestAFailureToListOldVersionsDoesNotPassForNone(t *testing.T) {
	for name, c := range map[string]struct {
		list    func(http.ResponseWriter)
		lasting bool
	}{
		"expired keys": {func(w http.ResponseWriter) { refuse(w, http.StatusBadRequest, "ExpiredToken") }, false},
		"cut short":    {func(w http.ResponseWriter) { fmt.Fprint(w, `<?xml version="1.0"?><Li`) }, false},
		"denied":       {func(w http.ResponseWriter) { refuse(w, http.StatusForbidden, "AccessDenied") }, true},
		"unknown call": {func(w http.ResponseWriter) { refuse(w, http.StatusMethodNotAllowed, "MethodNotAllowed") }, true},
	} {
		for _, versioned := range []bool{true, false} {
			a := archiveBehind(t, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Query().Has("versions") {
					c.list(w)
				} else if r.Method == http.MethodDelete {
					w.Header().Set("X-Amz-Delete-Marker", fmt.Sprint(versioned))
				}
			})
			if _, err := a.OldVersions(t.Context()); versioned && err == nil || !versioned && c.lasting && err != nil {
				t.Errorf("%s, versioned=%v: the listing gave %v", name, versioned, err)
			}
		}
	}
}

// Readers take either kind of EOF for the end of an object, and so for damage.
func TestAClosedConnectionIsNoShortObject(t *testing.T) {
	for _, sent := range []string{"", "HTTP/1.1 206 Partial Content\r\nContent-", "HTTP/1.1 206 Partial Content\r\nContent-Range: bytes 0-9/10\r\nContent-Length: 10\r\n\r\nhalf"} {
		a := archiveBehind(t, func(w http.ResponseWriter, _ *http.Request) {
			if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				_, _ = io.WriteString(conn, sent)
				_ = conn.Close()
			}
		})
		if err := a.bucket.Get(t.Context(), "run", make([]byte, 10), 0); err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a close after %q gave %v", sent, err)
		}
	}
}
