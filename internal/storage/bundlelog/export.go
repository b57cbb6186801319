package bundlelog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// Names returns those of the bundles that name some windows, in order.
func (l *Log) Names(w Windows) (names []wire.BundleName) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for name := range l.places {
		if w.First <= name.Window && name.Window < w.End {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b wire.BundleName) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), cmp.Compare(a.Door, b.Door), cmp.Compare(a.Count, b.Count))
	})
	return names
}

// Export durably copies some bundles to a segment in another folder, and returns its path. The same bundles give the same file.
func (l *Log) Export(dir string, names []wire.BundleName) (string, error) {
	var coded []byte
	for _, name := range names {
		coded = name.AppendTo(coded)
	}
	salt := xxhash.Sum64(coded)
	file := path.Join(dir, fmt.Sprintf(nameFormat, salt, version))
	if err := errors.Join(l.cfg.FS.MkdirAll(dir), l.cfg.FS.SyncDir(".")); err != nil {
		return "", err
	}
	return file, disk.Replace(l.cfg.FS, file, func(w io.Writer) (err error) {
		var head [headerSize]byte
		var body []byte
		for i := 0; i < len(names) && err == nil; i++ {
			if body, err = l.Get(names[i], AnySum, body); err == nil {
				header{names[i], wire.BundleSum(body), uint32(len(body))}.put(head[:], salt)
				_, err = w.Write(slices.Concat(head[:], body))
			}
		}
		return err
	})
}
