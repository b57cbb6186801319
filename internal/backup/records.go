package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/archive"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A restore records its floor in two places, so that a later one can tell if its clock is behind it.

// Record is what is known of one restore. The zero value says that there was none.
type Record struct {
	Floor wire.Token
	// at is the boot clock's reading in the boot with the id boot, which is "" if that is not known.
	boot string
	at   clock.Instant
}

// NewRecord describes a restore that is being made now.
func NewRecord(c clock.Clock, floor wire.Token) Record {
	return Record{floor, clock.BootID(), c.Boot()}
}

// Or returns the record with the higher floor.
func (r Record) Or(other Record) Record {
	if other.Floor > r.Floor || other.Floor == r.Floor && r.boot == "" {
		return other
	}
	return r
}

const recordFormat = "v1 floor %d at %d boot %q\n"

func (r Record) write(folder disk.FS, name string) error {
	return disk.Replace(folder, name, func(w io.Writer) error {
		_, err := fmt.Fprintf(w, recordFormat, uint64(r.Floor), int64(r.at), r.boot)
		return err
	})
}

// readRecord returns the record of a floor. If the file does not hold it, the restore's time is unknown.
func readRecord(folder disk.FS, name string, floor wire.Token) (r Record) {
	text, _ := disk.ReadFile(folder, name)
	if _, err := fmt.Sscanf(string(text), recordFormat, &r.Floor, &r.at, &r.boot); err != nil || r.Floor != floor {
		return Record{Floor: floor}
	}
	return r
}

const (
	// NoteFile lies in the folder of a backup, and holds the token floor of the last restore from that folder.
	NoteFile = "driftproof-last-restore"
	// noteTimeFile lies beside it, and holds that restore's whole record.
	noteTimeFile = NoteFile + ".time"
)

// ReadNote returns the last restore from a folder of backups.
func ReadNote(folder disk.FS) (Record, error) {
	text, err := disk.ReadFile(folder, NoteFile)
	if errors.Is(err, fs.ErrNotExist) {
		return Record{}, nil
	} else if err != nil {
		return Record{}, err
	}
	floor, err := strconv.ParseUint(string(bytes.TrimSpace(text)), 10, 53)
	if err != nil {
		return Record{}, fmt.Errorf("the file %s beside the backup should hold the last restore's token floor: fix it, or remove it and give --above", NoteFile)
	}
	return readRecord(folder, noteTimeFile, wire.Token(floor)), nil
}

// WriteNote records a restore. Call it before the new cluster can exist.
func WriteNote(folder disk.FS, r Record) error {
	err := disk.Replace(folder, NoteFile, func(w io.Writer) error {
		_, err := fmt.Fprintln(w, uint64(r.Floor))
		return err
	})
	if err != nil {
		return err
	}
	return r.write(folder, noteTimeFile)
}

// Notes is the record of restores that lies with the backups, where a restore on any machine finds it.
type Notes interface {
	// LastRestore returns the one with the highest floor.
	LastRestore(context.Context) (Record, error)
	// NoteRestore must be called before the new cluster can exist.
	NoteRestore(context.Context, Record) error
}

// FolderNotes are those of a folder of backups.
type FolderNotes struct{ disk.FS }

// LastRestore implements Notes.
func (f FolderNotes) LastRestore(context.Context) (Record, error) { return ReadNote(f.FS) }

// NoteRestore implements Notes.
func (f FolderNotes) NoteRestore(_ context.Context, r Record) error { return WriteNote(f.FS, r) }

// BucketNotes are those of a bucket. Each is an empty object with a floor in its name, so no restore can overwrite another's.
type BucketNotes struct{ *archive.Archive }

const bucketNotePrefix = "driftproof-restore."

// LastRestore implements Notes.
func (b BucketNotes) LastRestore(ctx context.Context) (last Record, _ error) {
	names, err := b.List(ctx)
	for _, name := range names {
		number, isNote := strings.CutPrefix(name, bucketNotePrefix)
		if floor, err := strconv.ParseUint(number, 10, 53); isNote && err == nil {
			last = last.Or(Record{Floor: wire.Token(floor)})
		}
	}
	return last, err
}

// NoteRestore implements Notes.
func (b BucketNotes) NoteRestore(ctx context.Context, r Record) error {
	return b.Put(ctx, fmt.Sprint(bucketNotePrefix, uint64(r.Floor)), io.NewSectionReader(strings.NewReader(""), 0, 0))
}

// Family is what one machine remembers of the restores of a cluster, and of the clusters that descend from it.
// Each restore is a file named "v1.<family>.<floor>", so restores at the same time need no lock.
type Family struct {
	// Last has the highest floor among them.
	Last Record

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
	record := func(family string) Record { return readRecord(folder, recordName(family, last[family]), last[family]) }
	return Family{Last: record(name).Or(record(own)), folder: folder, name: name}, nil
}

func recordName(family string, floor wire.Token) string {
	return fmt.Sprintf("%s%s.%d", familyPrefix, family, floor)
}

// Add records a restore. Call it before the new cluster can exist.
func (f Family) Add(r Record) error {
	if err := f.folder.MkdirAll("."); err != nil {
		return err
	}
	return r.write(f.folder, recordName(f.name, r.Floor))
}
