package state

import (
	"fmt"
	"testing"
)

// If two spellings split alike, one shard of a pool would have two names.
func FuzzSplitName(f *testing.F) {
	for _, name := range []string{"scans/17", "a/b/0", "scans/+1", "scans/4294967296"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if stem, index, ok := splitName(name); ok && fmt.Sprintf("%s/%d", stem, index) != name {
			t.Fatalf("%q was split into %q and %d", name, stem, index)
		}
	})
}
