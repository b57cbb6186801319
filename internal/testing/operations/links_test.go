package operations

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/driftproof/driftproof/internal/local"
	"github.com/driftproof/driftproof/internal/storage"
)

// eachFile calls f with the relative name of each file in a data folder.
func eachFile(t *testing.T, dir string, f func(name string)) {
	check(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			f(name)
		}
		return err
	}))
}

// linkFolder does as `cp -al`. It passes over files that a running server removes meanwhile.
func linkFolder(t *testing.T, dir string) string {
	linked := t.TempDir()
	eachFile(t, dir, func(name string) {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(linked, name)), 0o700))
		if err := os.Link(filepath.Join(dir, name), filepath.Join(linked, name)); !os.IsNotExist(err) {
			check(t, err)
		}
	})
	return linked
}

func digests(t *testing.T, dir string) map[string][sha256.Size]byte {
	all := map[string][sha256.Size]byte{}
	eachFile(t, dir, func(name string) {
		data, err := os.ReadFile(filepath.Join(dir, name))
		check(t, err)
		all[name] = sha256.Sum256(data)
	})
	return all
}

func TestAFolderOfHardLinksNeverChanges(t *testing.T) {
	for _, stopped := range []bool{true, false} {
		t.Run(fmt.Sprint("stopped=", stopped), func(t *testing.T) {
			options := storage.Options{FanIn: 2}
			c := open(t, local.Config{Servers: 1})
			stop, dir := c.startWith(2<<20, options), c.Servers[0].Dir
			l := c.load(500, "a", "b")
			l.advance(20_000)
			if stopped {
				stop()
			}
			linked := linkFolder(t, dir)
			if stopped {
				stop = c.startWith(2<<20, options)
			}
			l.advance(1000) // a write that had begun before the link has ended
			before := digests(t, linked)
			var runs []string
			for name := range before {
				if strings.HasPrefix(name, "runs/") && !strings.HasSuffix(name, ".tmp") {
					runs = append(runs, name)
				}
			}
			eventually(t, func() error {
				if slices.ContainsFunc(runs, func(name string) bool { _, err := os.Stat(filepath.Join(dir, name)); return err != nil }) {
					return nil
				}
				return fmt.Errorf("none of %v has been merged", runs)
			})
			l.advance(20_000)
			l.stop()
			stop()
			for name, digest := range digests(t, linked) {
				if digest != before[name] {
					t.Errorf("%s has changed", name)
				}
			}
			c.startWith(2<<20, options)
			for shard, tail := range l.tails() {
				if info := readAll(t, c.client(), shard); info.Next != tail+1 {
					t.Errorf("%s ends before %d, and %d was confirmed", shard, info.Next, tail)
				}
			}
		})
	}
}
