package lab

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/testing/lab/record"
	"github.com/driftproof/driftproof/internal/testing/lab/scenario"
)

// A host's record is a folder with its journal and its fleet's records. Those are raw while they are
// written, and packed once the host is done, if they must travel. After a run across hosts that
// trims, it also has the read-back of the host's servers.
const (
	journalFile  = "host.jsonl"
	readBackFile = "read-back"
	rawDir       = "raw"
	packedDir    = "packed"
)

// packRecord leaves the raw records in place until the packed ones are whole.
func packRecord(s *scenario.Scenario, dir string) error {
	raw, packed := filepath.Join(dir, rawDir), filepath.Join(dir, packedDir)
	if _, err := os.Stat(packed); err != nil {
		if err := errors.Join(os.RemoveAll(packed+".new"), record.Pack(s, raw, packed+".new")); err != nil {
			return err
		}
		if err := os.Rename(packed+".new", packed); err != nil {
			return err
		}
	}
	return os.RemoveAll(raw)
}

// fleetRecordsIn returns the folders that hold the fleet's records. Copying may have dropped empty ones.
func fleetRecordsIn(records []string) (dirs []string) {
	for _, dir := range records {
		for _, form := range []string{packedDir, rawDir} {
			if _, err := os.Stat(filepath.Join(dir, form)); err == nil {
				dirs = append(dirs, filepath.Join(dir, form))
				break
			}
		}
	}
	return dirs
}

// readBacksIn returns the read-backs that hosts have left in their records.
func readBacksIn(records []string) (paths []string) {
	for _, dir := range records {
		if _, err := os.Stat(filepath.Join(dir, readBackFile)); err == nil {
			paths = append(paths, filepath.Join(dir, readBackFile))
		}
	}
	return paths
}

// entry is one line of a host's journal. Besides At, one field is set.
type entry struct {
	At       time.Time
	Began    *beginning  `json:",omitempty"` // again after each restart of the host
	Epoch    time.Time   `json:",omitzero"`
	Usage    *usage      `json:",omitempty"`
	Reign    *reign      `json:",omitempty"`
	Blow     *blow       `json:",omitempty"` // a later one with the same number replaces an earlier one
	Checkup  *checkup    `json:",omitempty"`
	Rebuild  *rebuild    `json:",omitempty"`
	Crash    string      `json:",omitempty"`
	Compared *comparison `json:",omitempty"`
	Ended    *ending     `json:",omitempty"`
}

type beginning struct {
	Host, Scenario  string // a name, and a digest
	Processes       []string
	Cores, Gateways int
	Filesystem      string // empty on a host without servers
	Sync            time.Duration
}

// blow is one host's share of an occurrence, as it happened.
type blow struct {
	Number int
	Fault  scenario.Fault
	Hit    []string // names of processes
	Shards []uint32 `json:",omitempty"`
	// Start is before anything was done, and End after all was undone, or zero if it never was.
	Start, End time.Time
	Problem    string `json:",omitempty"`
}

type ending struct {
	At                        time.Time // just after the fleet was killed
	Doors                     []string  // of the members that run here
	SealedBytes, SealedEvents uint64
}

// journal is the part of a host's record that the host writes itself.
type journal struct {
	mu     sync.Mutex
	file   *os.File
	failed error
}

func openJournal(dir string) (*journal, error) {
	f, err := os.OpenFile(filepath.Join(dir, journalFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return &journal{file: f}, err
}

// add starts with the line break, so that a line torn by a power cut spoils no other.
func (j *journal) add(e entry) {
	j.mu.Lock()
	defer j.mu.Unlock()
	e.At = time.Now()
	line, err := json.Marshal(e)
	if err == nil {
		_, err = j.file.Write(append([]byte{'\n'}, line...))
	}
	if err == nil && (e.Began != nil || !e.Epoch.IsZero() || e.Ended != nil) {
		err = j.file.Sync()
	}
	if j.failed == nil {
		j.failed = err
	}
}

func (j *journal) err() error {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.failed
}

func (j *journal) Close() error { return j.file.Close() }

// readJournal skips torn lines. The first entry that it returns is a beginning.
func readJournal(dir string) (entries []entry, err error) {
	text, err := os.ReadFile(filepath.Join(dir, journalFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a host's record: it has no %s", dir, journalFile)
	} else if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(text) {
		var e entry
		if json.Unmarshal(line, &e) == nil {
			entries = append(entries, e)
		}
	}
	if len(entries) == 0 || entries[0].Began == nil {
		return nil, fmt.Errorf("%s is damaged: its first entry is missing", filepath.Join(dir, journalFile))
	}
	return entries, nil
}
