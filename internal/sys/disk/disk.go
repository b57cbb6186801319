// Package disk is the file system as servers and storage nodes see it, so that a test can pass
// in one that loses unsynced writes, stalls or fills up.
package disk

import (
	"errors"
	"io"
	"path"
)

// FS is a tree of files. Names are relative to its root, with forward slashes. A missing file
// gives an error that matches fs.ErrNotExist, and a full disk one that matches syscall.ENOSPC.
type FS interface {
	// Create opens an empty file for reading and writing, replacing any old one, whose content stays as it is.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	Remove(name string) error
	Rename(from, to string) error
	MkdirAll(dir string) error
	// List returns the base names in a folder, sorted.
	List(dir string) ([]string, error)
	// SyncDir makes the creations, renames and removals in a folder durable.
	SyncDir(dir string) error
	// Free returns the bytes that can still be written.
	Free() (uint64, error)
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Links returns how many names the file has, in this tree and outside it.
	Links() (int, error)
	Truncate(size int64) error
	// Punch frees some of the file's bytes, which then read as zeros. Not every file system can.
	Punch(offset, length int64) error
	// Sync makes earlier writes durable. After a failure their fate is unknown for good.
	Sync() error
	// WriteBack sends written bytes to the device and waits for that. It costs less than Sync, and
	// makes nothing durable. A failure counts as a failed sync.
	WriteBack(offset, length int64) error
}

// Replace writes a file under a temporary name and renames it, so that a crash leaves the old
// file or the new one, whole.
func Replace(fs FS, name string, write func(io.Writer) error) error {
	tmp := name + ".tmp"
	f, err := fs.Create(tmp)
	if err != nil {
		return err
	}
	w := &Writer{File: f}
	if err = write(w); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, fs.Remove(tmp))
	}
	if err := fs.Rename(tmp, name); err != nil {
		return err
	}
	return fs.SyncDir(path.Dir(name))
}

// WriteFile is Replace for data that is at hand.
func WriteFile(fs FS, name string, data []byte) error {
	return Replace(fs, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReadFile returns a whole file.
func ReadFile(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	size, err := f.Size()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	data, err := io.ReadAll(io.NewSectionReader(f, 0, size))
	return data, errors.Join(err, f.Close())
}

// writeBackEvery bounds a background writer's dirty pages. Flushing many at once would hold up the log's syncs.
const writeBackEvery = 256 << 10

// Writer writes a file from its start, and sends it to the device as it goes. It must still be synced.
type Writer struct {
	File         File
	Offset, sent int64
}

func (w *Writer) Write(p []byte) (int, error) {
	n, err := w.File.WriteAt(p, w.Offset)
	w.Offset += int64(n)
	if whole := w.Offset / writeBackEvery * writeBackEvery; err == nil && whole > w.sent {
		w.sent, err = whole, w.File.WriteBack(w.sent, whole-w.sent)
	}
	return n, err
}
