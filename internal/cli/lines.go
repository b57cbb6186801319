package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/driftproof/driftproof"
)

// inputFlags belongs to the commands that store the lines of standard input.
type inputFlags struct {
	Complete bool `help:"The input is known to be complete, so store its last line even if that has no line feed."`
}

// A lineInput is a source of lines.
type lineInput struct {
	io.Reader
	mayBeCut bool // in the middle of a line
}

// input returns standard input. A pipe ends in the same way whether its writer has finished or was killed, and
// so does a file that is still growing.
func (f inputFlags) input() lineInput { return lineInput{os.Stdin, !f.Complete} }

var errStopped = errors.New("stopped")

// sendLines gives send the lines of the input, a batch at a time, until that fails or stop is closed.
func sendLines(ctx context.Context, input lineInput, stop <-chan struct{}, send func(lines [][]byte) error) error {
	// Nothing can interrupt a read of standard input, so it has a goroutine that may be left behind.
	batches, sent := make(chan [][]byte), make(chan struct{})
	var readErr error
	go func() {
		defer close(batches)
		readErr = splitLines(input, func(lines [][]byte) { batches <- lines; <-sent })
	}()
	for {
		select {
		case lines, more := <-batches:
			if !more {
				return readErr
			}
			for some := range slices.Chunk(lines, linesInBatch) {
				if err := send(some); err != nil {
					return err
				}
			}
			sent <- struct{}{}
		case <-stop:
			return errStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// linesInBatch lines of one read fit in a batch, even with the longest subject on each.
const linesInBatch = (driftproof.MaxAppendBytes - driftproof.MaxEventBytes) / driftproof.MaxSubjectBytes

// splitLines calls yield with the whole lines that each read brings, so batches grow with the
// load and a lone line never waits. The lines are valid only during the call.
func splitLines(r lineInput, yield func(lines [][]byte)) error {
	buf := make([]byte, driftproof.MaxEventBytes+1)
	var lines [][]byte
	held, count := 0, 0 // buf[:held] is the start of a line; count is the lines before it
	flush := func() {
		if len(lines) > 0 {
			yield(lines)
			count, lines = count+len(lines), lines[:0]
		}
	}
	for {
		n, err := r.Read(buf[held:])
		start, end := 0, held+n
		for searched := held; ; searched = start {
			i := bytes.IndexByte(buf[searched:end], '\n')
			if i < 0 {
				break
			}
			lines, start = append(lines, buf[start:searched+i]), searched+i+1
			if len(lines) == driftproof.MaxAppendEvents {
				flush()
			}
		}
		flush()
		if held = end; start > 0 {
			held = copy(buf, buf[start:end])
		}
		switch {
		case held == len(buf):
			return fmt.Errorf("line %d is too long: an event is at most %d bytes (1 MiB)", count+1, driftproof.MaxEventBytes)
		case errors.Is(err, io.EOF) && held > 0 && r.mayBeCut:
			return fmt.Errorf("line %d has no line feed, so its writer may not have finished it, and it was left out: if the input is complete, add --complete", count+1)
		case errors.Is(err, io.EOF):
			if held > 0 {
				yield([][]byte{buf[:held]})
			}
			return nil
		case err != nil:
			return fmt.Errorf("reading line %d: %w", count+1, err)
		}
	}
}
