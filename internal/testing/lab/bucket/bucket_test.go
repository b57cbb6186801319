package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
)

func TestTheProductsClientCanUseTheMock(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, v := range Env() {
		name, value, _ := strings.Cut(v, "=")
		t.Setenv(name, value)
	}
	b, ctx := New(0), t.Context()
	address, server, err := b.Listen()
	check(err)
	defer server.Close()
	var want []string
	for i := range 2*pageSize + 1 {
		want = append(want, fmt.Sprintf("%04d&", i))
		b.Put("c/"+want[i], []byte("small"))
	}
	b.Put("c/0500/in a folder", nil)
	b.Put("c.3/of a later archive", nil)
	opened, err := archive.OpenBucket(address, "c")
	check(err)
	a := archive.New(opened, clock.System{})
	data := func(s string) *io.SectionReader { return io.NewSectionReader(strings.NewReader(s), 0, int64(len(s))) }

	check(a.PutRevocable(ctx, "run", data("in parts"), want[0], func(string) error { return nil }))
	check(a.PutNew(ctx, "run", data("too late")))
	got := make([]byte, 5)
	if check(opened.Get(ctx, "run", got, 3)); string(got) != "parts" {
		t.Errorf("read %q", got)
	}
	check(opened.Delete(ctx, want[0]))
	if err := opened.Get(ctx, want[0], got, 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a deleted object gave %v", err)
	}
	if names, err := a.List(ctx); err != nil || !slices.Equal(names, append(want[1:], "run")) {
		t.Errorf("listed %d objects: %v", len(names), err)
	}
	if folders, err := a.LaterFolders(ctx); err != nil || !slices.Equal(folders, []uint32{3}) {
		t.Errorf("found the folders %v: %v", folders, err)
	}
	if old, err := a.OldVersions(ctx); err != nil || len(old) > 0 {
		t.Errorf("found the old versions %q: %v", old, err)
	}
}

func TestRequestsTakeTheirTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(20 * time.Millisecond)
		for _, c := range []struct {
			method, target string
			bytes          int
			want           time.Duration
		}{
			{http.MethodPut, "/archive/a", 9e6, 120 * time.Millisecond},
			{http.MethodGet, "/archive/a", 0, 120 * time.Millisecond},
			{http.MethodGet, "/archive?list-type=2", 0, 100 * time.Millisecond},
			{http.MethodDelete, "/archive/a", 0, 20 * time.Millisecond},
		} {
			began := time.Now()
			b.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(c.method, c.target, bytes.NewReader(make([]byte, c.bytes))))
			if took := time.Since(began).Round(time.Millisecond); took != c.want {
				t.Errorf("%s %s took %v, want %v", c.method, c.target, took, c.want)
			}
		}
	})
}
