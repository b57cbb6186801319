package operations

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/driftproof/driftproof/internal/backup"
	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// The stores of these tests take any keys, and must not be sent those in the user's own file.
func init() {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		_ = os.Setenv(name, cmp.Or(os.Getenv(name), "test")) // the name is valid
	}
}

// concealing is a bucket that refuses to read one object, and leaves those with a suffix out of its listings.
type concealing struct {
	archive.Bucket
	unread, unlisted string
}

func (b concealing) Get(ctx context.Context, name string, data []byte, offset int64) error {
	if name == b.unread {
		return errors.New("the store answers 500 InternalError")
	}
	return b.Bucket.Get(ctx, name, data, offset)
}

func (b concealing) List(ctx context.Context) ([]string, error) {
	names, err := b.Bucket.List(ctx)
	return slices.DeleteFunc(names, func(name string) bool { return b.unlisted != "" && strings.HasSuffix(name, b.unlisted) }), err
}

func inBucket(b archive.Bucket) backup.Repository {
	r := inMemory(nil)
	r.Objects = archive.New(b, impatientClock{})
	return r
}

func TestABackupDoesNotBuildOnARunThatTheStoreRefusesToRead(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, _ := c.chainOf(1)
	r := inBucket(concealing{Bucket: archive.Folder{FS: folder}, unread: named(folder, ".run")[0]})
	if added := c.mustAdd(r, false); added.Damage == nil {
		t.Errorf("backup %v does not tell of the damage", added.ID)
	}
	_, err := r.Open(t.Context(), "")
	check(t, err)
}

func TestABackupFailsIfTheStoreDoesNotListIt(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	r := inBucket(concealing{Bucket: archive.Folder{FS: disk.NewMem(nil)}, unlisted: ".state"})
	if _, err := r.Add(deadline(t), c.ID, false, []backup.Source{c.source(nil)}); !errors.Is(err, backup.ErrUnchecked) {
		t.Errorf("a backup that no restore would find gave %v", err)
	}
}

// unconditional is an S3 store over a folder, which ignores If-None-Match.
type unconditional struct {
	mu      sync.Mutex
	folder  *disk.Mem
	uploads map[string]*upload
}

type upload struct {
	name string
	data []byte
}

func (s *unconditional) serve(t *testing.T, w http.ResponseWriter, r *http.Request, body []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, query := path.Base(r.URL.Path), r.URL.Query()
	store := func(data []byte) {
		if err := disk.Replace(s.folder, name, func(w io.Writer) error { _, err := w.Write(data); return err }); err != nil {
			t.Error(err)
		}
	}
	missing := func(code string) { http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusNotFound) }
	switch id := query.Get("uploadId"); {
	case query.Has("list-type") || query.Has("versions") || query.Has("uploads") && r.Method == http.MethodGet:
		fmt.Fprint(w, "<ListResult>")
		for _, name := range s.folder.Files() {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
		}
		for id, u := range s.uploads {
			fmt.Fprintf(w, "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>", u.name, id)
		}
		fmt.Fprint(w, "</ListResult>")
	case query.Has("uploads"):
		id = rand.Text()
		s.uploads[id] = &upload{name: name}
		fmt.Fprintf(w, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
	case id != "" && s.uploads[id] == nil:
		missing("NoSuchUpload")
	case id != "" && r.Method == http.MethodPut:
		s.uploads[id].data = body
	case id != "":
		if r.Method == http.MethodPost {
			store(s.uploads[id].data)
			fmt.Fprint(w, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
		}
		delete(s.uploads, id)
	case r.Method == http.MethodPut:
		store(body)
	case r.Method == http.MethodDelete:
		_ = s.folder.Remove(name) // it may be gone
	default:
		if data, err := disk.ReadFile(s.folder, name); errors.Is(err, fs.ErrNotExist) {
			missing("NoSuchKey")
		} else {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
		}
	}
}

func TestASlowerPrunesBadUploadReplacesNoSoundRunWithoutConditionalWrites(t *testing.T) {
	c := startSets(t, local.Config{Servers: 1})
	folder, ids := c.chainOf(2)
	want, store := restorable(t, folder)[ids[1]], &unconditional{folder: folder, uploads: map[string]*upload{}}
	behind := func(before func(*http.Request, []byte)) (backup.Repository, *httptest.Server) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, err := io.ReadAll(r.Body); err == nil {
				before(r, body)
				store.serve(t, w, r, body)
			}
		}))
		t.Cleanup(server.Close)
		bucket, err := archive.OpenBucket("s3://backups?region=test&endpoint="+server.URL, "")
		check(t, err)
		return inBucket(bucket), server
	}
	faster, _ := behind(func(*http.Request, []byte) {})
	ctx, kill := context.WithCancel(t.Context())
	overtake := sync.OnceFunc(func() {
		if _, err := faster.Prune(t.Context(), 1); err != nil {
			t.Error(err)
		}
		kill()
	})
	slower, server := behind(func(r *http.Request, body []byte) {
		inParts := r.URL.Query().Has("uploadId")
		if !strings.HasSuffix(r.URL.Path, ".run") {
			return
		} else if r.Method == http.MethodPut {
			body[0]++
		}
		if r.Method == http.MethodPut && !inParts || r.Method == http.MethodPost && inParts { // the request that gives it its name
			overtake()
		}
	})
	_, err := slower.Prune(ctx, 1)
	if server.Close(); err == nil || restorable(t, folder)[ids[1]] != want {
		t.Errorf("the slower prune gave %v, or the backup has changed", err)
	}
}
