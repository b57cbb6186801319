// Package record is what a process of the fleet leaves behind: a log of what it asked and was told,
// stamped with the true time. The file is mapped into memory, so an entry survives SIGKILL from the
// moment it is written, at no cost in system calls.
//
// A file is a header and then entries. An entry is a kind, the microseconds since the previous
// entry, and its fields as unsigned varints.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// Time is the true time beneath the shim, in nanoseconds of the Unix wall clock.
type Time int64

// anchor ties the monotonic clock, which is cheaper to read and never steps, to the wall clock.
var anchor = steadyReading()

// steadyReading returns a time.Now whose two clocks were read close together.
func steadyReading() time.Time {
	for {
		before, t := time.Now(), time.Now()
		if time.Since(before) < 20*time.Microsecond {
			return t
		}
	}
}

// Now reads the true clock.
func Now() Time { return At(anchor).Add(time.Since(anchor)) }

// At converts a reading of the wall clock.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// Add returns the time d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t minus u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

const epochFile = "epoch"

// SetEpoch tells the processes that record in dir when the warm-up starts.
func SetEpoch(dir string, t time.Time) error {
	path := filepath.Join(dir, epochFile)
	if err := os.WriteFile(path+".new", strconv.AppendInt(nil, t.UnixNano(), 10), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Epoch returns what SetEpoch was given, or 0 before that.
func Epoch(dir string) (Time, error) {
	text, err := os.ReadFile(filepath.Join(dir, epochFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	ns, err := strconv.ParseInt(string(text), 10, 64)
	return Time(ns), err
}

// Readers is the machine index of the process that runs the readers and the probes.
const Readers = -1

// Status is the progress of one start of a process.
type Status struct {
	Path         string
	Machine, PID int
	Started      time.Time
	At           time.Time // of the last update
	Held         int64     // leases that it believes it has
	Confirmed    int64     // events
	Busy         int64     // appends that are unanswered, and shards with events that it could not hand over
}

// The header is a row of 64-bit words, in the host's byte order.
const (
	wordMagic  = iota
	wordLength // of the header and all whole entries; it is raised after each entry is written
	wordMachine
	wordPID
	wordStarted
	wordAt
	wordHeld
	wordConfirmed
	wordBusy
	headerWords

	headerBytes = 8 * headerWords
	magic       = 0x31_63_65_72_6c_66_72_64 // "drflrec1": the last byte is the format's version
	packedMagic = 0x31_6b_61_70_6c_66_72_64 // "drflpak1"
	extension   = ".rec"
)

// Statuses returns the status of every record in a folder, whether or not its process still runs.
func Statuses(dir string) ([]Status, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var all []Status
	for _, e := range entries {
		if filepath.Ext(e.Name()) != extension {
			continue
		}
		f, header, err := open(filepath.Join(dir, e.Name()))
		if err != nil {
			if header == [headerWords]int64{} && errors.Is(err, errNoRecord) { // a power loss left nothing of it
				continue
			}
			return nil, err
		}
		f.Close()
		all = append(all, Status{
			Path: f.Name(), Machine: int(header[wordMachine]), PID: int(header[wordPID]),
			Started: time.Unix(0, header[wordStarted]), At: time.Unix(0, header[wordAt]),
			Held: header[wordHeld], Confirmed: header[wordConfirmed], Busy: header[wordBusy],
		})
	}
	return all, nil
}

var errNoRecord = errors.New("not a record of this version of driftlab")

func open(path string) (f *os.File, header [headerWords]int64, err error) {
	if f, err = os.Open(path); err != nil {
		return nil, header, err
	}
	if binary.Read(f, binary.NativeEndian, header[:]) != nil || header[wordMagic] != magic && header[wordMagic] != packedMagic {
		f.Close()
		return nil, header, fmt.Errorf("%s: %w", path, errNoRecord)
	}
	return f, header, nil
}
