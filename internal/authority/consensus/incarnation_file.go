package consensus

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/sys/disk"
	"github.com/driftproof/driftproof/internal/varint"
)

// The table of incarnations is a second small file in the witness's folder:
//
//	version u8, length of the body u32, CRC-32C of the body u32
//	body: flags u8, and a roster as messages hold it
const (
	incarnationsFile    = "incarnations"
	incarnationsVersion = 1
	incarnationsHeader  = 9
)

// The next flag is taken: earlier releases set it after a vouch.
const flagSuperseded = 1

func (l incarnations) encode() []byte {
	b := make([]byte, incarnationsHeader+1)
	if l.superseded {
		b[incarnationsHeader] |= flagSuperseded
	}
	b = l.appendTo(b)
	b[0] = incarnationsVersion
	le.PutUint32(b[1:], uint32(len(b)-incarnationsHeader))
	le.PutUint32(b[5:], crc32.Checksum(b[incarnationsHeader:], castagnoli))
	return b
}

func parseIncarnations(b []byte) (l incarnations, ok bool) {
	if len(b) <= incarnationsHeader || b[0] != incarnationsVersion || uint64(le.Uint32(b[1:])) > uint64(len(b)-incarnationsHeader) {
		return l, false
	}
	body := b[incarnationsHeader:][:le.Uint32(b[1:])]
	if len(body) == 0 || crc32.Checksum(body, castagnoli) != le.Uint32(b[5:]) {
		return l, false
	}
	r := varint.Reader{Rest: body[1:]}
	l = incarnations{Roster: readRoster(&r), superseded: body[0]&flagSuperseded != 0}
	return l, !r.Bad && l.Self != 0
}

// readIncarnations goes on with the incarnation of the witness's earlier runs, or begins one with a new name.
func (w *witness) readIncarnations(id, name uint64, mark wal.Mark, onDisk Roster) (incarnations, error) {
	b, err := disk.ReadFile(w.fs, incarnationsFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return incarnations{}, fmt.Errorf("reading the witness: %w", err)
	}
	l, ok := parseIncarnations(b)
	switch {
	case !ok:
		l = incarnations{Roster: Roster{Self: name}, superseded: len(b) > 0}
	case mark.Run == 0: // the disk has never run, so the rest could be from an earlier cluster of the same name
		own := l.of(id)
		if l.Known = nil; own.Name == l.Self {
			l.put(own)
		}
	}
	l.merge(onDisk)
	l.superseded = l.superseded || l.replaced(id, l.Self)
	return l, nil
}

func (w *witness) keepIncarnations(l incarnations) error {
	var err error
	if w.roster == nil { // it stays open, so that the folder's removal does not stop the server
		w.roster, err = openOrCreate(w.fs, incarnationsFile)
	}
	if err == nil {
		_, err = w.roster.WriteAt(l.encode(), 0)
	}
	if err != nil {
		return fmt.Errorf("writing the witness: %w", err)
	}
	return nil
}

// DiscardWitness removes what a witness's folder says, so that the next run is unsure and a new incarnation.
func DiscardWitness(folder disk.FS) error {
	for _, name := range []string{witnessName, incarnationsFile, recordedName} {
		if err := folder.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
