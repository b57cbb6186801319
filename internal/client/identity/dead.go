package identity

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/pb"
)

// A file that proves nothing here may be another cluster's, and so is kept until its sessions must have ended.
const keepUnproven = 2 * wire.MaxLease

// Dead is the file of a client that is known to be dead.
type Dead struct {
	Path   string
	Closes []*pb.CloseSessionRequest
}

// Watch looks for clients that have died. One that was killed keeps its lock until the kernel has freed its memory, which can take seconds.
// So a file that is locked at first is watched until it changes, which shows that its client has outlived the start of this one.
type Watch struct {
	own   *File
	files map[string][]byte // by path, with the contents at the first look
}

// Watch begins with the files that are in the folder now.
func (f *File) Watch() *Watch {
	w, dir := &Watch{f, map[string][]byte{}}, filepath.Dir(f.path)
	entries, _ := os.ReadDir(dir) // what cannot be read proves nothing
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); strings.HasSuffix(path, suffix) && entry.Type().IsRegular() && path != f.path {
			w.files[path] = nil
		}
	}
	return w
}

// Over says that no further look can find anything.
func (w *Watch) Over() bool { return len(w.files) == 0 }

// Look returns each dead client once.
func (w *Watch) Look(now time.Time) (dead []Dead) {
	for path, before := range w.files {
		text, header, err := w.own.read(path)
		if err != nil && len(text) > lineBytes && (before == nil || bytes.Equal(text, before)) {
			w.files[path] = text
			continue
		}
		if delete(w.files, path); err != nil {
			continue
		}
		if lines, proven := bytes.CutPrefix(text, []byte(header)); proven {
			dead = append(dead, Dead{path, closesOf(lines)})
		} else if info, err := os.Stat(path); err == nil && now.Sub(info.ModTime()) > keepUnproven {
			_ = os.Remove(path)
		}
	}
	return dead
}

// read returns another file's contents even if it cannot be locked, and otherwise also the header that it should have.
func (f *File) read(path string) (text []byte, header string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, "", err
	}
	defer file.Close()
	header, err = f.lock(file)
	text, _ = io.ReadAll(io.LimitReader(file, lineBytes<<20))
	return text, header, err
}

func closesOf(lines []byte) (closes []*pb.CloseSessionRequest) {
	for line := range slices.Chunk(lines, lineBytes) {
		r := &pb.CloseSessionRequest{Session: new(pb.Session), LastRenewal: new(uint64)}
		if _, err := fmt.Sscan(string(line), &r.Session.Secret, &r.Session.Opened, r.LastRenewal); err == nil {
			closes = append(closes, r)
		}
	}
	return closes
}
