package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/disk"
	"github.com/driftproof/driftproof/internal/wire"
)

// A restore records its floor in two places, so that a later one can tell if its clock is behind it.

// NoteFile lies in the folder of a backup, and holds the token floor of the last restore from that folder.
const NoteFile = "driftproof-last-restore"

// ReadNote returns the floor of the last restore from a folder of backups, or 0 if there was none.
func ReadNote(folder disk.FS) (wire.Token, error) {
	text, err := disk.ReadFile(folder, NoteFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	floor, err := strconv.ParseUint(string(bytes.TrimSpace(text)), 10, 53)
	if err != nil {
		return 0, fmt.Errorf("the file %s beside the backup should hold the last restore's token floor: mend it, or remove it and give --above", NoteFile)
	}
	return wire.Token(floor), nil
}

// WriteNote records a restore's floor. Call it before the new cluster can exist.
func WriteNote(folder disk.FS, floor wire.Token) error {
	return disk.Replace(folder, NoteFile, func(w io.Writer) error {
		_, err := fmt.Fprintln(w, uint64(floor))
		return err
	})
}

// Family is what one machine remembers of the restores of a cluster, and of the clusters that descend from it.
// Each restore is an empty file named "v1.<family>.<floor>", so restores at the same time need no lock.
type Family struct {
	// Last is the highest floor among them, or 0.
	Last wire.Token

	folder disk.FS
	name   string
}

const familyPrefix = "v1."

// Family finds the backup's family in the machine's folder of restores. Call it before Renew.
func (b *Backup) Family(folder disk.FS) (Family, error) {
	files, err := folder.List(".")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Family{}, err
	}
	// The id comes from the backup, so it may not be fit for a file's name.
	id := sha256.Sum256([]byte(b.Cluster))
	own := fmt.Sprintf("%x", id[:8])
	name, last := own, map[string]wire.Token{}
	for _, file := range files {
		rest, ours := strings.CutPrefix(file, familyPrefix)
		family, number, _ := strings.Cut(rest, ".")
		floor, err := strconv.ParseUint(number, 10, 53)
		if !ours || err != nil {
			continue
		}
		last[family] = max(last[family], wire.Token(floor))
		if wire.Token(floor) == b.State.TokenFloor() { // this restore made the cluster in the backup
			name = family
		}
	}
	return Family{Last: max(last[name], last[own]), folder: folder, name: name}, nil
}

// Add records a restore's floor. Call it before the new cluster can exist.
func (f Family) Add(floor wire.Token) error {
	if err := f.folder.MkdirAll("."); err != nil {
		return err
	}
	return disk.Replace(f.folder, fmt.Sprintf("%s%s.%d", familyPrefix, f.name, floor), func(io.Writer) error { return nil })
}
