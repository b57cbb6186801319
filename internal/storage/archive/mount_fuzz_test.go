package archive

import (
	"os"
	"path/filepath"
	"testing"
)

// Its callers look folders up by their clean paths, and take an empty type to mean that nothing is mounted.
func FuzzMountTable(f *testing.F) {
	f.Add([]byte("# shares\nnas:/h /mnt/old\\040history nfs4 defaults 0 0\r\n"))
	table := filepath.Join(f.TempDir(), "fstab")
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(table, text, 0o600); err != nil {
			t.Fatal(err)
		}
		types, err := readTable(table)
		if err != nil {
			t.Fatal(err)
		}
		for folder, kind := range types {
			if kind == "" || folder != filepath.Clean(folder) {
				t.Fatalf("%q has the type %q", folder, kind)
			}
		}
	})
}
