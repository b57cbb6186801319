package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftproof/driftproof/internal/sys/clock"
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
}

func (d *delivery) watch(f *os.File) error {
	info, err := f.Stat()
	if err == nil {
		d.file, d.mode = f, info.Mode()
	}
	return err
}

// maxLine is more than the longest line that one event makes.
const maxLine = 16 << 20

// endAtLine leaves an output file ending with a whole line. A run that was killed or met a full disk can leave half of one,
// which lies past its saved position, and the next event would be joined to it. Only a run that resumes may cut it off.
func (d *delivery) endAtLine(resuming bool) error {
	info, err := d.file.Stat()
	if err != nil || !d.mode.IsRegular() || info.Size() == 0 {
		return err
	}
	file, err := os.Open(fmt.Sprint("/dev/fd/", d.file.Fd())) // the output itself is open only for writing
	if errors.Is(err, fs.ErrPermission) {                     // another user has opened it for this process
		notef("the output file may not be read, so a half-written line at its end would stay")
		return nil
	} else if err != nil {
		return fmt.Errorf("looking at the end of the output file: %w", err)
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

// handOver returns once the reader, if there is one, has taken all that was written.
func (d *delivery) handOver(ctx context.Context, c clock.Clock) error {
	if err := d.out.Flush(); err != nil || d.mode&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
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
	return d.syncErr
}
