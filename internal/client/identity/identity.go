// Package identity lets a worker prove that an earlier one on its machine is dead.
//
// Each client names its sessions in a file that it keeps locked. The file has lines of 64 bytes. The first is a hash that ties it to
// one boot of one kernel, one inode and one cluster. Each other has a session's secret, the index that opened it and its last
// renewal, in decimal. The Python and TypeScript clients use the same format. journal/takeover.md has the argument.
package identity

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/driftproof/driftproof/internal/pb"
)

const (
	suffix    = ".identity"
	lineBytes = 64
	format    = "driftproof-identity-1"
)

// ErrNotLocal says that a lock in the folder might prove nothing.
var ErrNotLocal = errors.New("not known to be local")

// File is a living client's file. The methods of a nil one do nothing.
type File struct {
	path, boot, cluster, header string
	file                        *os.File

	mu             sync.Mutex
	sessions       map[uint64]session // by secret
	dirty, writing bool
}

type session struct{ opened, renewal uint64 }

// Create makes a locked file in a folder. It fails where such a lock would prove nothing.
func Create(dir, cluster string) (_ *File, err error) {
	f := &File{cluster: cluster, sessions: map[uint64]session{}}
	if f.boot, err = bootID(); err != nil {
		return nil, err
	} else if f.path, err = filepath.Abs(filepath.Join(dir, rand.Text()+suffix)); err != nil {
		return nil, err
	} else if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	unlocked := f.path + ".new" // nobody looks at it under this name
	if f.file, err = os.OpenFile(unlocked, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return nil, err
	}
	if f.header, err = f.lock(f.file); err == nil {
		err = os.Rename(unlocked, f.path)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(unlocked), f.file.Close())
	}
	return f, nil
}

// lock returns the header that a file has if it was written where it now is.
func (f *File) lock(file *os.File) (header string, err error) {
	device, inode, err := lockLocal(file)
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %d %s", f.boot, device, inode, f.cluster))
	return (format + " " + hex.EncodeToString(sum[:]))[:lineBytes-1] + "\n", err
}

// Locked returns the open file, or nil.
func (f *File) Locked() *os.File {
	if f == nil {
		return nil
	}
	return f.file
}

// Note records a session's latest renewal, which is 0 at first. Like Forget, it does not wait for the disk.
func (f *File) Note(id *pb.Session, renewal uint64) {
	if f != nil {
		f.edit(func() { f.sessions[id.GetSecret()] = session{id.GetOpened(), renewal} })
	}
}

// Forget drops a session that has ended.
func (f *File) Forget(id *pb.Session) {
	if f != nil {
		f.edit(func() { delete(f.sessions, id.GetSecret()) })
	}
}

func (f *File) edit(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	if f.dirty = true; !f.writing {
		f.writing = true
		go func() {
			for text := f.unwritten(); text != nil; text = f.unwritten() {
				if _, err := f.file.WriteAt(text, 0); err == nil { // a file that is out of date costs only the takeover
					_ = f.file.Truncate(int64(len(text)))
				}
			}
		}()
	}
}

// unwritten returns the file's contents, or nil if they have not changed since its last call.
func (f *File) unwritten() []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.writing, f.dirty = f.dirty, false; !f.writing {
		return nil
	}
	text := []byte(f.header)
	for secret, s := range f.sessions {
		text = fmt.Appendf(text, "%21d%21d%21d\n", secret, s.opened, s.renewal)
	}
	return text
}

// Close removes the file. None of its sessions' leases may count as held any more.
func (f *File) Close() {
	if f != nil {
		_ = os.Remove(f.path)
		_ = f.file.Close()
	}
}
