package run

import (
	"fmt"
	"io"
)

// WriteTwice writes a run, and then makes it once more to see that it has the same checksum. That is made from what the
// writer had in memory, so reading the run back would not show a fault there.
func WriteTwice(dst io.Writer, write func(io.Writer) (Info, error)) (Info, error) {
	info, err := write(dst)
	if err != nil {
		return info, err
	}
	again, err := write(io.Discard)
	if err == nil && again != info {
		err = fmt.Errorf("the run %s came out otherwise a second time, so this machine's memory may be faulty", info.Name())
	}
	return info, err
}
