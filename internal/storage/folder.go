package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"slices"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/bundlelog"
	"github.com/driftproof/driftproof/internal/storage/catalog"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// setsDir has a folder for each set but set 0, whose files lie at the top of the node's folder.
const setsDir = "sets"

// eventDirs are all the folders of a set, and so all places at which a node may have its events.
var eventDirs = []string{catalog.Dir, catalog.AbandonedDir, bundlelog.Dir}

// RunsDir returns where a node keeps a set's runs.
func RunsDir(id wire.SetID) string { return path.Join(setDir(id), catalog.Dir) }

func setDir(id wire.SetID) string {
	if id == 0 {
		return "."
	}
	return path.Join(setsDir, fmt.Sprint(id))
}

func folderOf(root disk.FS, id wire.SetID) disk.FS {
	if id == 0 {
		return root
	}
	return subFolder{root, setDir(id)}
}

// hasFiles reports whether a set's folder has events, or one of some other files.
func hasFiles(folder disk.FS, others ...string) (bool, error) {
	for _, dir := range append([]string{"."}, eventDirs...) {
		names, err := folder.List(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		} else if slices.ContainsFunc(names, func(name string) bool { return dir != "." || slices.Contains(others, name) }) {
			return true, nil
		}
	}
	return false, nil
}

// smallFiles reads the files that a set opens with. It keeps the first failure, after which the set must not open: it would
// forget what the file says, and soon write over it. See journal/failed-reads.md.
type smallFiles struct {
	fs  disk.FS
	err error
}

func (f *smallFiles) number(name string) uint64 {
	n, err := disk.ReadNumber(f.fs, name)
	f.err = cmp.Or(f.err, err)
	return n
}

// checked returns what replaceChecked has written, or nil if the file is missing or damaged.
func (f *smallFiles) checked(name string) []byte {
	coded, err := disk.ReadIfPresent(f.fs, name)
	f.err = cmp.Or(f.err, err)
	if size := len(coded) - crc32.Size; size > 0 && binary.LittleEndian.Uint32(coded[size:]) == crc32.ChecksumIEEE(coded[:size]) {
		return coded[:size]
	}
	return nil
}

// replaceChecked writes a small file, with a CRC-32 at its end.
func replaceChecked(folder disk.FS, name string, coded []byte) error {
	return disk.WriteFile(folder, name, binary.LittleEndian.AppendUint32(coded, crc32.ChecksumIEEE(coded)))
}

// subFolder is the tree below one folder of another.
type subFolder struct {
	root disk.FS
	dir  string
}

func (f subFolder) Create(name string) (disk.File, error) { return f.root.Create(f.join(name)) }
func (f subFolder) Open(name string) (disk.File, error)   { return f.root.Open(f.join(name)) }
func (f subFolder) Remove(name string) error              { return f.root.Remove(f.join(name)) }
func (f subFolder) Rename(from, to string) error          { return f.root.Rename(f.join(from), f.join(to)) }
func (f subFolder) List(dir string) ([]string, error)     { return f.root.List(f.join(dir)) }
func (f subFolder) SyncDir(dir string) error              { return f.root.SyncDir(f.join(dir)) }
func (f subFolder) Free() (uint64, error)                 { return f.root.Free() }
func (f subFolder) join(name string) string               { return path.Join(f.dir, name) }

// MkdirAll also makes the way to the folder durable.
func (f subFolder) MkdirAll(dir string) error {
	if err := f.root.MkdirAll(f.join(dir)); err != nil {
		return err
	}
	return errors.Join(f.root.SyncDir("."), f.root.SyncDir(path.Dir(f.dir)))
}
