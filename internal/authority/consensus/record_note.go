package consensus

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/driftproof/driftproof/internal/sys/disk"
)

// With no witness, only the record tells an old data folder from a power cut. So the data folder notes whether the record can: an
// empty file has one of these names, from before the acknowledgement that makes it true. An image takes the note along. There is
// none if no server has kept a record for this folder, or only one of release 0.6.0 or earlier. See models/record.pml.
const (
	recordKept   = "record-kept"   // it knows of all that has been acknowledged
	recordBehind = "record-behind" // the server goes on without it
)

// recordNote is that file. Once the server has started, only the log's goroutine uses it.
type recordNote struct {
	data disk.FS
	name string
	// implied says that no file means recordKept, since the folder has run under release 0.6.0, which demanded a record.
	implied bool
	// synced says that this run has made the name durable.
	synced bool
}

func (n *recordNote) read() error {
	names, err := n.data.List(".")
	for _, name := range []string{recordKept, recordBehind} {
		if slices.Contains(names, name) {
			n.name = name
		}
	}
	return err
}

func (n *recordNote) set(name string) error {
	if n.name != name {
		if err := n.rename(name); err != nil {
			return err
		}
		n.name, n.synced = name, false
	}
	if n.synced {
		return nil
	}
	err := n.data.SyncDir(".")
	n.synced = err == nil
	return err
}

// rename needs no room on the disk, once the file is there.
func (n *recordNote) rename(to string) error {
	if n.name != "" {
		if err := n.data.Rename(n.name, to); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	file, err := n.data.Create(to)
	if err != nil {
		return err
	}
	return file.Close()
}

// noteRecord comes between a write of the log and its acknowledgement.
func (d *Disk) noteRecord() error {
	switch {
	case d.acked.isBehind():
		if err := d.note.set(recordBehind); err != nil {
			return fmt.Errorf("noting that the record is behind: %w", err)
		}
	case d.acked.saved.Load() != nil:
		_ = d.note.set(recordKept) // a disk with no room for it may need commits to get some, and the next write tries again
	}
	return nil
}

// doubt says why a record cannot speak for this data folder, or returns nothing. acked is its copy of the witness.
func (n *recordNote) doubt(acked *witnessRecord) string {
	switch {
	case n.name == recordBehind:
		return "its witness is gone, and it went on without its record before that"
	case (n.name == recordKept || n.implied) && acked == nil:
		return "its witness and its record are both gone, as on a new machine with a copy of the data folder"
	}
	return ""
}
