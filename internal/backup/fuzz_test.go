package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/authority/state"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Whatever a repository lists, a path that is found has no gap, and ends at a tip or before it.
func FuzzListing(f *testing.F) {
	const run = "v1.000001.c.000000000009.0.000000000001-000000000009-L0-1e-99b-00000001.run"
	f.Add("v1.000001.c.000000000009.77b.state " + run + " " + run + ".ABC.tmp v1.1.c.9.1b.state " + NoteFile)
	f.Fuzz(func(t *testing.T, names string) {
		l, err := newListing(strings.Fields(names))
		if err != nil {
			return
		}
		for _, o := range slices.Concat(l.states, l.runs) {
			if !slices.Contains(strings.Fields(names), o.name()) {
				t.Fatalf("found %s", o.name())
			}
			path, _ := l.path(o.ID, o.set)
			at := uint64(state.Origin)
			for _, r := range path {
				if r.After != at || !r.sameChain(o.ID) || r.Index > o.Index || l.tips(o.ID)[o.set].Index < r.Through {
					t.Fatalf("the path to %v is %v", o.ID, path)
				}
				at = r.Through
			}
		}
	})
}

func FuzzReach(f *testing.F) {
	f.Add("1,16798")
	f.Fuzz(func(t *testing.T, text string) {
		r, err := ParseReach(text)
		_, written, _ := strings.Cut(r.Target(), "=")
		if again, _ := ParseReach(written); err == nil && !slices.Equal(again, r) {
			t.Fatalf("%v came back as %v", r, again)
		}
	})
}

func FuzzOrder(f *testing.F) {
	f.Add([]byte(`{"version":1,"backup":"1-9","cluster":"c","sets":[1,3]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if o, err := parseOrder(text); err == nil && (o.Backup == "" || o.Sets[0] < 0) {
			t.Fatalf("got %+v", o)
		}
	})
}

// A repository takes a server's stream apart. If it accepts one, then it holds a backup that can be restored, even after a prune.
func FuzzAdd(f *testing.F) {
	released, err := os.ReadFile("../testing/operations/testdata/v2.backup")
	if err != nil {
		f.Fatal(err)
	}
	m, err := Check(bytes.NewReader(released))
	if err != nil {
		f.Fatal(err)
	}
	// The same backup, with the manifest that a server writes now.
	var start bytes.Buffer
	m.Sets = 1
	if w, err := NewWriter(&start, m); err != nil || w.buffer.Flush() != nil {
		f.Fatal(err)
	}
	kept := append(start.Bytes(), released[bytes.IndexByte(released, '}')+1:]...)
	f.Add(released[:len(released)-sha256.Size])
	f.Add(kept[:len(kept)-sha256.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		sum := sha256.Sum256(data)
		data = append(bytes.Clone(data), sum[:]...)
		r := Repository{Objects: archive.New(archive.Folder{FS: disk.NewMem(nil)}, clock.System{}), Scratch: func() (Scratch, error) { return disk.NewMem(nil).Create("scratch") }}
		_, err := r.Add(t.Context(), m.Cluster, false, []Source{func(_ context.Context, _ Reach, read func(io.Reader) error) error { return read(bytes.NewReader(data)) }})
		if err == nil || bytes.Equal(data[:len(data)-sha256.Size], kept[:len(kept)-sha256.Size]) {
			_, err := r.Prune(t.Context(), 1)
			must(t, err)
			b, err := r.Open(t.Context(), "")
			must(t, err)
			must(t, b.Whole())
		}
	})
}
