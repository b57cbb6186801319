package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/net/security"
	"github.com/driftproof/driftproof/internal/sys/clock"
	"github.com/driftproof/driftproof/internal/sys/disk"
)

// A wait for the reader looks again after pauses that double between these.
const firstReaderPause, lastReaderPause = 50 * time.Microsecond, 20 * time.Millisecond

var errReaderGone = errors.New("the program that reads the output ended before it had read everything")

// delivery tells when output is safe, for a command that records how far it has got: once a file
// has synced it, or the reader of a pipe or socket has taken it. Without a file it only flushes.
type delivery struct {
	out     *output
	file    *os.File // the one that out writes to
	mode    fs.FileMode
	syncErr error
	// If the file may not be read, the file endNote says where it last ended with a whole line. end is that text as of the last page.
	endNote, end string
}

func (d *delivery) watch(f *os.File) error {
	info, err := f.Stat()
	if err == nil {
		d.file, d.mode = f, info.Mode()
	}
	return err
}

func (d *delivery) hasReader() bool { return d.mode&(fs.ModeNamedPipe|fs.ModeSocket) != 0 }

// maxLine is more than the longest line that one event makes.
const maxLine = 16 << 20

// endAtLine leaves an output file ending with a whole line. A run that was killed or met a full disk can leave half of one,
// which lies past its saved position, and the next event would be joined to it. Only a run that resumes may cut it off.
func (d *delivery) endAtLine(resuming bool, endNote string) error {
	info, err := d.file.Stat()
	if err != nil || !d.mode.IsRegular() {
		return err
	}
	file, err := os.Open(fmt.Sprint("/dev/fd/", d.file.Fd())) // the output itself is open only for writing
	if err != nil {                                           // as when another user has opened it for this process
		d.endNote = endNote
		return d.checkNotedEnd(info, err)
	}
	defer file.Close()
	tail := make([]byte, min(info.Size(), maxLine))
	if _, err := file.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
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

// endPage is called when all that was printed has been handed over, so that the output ends with a whole line.
func (d *delivery) endPage() error {
	if d.endNote == "" {
		return nil
	}
	info, err := d.file.Stat()
	if err == nil {
		d.end = fmt.Sprintf(endFormat, inodeOf(info), info.Size())
	}
	return err
}

// handOver returns once the reader, if there is one, has taken all that was written.
func (d *delivery) handOver(ctx context.Context, c clock.Clock) error {
	if err := d.out.Flush(); err != nil || !d.hasReader() {
		return err
	}
	socket := d.mode&fs.ModeSocket != 0
	for pause := firstReaderPause; ; pause = min(2*pause, lastReaderPause) {
		// Whether the reader has gone is asked on both sides of the count. A pipe keeps its unread
		// bytes when the reader goes. A socket drops them, and has an error instead.
		gone := d.polls(unix.POLLERR | unix.POLLHUP)
		n, err := unread(int(d.file.Fd()), socket)
		switch {
		case err != nil:
			return fmt.Errorf("asking how much of the output is unread: %w", err)
		case n > 0 && gone, socket && d.polls(unix.POLLERR):
			return errReaderGone
		case n == 0:
			return nil
		case clock.Sleep(ctx, c, pause) != nil:
			return errInterrupted
		}
	}
}

func (d *delivery) polls(events int16) bool {
	fds := []unix.PollFd{{Fd: int32(d.file.Fd()), Events: unix.POLLOUT}}
	_, err := unix.Poll(fds, 0)
	return err == nil && fds[0].Revents&events != 0
}

// sync makes what was handed over to a file durable. A failure is final, since a second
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
