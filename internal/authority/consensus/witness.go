package consensus

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"

	"github.com/driftproof/driftproof/internal/authority/wal"
	"github.com/driftproof/driftproof/internal/epoch"
	"github.com/driftproof/driftproof/internal/pb"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// The witness is one small file in memory, outside the data folder:
//
//	version u8, Run, Writes, next and commit's index as u64, CRC-32C u32
//	commit's term, last's index and term, term and founding as u64, CRC-32C of both lines u32
//
// Earlier releases read and write only the first line, which makes a second one fail its checksum.
//
// A third line is written apart from those, whenever the server commits as the leader:
//
//	that commit's index and term as u64, CRC-32C u32
//
// A fourth line, which 0.5.0 does not write, says which epoch the first two are of:
//
//	the epoch's id u64, CRC-32C of those lines and the id u32
const (
	witnessName    = "witness"
	witnessVersion = 1
	firstLineSize  = 1 + 4*8 + 4
	witnessSize    = firstLineSize + 5*8 + 4
	leadSize       = 2*8 + 4
	epochLineAt    = witnessSize + leadSize
	epochLineSize  = 8 + 4
)

// witnessRecord names the last synced write that the server may have told anyone about. It outlives the
// process but not the machine, and no rollback of the disk touches it.
//
// Each run writes under a random id of its own, so that neither the writes of an unsure run nor a
// copy of the disk that went its own way can reach the count by chance.
type witnessRecord struct {
	wal.Mark
	// next is a run that began on the right disk, and may have written to it, but has told nobody.
	next uint64
	extent
	term     uint64
	founding uint64 // as in wal.State
}

// extent is how far a log had come. Of a witness that an earlier release wrote, only commit's index is known.
type extent struct {
	commit, last position
	epoch        loggedIn
}

// loggedIn names the epoch that some entries are of. The zero value says that it is not known.
type loggedIn struct {
	id    uint64
	known bool
}

// isLeftBy reports whether a recovery has ended the epoch. An operator has then accepted the loss of any of its entries.
func (e loggedIn) isLeftBy(chain epoch.Chain) bool {
	return e.known && chain.Has(e.id) && chain.RecoveredSince(e.id)
}

// isMetBy reports whether a log has every committed entry that the earlier one had.
func (e extent) isMetBy(l *logView) bool {
	return e.last.term != 0 && !e.last.fresherThan(l.last()) && l.includes(e.commit)
}

// describe returns the record of a log's last write, which carried a history.
func describe(log *wal.Log, h *pb.History) witnessRecord {
	state := log.State()
	t := witnessRecord{Mark: log.Mark(), term: state.Term, founding: state.Founding}
	t.last.index, t.last.term = log.Last()
	t.commit.index, t.epoch = state.Commit, loggedIn{chainOf(h).ID(), true}
	t.commit.term, _ = log.Term(state.Commit) // zero if the log begins after it
	return t
}

func (t *witnessRecord) lines() [2][]*uint64 {
	return [...][]*uint64{{&t.Run, &t.Writes, &t.next, &t.commit.index}, {&t.commit.term, &t.last.index, &t.last.term, &t.term, &t.founding}}
}

func (t witnessRecord) agrees(m wal.Mark) bool {
	return m.Run != 0 && (m.Run == t.Run && m.Writes >= t.Writes || m.Run == t.next)
}

type witness struct {
	fs       disk.FS
	file     disk.File
	roster   disk.File      // nil until it is first written
	leadLine [leadSize]byte // keepLead's buffer
}

func (w *witness) close() error {
	if w.roster == nil {
		return w.file.Close()
	}
	return errors.Join(w.file.Close(), w.roster.Close())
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
	var b [epochLineAt + epochLineSize]byte
	n, _ := file.ReadAt(b[:], 0)
	return &witness{fs: folder, file: file}, parseWitness(b[:n]), nil
}

func parseWitness(b []byte) (record *witnessRecord) {
	t := new(witnessRecord)
	start := 1
	for _, line := range t.lines() {
		sum := start + 8*len(line)
		if len(b) < sum+4 || b[0] != witnessVersion || le.Uint32(b[sum:]) != witnessSum(b[:sum]) {
			break
		}
		for j, n := range line {
			*n = le.Uint64(b[start+8*j:])
		}
		record, start = t, sum+4
	}
	if start == witnessSize && len(b) >= epochLineAt+epochLineSize && le.Uint32(b[epochLineAt+8:]) == epochLineSum(b) {
		t.epoch = loggedIn{le.Uint64(b[epochLineAt:]), true}
	}
	return record
}

