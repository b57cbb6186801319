package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// delivery tells when output is safe, for a command that records how far it has got: once a file has synced it.
// Without a file it only flushes.
type delivery struct {
	out     *output
	file    *os.File // the one that out writes to
	reading *os.File // the same file, which stays open since closing it would release the lock
	mode    fs.FileMode
	syncErr error
	// If the file may not be read, the file endNote says where it last ended with a whole line. end is that text as of the last page.
	endNote, end string
}

// watch refuses an output of which it cannot tell what is safe: one that another program reads, or that another feed writes.
func (d *delivery) watch(f *os.File) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	switch d.file, d.mode = f, info.Mode(); {
	case isPipe(d.mode):
		return misuse(errors.New("the output is a pipe or a socket, whose reader would lose the events that it had taken if it failed: " +
			"write to a file, or add --print-positions and have the reader save them"))
	case d.mode.IsRegular():
		// Unlike flock, this lock also excludes a process that has inherited the same descriptor. Some file systems have no locks.
		if err := unix.FcntlFlock(f.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EACCES) {
			return errors.New("another feed is writing to the output file, and each could cut the other's lines: give each feed a file of its own")
		}
	}
	return nil
}

// isPipe reports whether another program is at the other end of a file.
func isPipe(mode fs.FileMode) bool { return mode&(fs.ModeNamedPipe|fs.ModeSocket) != 0 }

// maxLine is more than the longest line that one event makes.
const maxLine = 16 << 20

// endAtLine leaves an output file ending with a whole line. A run that was killed or met a full disk can leave half of one,
// which lies past its saved position, and the next event would be joined to it. Only a run that resumes may cut it off.
func (d *delivery) endAtLine(resuming bool, endNote string) error {
	info, err := d.file.Stat()
	if err != nil || !d.mode.IsRegular() {
		return err
	} else if _, err := d.file.Seek(0, io.SeekEnd); err != nil { // it need not have been opened for appending
		return err
	}
	d.reading, err = os.Open(fmt.Sprint("/dev/fd/", d.file.Fd())) // the output itself is open only for writing
	if err != nil {                                               // as when another user has opened it for this process
		d.endNote = endNote
		return d.checkNotedEnd(info, err)
	}
	tail := make([]byte, min(info.Size(), maxLine))
	if _, err := d.reading.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return fmt.Errorf("looking at the end of the output file: %w", err)
	}
	torn := int64(len(tail) - 1 - bytes.LastIndexByte(tail, '\n'))
	switch {
	case torn == 0:
		return nil
	case !resuming || torn == maxLine:
		return fmt.Errorf("the output file ends in the middle of a line, to which the first event would be joined: remove its last %d bytes, or end that line", torn)
	}
	notef("cutting a half-written line of %d bytes off the output file; its event comes again", torn)
	if err := d.file.Truncate(info.Size() - torn); err != nil {
		return err
	}
	_, err = d.file.Seek(0, io.SeekEnd)
	return err
}

const endFormat = "inode %d ends with a whole line at byte %d\n"

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// checkNotedEnd refuses a file that cannot be read, unless it is empty or ends where a run has noted the end of a line.
// What lies beyond that place is not cut off, since another program may have written it.
func (d *delivery) checkNotedEnd(info fs.FileInfo, unreadable error) error {
	var inode uint64
	var size int64
	text, _ := disk.ReadText(d.endNote) // none says as little as a damaged one
	if _, err := fmt.Sscanf(string(text), endFormat, &inode, &size); err != nil || inode != inodeOf(info) || size > info.Size() {
		size = 0
	}
	if size == info.Size() {
		return nil
	}
	return fmt.Errorf("the output file may end in the middle of a line, to which the first event would be joined, and cannot be read after byte %d "+
		"to check that (%w): let this user read it, or write to an empty file", size, unreadable)
}

// endPage writes out all that was printed, so that the output ends with a whole line.
func (d *delivery) endPage() error {
	if err := d.out.Flush(); err != nil || d.endNote == "" {
		return err
	}
	info, err := d.file.Stat()
	if err == nil {
		d.end = fmt.Sprintf(endFormat, inodeOf(info), info.Size())
	}
	return err
}

// sync makes what was written to a file durable. A failure is final, since a second
// try can succeed although the bytes were dropped.
func (d *delivery) sync() error {
	if d.mode.IsRegular() && d.syncErr == nil {
		d.syncErr = d.file.Sync()
	}
	if d.syncErr != nil || d.end == "" {
		return d.syncErr
	}
	return security.WriteFile(d.endNote, []byte(d.end))
}
