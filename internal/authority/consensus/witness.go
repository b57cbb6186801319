package consensus

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// The witness is one small file in memory, outside the data folder:
//
//	version u8, the four fields of witnessRecord as u64, CRC-32C u32
const (
	witnessName    = "witness"
	witnessVersion = 1
	witnessSize    = 1 + 4*8 + 4
)

// witnessRecord names the last synced write that the server may have told anyone about. It outlives the
// process but not the machine, and no rollback of the disk touches it.
//
// Each run writes under a random id of its own, so that neither the writes of an unsure run nor a
// copy of the disk that went its own way can reach the count by chance.
type witnessRecord struct {
	wal.Mark
	// next is a run that began on the right disk, and may have written to it, but has told nobody.
	next   uint64
	commit uint64
}

func (t witnessRecord) agrees(m wal.Mark) bool {
	return m.Run != 0 && (m.Run == t.Run && m.Writes >= t.Writes || m.Run == t.next)
}

type witness struct {
	fs   disk.FS
	file disk.File
}

func openOrCreate(folder disk.FS, name string) (disk.File, error) {
	file, err := folder.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return folder.Create(name)
	}
	return file, err
}

// openWitness also returns what the file says, or nil if there was none or it is garbled.
func openWitness(folder disk.FS) (*witness, *witnessRecord, error) {
	if err := folder.MkdirAll("."); err != nil {
		return nil, nil, err
	}
	file, err := openOrCreate(folder, witnessName)
	if err != nil {
		return nil, nil, err
	}
	w := &witness{folder, file}
	var b [witnessSize]byte
	if n, _ := file.ReadAt(b[:], 0); n < len(b) || b[0] != witnessVersion || le.Uint32(b[len(b)-4:]) != crc32.Checksum(b[:len(b)-4], castagnoli) {
		return w, nil, nil
	}
	return w, &witnessRecord{wal.Mark{Run: le.Uint64(b[1:]), Writes: le.Uint64(b[9:])}, le.Uint64(b[17:]), le.Uint64(b[25:])}, nil
}

func (w *witness) record(t witnessRecord) error {
	b := append(make([]byte, 0, witnessSize), witnessVersion)
	for _, n := range [...]uint64{t.Run, t.Writes, t.next, t.commit} {
		b = le.AppendUint64(b, n)
	}
	return w.write(le.AppendUint32(b, crc32.Checksum(b, castagnoli)))
}

// forget leaves the next run unsure.
func (w *witness) forget() error { return w.write(make([]byte, witnessSize)) }

func (w *witness) write(b []byte) error {
	if _, err := w.file.WriteAt(b, 0); err != nil {
		return fmt.Errorf("writing the witness: %v", err) //nolint:errorlint // must not pass for a full log, which is retried
	}
	return nil
}

// checkDisk compares the disk with the witness's record, for the run that now starts. It
// returns why the disk is in doubt, or nothing if it is current, and notes known losses in state.
func (w *witness) checkDisk(record *witnessRecord, log *wal.Log, state *wal.State) (doubt string, err error) {
	mark := log.Mark()
	switch {
	case mark.Run == 0 && mark.Writes > 0 && !state.Lost:
		// A witness can only be from an earlier cluster of the same name.
		return "it has not run since it was founded", w.forget()
	case record != nil && record.agrees(mark) && !state.Lost:
		return "", w.record(witnessRecord{mark, state.Run, state.Commit})
	case record == nil && mark.Writes > 0 && !state.Lost:
		return "its witness is gone, as after a reboot", w.forget()
	}
	state.Lost, doubt = true, "it has lost writes"
	if mark.Writes == 0 {
		doubt = "it was empty"
	}
	if record == nil {
		return doubt, w.forget()
	}
	state.FloorIndex = max(state.FloorIndex, record.commit)
	if record.Run == mark.Run { // the log's own bookkeeping could yet reach that count
		err = w.record(witnessRecord{commit: record.commit})
	}
	return doubt, err
}
