package catalog

import (
	"testing"

	"github.com/driftproof/driftproof/internal/storage/run"
)

// FuzzFileName wants each run to have one name, since peers send names and files are opened by them.
func FuzzFileName(f *testing.F) {
	f.Add(Run{Info: run.Info{Extent: run.Extent{After: 1, Through: 9}, Bytes: 100}}.File())
	f.Add(Run{Info: run.Info{Extent: run.Extent{After: 9, Through: 20, AfterDigest: 1, Digest: 2, Level: 1}, Bytes: 100}, Archived: true}.File())
	f.Fuzz(func(t *testing.T, name string) {
		if r, ok := ParseFile(name); ok && (r.File() != name || r.Through <= r.After || r.Bytes < 0) {
			t.Fatalf("%q was read as %+v", name, r)
		}
	})
}
