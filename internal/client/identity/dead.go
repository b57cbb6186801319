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

// FindDead looks through the file's folder.
func (f *File) FindDead(now time.Time) (dead []Dead) {
	dir := filepath.Dir(f.path)
	entries, _ := os.ReadDir(dir) // what cannot be read proves nothing
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); strings.HasSuffix(path, suffix) && entry.Type().IsRegular() {
			if closes, ok := f.examine(path, now); ok {
				dead = append(dead, Dead{path, closes})
			}
		}
	}
	return dead
}

func (f *File) examine(path string, now time.Time) (closes []*pb.CloseSessionRequest, dead bool) {
	file, err := os.Open(path)
	if err != nil {
		return nil, false
	}
	defer file.Close()
	header, err := f.lock(file)
	if err != nil {
		return nil, false
	}
	text, _ := io.ReadAll(io.LimitReader(file, lineBytes<<20))
	lines, proven := bytes.CutPrefix(text, []byte(header))
	if !proven {
		if info, err := file.Stat(); err == nil && now.Sub(info.ModTime()) > keepUnproven {
			_ = os.Remove(path)
		}
		return nil, false
	}
	for line := range slices.Chunk(lines, lineBytes) {
		r := &pb.CloseSessionRequest{Session: new(pb.Session), LastRenewal: new(uint64)}
		if _, err := fmt.Sscan(string(line), &r.Session.Secret, &r.Session.Opened, r.LastRenewal); err == nil {
			closes = append(closes, r)
		}
	}
	return closes, true
}