// witnessSum leaves out the first line's checksum. A CRC over bytes and their own CRC is the same whatever they are.
func witnessSum(b []byte) uint32 {
	sum := crc32.Checksum(b[:firstLineSize-4], castagnoli)
	return crc32.Update(sum, castagnoli, b[min(firstLineSize, len(b)):])
}

func epochLineSum(b []byte) uint32 {
	return crc32.Update(witnessSum(b[:witnessSize-4]), castagnoli, b[epochLineAt:][:8])
}

// record leaves the third line alone.
func (w *witness) record(t witnessRecord) error {
	b := t.code()
	if err := w.write(b[:witnessSize], 0); err != nil || !t.epoch.known {
		return err
	}
	return w.write(b[epochLineAt:], epochLineAt)
}

// code has zeros for the third line.
func (t *witnessRecord) code() []byte {
	b := append(make([]byte, 0, epochLineAt+epochLineSize), witnessVersion)
	for _, line := range t.lines() {
		for _, n := range line {
			b = le.AppendUint64(b, *n)
		}
		b = le.AppendUint32(b, witnessSum(b))
	}
	if !t.epoch.known {
		return b
	}
	b = le.AppendUint64(b[:epochLineAt], t.epoch.id)
	return le.AppendUint32(b, epochLineSum(b))
}

func (w *witness) keepLead(commit position) error {
	b := le.AppendUint64(le.AppendUint64(w.leadLine[:0], commit.index), commit.term)
	return w.write(le.AppendUint32(b, crc32.Checksum(b, castagnoli)), witnessSize)
}

// lead returns what keepLead was last given, or zero.
func (w *witness) lead() position {
	var b [leadSize]byte
	if n, _ := w.file.ReadAt(b[:], witnessSize); n < leadSize || le.Uint32(b[16:]) != crc32.Checksum(b[:16], castagnoli) {
		return position{}
	}
	return position{le.Uint64(b[:]), le.Uint64(b[8:])}
}

// recordedName is a file beside the witness, with the last run that kept a record as a u64. Only a record can show that the witness is old,
// so a server that gives its record up must still miss it. An earlier release leaves the file as it is.
const recordedName = "recorded"

// noteRecord reports whether it has succeeded.
func (w *witness) noteRecord(lasts bool, run uint64) bool {
	if !lasts {
		return !mayExist(w.fs, recordedName) || w.fs.Remove(recordedName) == nil
	}
	file, err := openOrCreate(w.fs, recordedName)
	if err != nil {
		return false
	}
	_, err = file.WriteAt(le.AppendUint64(nil, run), 0)
	return errors.Join(err, file.Close()) == nil
}

// wasRecorded reports whether a witness's run kept a record, or may have.
func (w *witness) wasRecorded(t *witnessRecord) bool {
	b, err := disk.ReadFile(w.fs, recordedName)
	if err != nil || len(b) != 8 {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return le.Uint64(b) == t.Run
}

// forget leaves the next run unsure.
func (w *witness) forget() error { return w.write(make([]byte, witnessSize), 0) }

func (w *witness) write(b []byte, at int64) error {
	if _, err := w.file.WriteAt(b, at); err != nil {
		return fmt.Errorf("writing the witness: %v", err) //nolint:errorlint // must not pass for a full log, which is retried
	}
	return nil
}

// follow changes the witness's folder as a verdict says, given the log as it is now.
func (w *witness) follow(v verdict, was *witnessRecord, current witnessRecord) error {
	if v.unwitnessed {
		if err := w.noteUnwitnessed(); err != nil {
			return err
		}
	}
	switch v.witness {
	case renewWitness:
		current.next = v.state.Run
		return w.record(current)
	case forgetWitness:
		return w.forget()
	case forgetCount:
		return w.record(witnessRecord{Mark: wal.Mark{Run: was.Run, Writes: math.MaxUint64}, extent: v.witnessed, term: was.term, founding: was.founding})
	case keepWitness:
	}
	return nil
}
