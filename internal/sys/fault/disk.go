package fault

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// FS wraps the process's data folder. Only a disk.Dir can lose power or be rolled back.
func (inj *Injector) FS(data disk.FS) disk.FS {
	if inj == nil {
		return data
	}
	if dir, ok := data.(disk.Dir); ok && inj.undo != nil {
		data = &loggedFS{Dir: dir, log: inj.undo}
	}
	return &faultyFS{FS: data, switches: inj.switches}
}

// Record wraps a server's record, which may be nil.
func (inj *Injector) Record(record disk.FS) disk.FS {
	if inj == nil || record == nil || inj.recordDelay == 0 {
		return record
	}
	own := new(switches)
	own.syncDelay.Store(int64(inj.recordDelay))
	return &faultyFS{FS: record, switches: own}
}

// faultyFS is a disk that can be slow, full or failing.
type faultyFS struct {
	disk.FS
	*switches
}

func (s *faultyFS) Create(name string) (disk.File, error) {
	if s.full.Load() {
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	return s.wrap(name, s.FS.Create)
}

func (s *faultyFS) Open(name string) (disk.File, error) { return s.wrap(name, s.FS.Open) }

func (s *faultyFS) wrap(name string, open func(string) (disk.File, error)) (disk.File, error) {
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: f, switches: s.switches, name: name}, nil
}

func (s *faultyFS) SyncDir(dir string) error {
	sleep(time.Duration(s.syncDelay.Load()))
	return s.FS.SyncDir(dir)
}

func (s *faultyFS) Free() (uint64, error) {
	if s.full.Load() {
		return 0, nil
	}
	return s.FS.Free()
}

type faultyFile struct {
	disk.File
	*switches
	name string
}

func (f *faultyFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.full.Load() {
		if size, err := f.Size(); err != nil || offset+int64(len(p)) > size {
			return 0, errors.Join(err, &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC})
		}
	}
	return f.File.WriteAt(p, offset)
}

func (f *faultyFile) Sync() error {
	sleep(time.Duration(f.syncDelay.Load()))
	if f.failSyncs.Load() {
		return f.fail()
	}
	return f.File.Sync()
}

// delayedBytes take as long to write back as one sync takes.
const delayedBytes = 1 << 20

func (f *faultyFile) WriteBack(offset, length int64) error {
	sleep(time.Duration(float64(f.syncDelay.Load()) * float64(length) / delayedBytes))
	if f.failSyncs.Load() {
		return f.fail()
	}
	return f.File.WriteBack(offset, length)
}

// fail does as Linux does: the pages that could not be written count as clean, so a later sync
// succeeds without them.
func (f *faultyFile) fail() (err error) {
	if logged, ok := f.File.(*loggedFile); ok {
		err = logged.dropUnsynced()
	}
	return errors.Join(&fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}, err)
}

// loggedFS writes down how to undo each change before it makes it.
type loggedFS struct {
	disk.Dir
	log *undoLog
}

func (l *loggedFS) path(name string) string {
	path, _ := filepath.Abs(filepath.Join(string(l.Dir), filepath.FromSlash(name))) // fails only without a working folder
	return path
}

// Create puts a new file in an old one's place, where the system would empty it, so that the old one can come back.
func (l *loggedFS) Create(name string) (disk.File, error) {
	if err := l.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l.log.names.Lock()
	defer l.log.names.Unlock()
	f, err := l.open(name, l.Dir.Create)
	if err != nil {
		return nil, err
	}
	return f, l.log.add(step{Kind: created, Inode: f.inode}, l.path(name), nil)
}

func (l *loggedFS) Open(name string) (disk.File, error) {
	l.log.names.Lock()
	defer l.log.names.Unlock()
	f, err := l.open(name, l.Dir.Open)
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (l *loggedFS) open(name string, open func(string) (disk.File, error)) (*loggedFile, error) {
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	inode, err := inodeOf(l.path(name))
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &loggedFile{File: f, log: l.log, inode: inode}, nil
}

func (l *loggedFS) Remove(name string) error {
	l.log.names.Lock()
	defer l.log.names.Unlock()
	if info, err := os.Lstat(l.path(name)); err == nil && info.Mode().IsRegular() {
		if err := l.log.add(step{Kind: removed, Inode: inode(info)}, l.path(name), nil); err != nil {
			return err
		}
	}
	return l.Dir.Remove(name)
}

func (l *loggedFS) Rename(from, to string) error {
	l.log.names.Lock()
	defer l.log.names.Unlock()
	moved, err := inodeOf(l.path(from))
	if err != nil {
		return err
	}
	replaced, _ := inodeOf(l.path(to)) // 0 if there is none
	if err := l.log.add(step{Kind: renamed, Inode: moved, Replaced: replaced}, l.path(to), strings.NewReader(l.path(from))); err != nil {
		return err
	}
	return l.Dir.Rename(from, to)
}

func (l *loggedFS) SyncDir(dir string) error {
	l.log.names.Lock()
	began := trueClock.Boot()
	l.log.names.Unlock()
	if err := l.Dir.SyncDir(dir); err != nil {
		return err
	}
	return l.log.add(step{Kind: syncedDir, Began: began}, l.path(dir), nil)
}

type loggedFile struct {
	disk.File
	log   *undoLog
	inode uint64
}

func (f *loggedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.log.lock(f.inode).Unlock()
	if err := f.save(wrote, offset, int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f *loggedFile) Truncate(size int64) error {
	defer f.log.lock(f.inode).Unlock()
	if err := f.save(truncated, size, 1<<62); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

// save logs the file's size and what it now holds in a range.
func (f *loggedFile) save(k kind, offset, length int64) error {
	size, err := f.Size()
	if err != nil {
		return err
	}
	old := io.NewSectionReader(f, offset, max(0, min(length, size-offset)))
	return f.log.add(step{Kind: k, Inode: f.inode, Offset: offset, Length: length, OldSize: size}, "", old)
}

func (f *loggedFile) Sync() error {
	mu := f.log.lock(f.inode)
	began := trueClock.Boot()
	mu.Unlock()
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.log.add(step{Kind: synced, Inode: f.inode, Began: began}, "", nil)
}

// dropUnsynced undoes the unsynced writes, by writes that are logged like any others.
func (f *loggedFile) dropUnsynced() error {
	f.log.pruning.Lock()
	defer f.log.pruning.Unlock()
	steps, err := readSteps(f.log.dir)
	for _, s := range unsynced(steps) {
		if s.changesData() && s.Inode == f.inode {
			err = errors.Join(err, s.undoData(f))
		}
	}
	return err
}

func inode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func inodeOf(path string) (uint64, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return 0, err
	}
	return inode(info), nil
}
