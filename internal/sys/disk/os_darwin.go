package disk

import (
	"errors"

	"golang.org/x/sys/unix"
)

func freeBytes(st *unix.Statfs_t) uint64 { return st.Bavail * uint64(st.Bsize) }

// WriteBack leaves it to the system, which has no such call.
func (osFile) WriteBack(_, _ int64) error { return nil }

func (f osFile) Links() (int, error) { return f.statLinks() }

func (osFile) Punch(_, _ int64) error { return errors.ErrUnsupported }

func (osFile) readDirect([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
