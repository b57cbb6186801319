package operations

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/local"
)

// versionedBucket is as much of S3 as a repository of small objects needs. It keeps each deleted object as an old version.
type versionedBucket struct {
	mu           sync.Mutex
	current, old map[string][]byte
	// parts has the only one of each unfinished upload.
	parts sync.Map
}

func (b *versionedBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	b.mu.Lock()
	defer b.mu.Unlock()
	list := func(result, item string, objects map[string][]byte) {
		fmt.Fprintf(w, "<%s>", result)
		for name := range objects {
			fmt.Fprintf(w, "<%s><Key>%s</Key><VersionId>1</VersionId></%[1]s>", item, name)
		}
		fmt.Fprintf(w, "</%s>", result)
	}
	switch name, query := path.Base(r.URL.Path), r.URL.Query(); {
	case query.Has("versions"):
		list("ListVersionsResult", "Version", b.old)
	case query.Has("list-type"):
		list("ListBucketResult", "Contents", b.current)
	case query.Has("uploads") && r.Method == http.MethodGet:
		list("ListMultipartUploadsResult", "Upload", nil)
	case query.Has("uploads"):
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("uploadId") && r.Method == http.MethodPut:
		b.parts.Store(name, body)
	case query.Has("uploadId") && r.Method == http.MethodPost:
		part, _ := b.parts.LoadAndDelete(name)
		b.current[name], _ = part.([]byte)
		fmt.Fprint(w, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
	case r.Method == http.MethodPut:
		b.current[name] = body
	case r.Method == http.MethodGet && b.current[name] == nil:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	case r.Method == http.MethodGet:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(b.current[name]))
	case query.Has("versionId"):
		delete(b.old, name)
		w.WriteHeader(http.StatusNoContent)
	default:
		b.old[name] = b.current[name]
		delete(b.current, name)
		w.WriteHeader(http.StatusNoContent)
	}
}

func (b *versionedBucket) holds(event []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := slices.AppendSeq(slices.Collect(maps.Values(b.current)), maps.Values(b.old))
	return slices.ContainsFunc(all, func(object []byte) bool { return bytes.Contains(object, event[8:40]) })
}

// The cluster that a restore makes knows nothing of the old one's erasures.
func TestAPruneDeletesOldVersionsOfErasedEvents(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", replaced), func(t *testing.T) {
			t.Parallel()
			bucket := &versionedBucket{current: map[string][]byte{}, old: map[string][]byte{}}
			server := httptest.NewServer(bucket)
			defer server.Close()
			repository := "s3://backups?region=test&endpoint=" + server.URL
			c := start(t, local.Config{Servers: 1})
			secret := putNoise(t, c.client(), "secret", 1, 4<<10)
			succeeds(t, c.command("backup", "--to", repository, "--new-folder"))
			succeeds(t, c.command("trim", "secret", "--all"))
			succeeds(t, c.command("erase"))
			succeeds(t, c.command("backup", "--to", repository))
			if replaced {
				c = restore(t, repository, freePort(t), nil)
				succeeds(t, c.command("backup", "--to", repository, "--full"))
				succeeds(t, c.command("backup", "--to", repository))
			}
			var marked []bool
			for _, b := range c.listBackups(repository) {
				marked = append(marked, b.BeforeErasure)
			}
			if !bucket.holds(secret) || !marked[0] || slices.Contains(marked[1:], true) {
				t.Fatalf("the bucket lacks the event, or the wrong backups are marked: %v", marked)
			}
			if succeeds(t, c.command("backups", "prune", repository, "--keep", "1")); bucket.holds(secret) {
				t.Error("the bucket still holds an erased event")
			}
		})
	}
}
