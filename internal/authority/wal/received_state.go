package wal

import (
	"errors"
	"fmt"
	"io"
	"math"
)

// ReadState gives read the state in a snapshot that is not yet installed.
func (r *Received) ReadState(read func(io.Reader) error) error {
	file, err := r.log.fs.Open(r.temporary)
	if err != nil {
		return err
	}
	state := &chunkReader{from: io.NewSectionReader(file, 0, math.MaxInt64), copyTo: io.Discard, bad: func(offset int64) error {
		return fmt.Errorf("wal: reading a received snapshot, at offset %d: %w", offset, errChunk)
	}}
	if _, err = state.head(); err == nil {
		err = read(state)
	}
	return errors.Join(err, file.Close())
}
